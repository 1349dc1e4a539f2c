// Moving about a tree on this host, of any depth: with no long path, no recursion, and one open
// directory.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/files.h"
#include "volume/file_system.h"
#include "volume/trail.h"

namespace understudy::volume {

// A name in an open directory.
struct HostEntry {
  int directory = -1;
  const char* name = "";

  // For the calls that take no directory.
  std::string short_path() const;
};

struct HostIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;

  static HostIdentity of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  static HostIdentity of(const Fd& file);
  auto operator<=>(const HostIdentity&) const = default;
};

using SharedFd = std::shared_ptr<const Fd>;

class Descent {
 public:
  explicit Descent(Fd top) : here_(std::make_shared<Fd>(std::move(top))) {}

  int here() const { return here_->get(); }
  // For work that goes on there after the descent has moved.
  const SharedFd& share() const { return here_; }
  void enter(Fd child);
  // Throws if the directory was moved meanwhile, or may not be searched.
  void leave(const Trail& trail);

 private:
  SharedFd here_;
  std::vector<HostIdentity> above_;
};

struct HostItem {
  HostEntry entry;
  const struct stat& status;
  const Trail& trail;

  // Those whose names begin so.
  FileSystem::Xattrs xattrs(std::string_view prefix = "") const;
};

// Visits `top` and all below it, by name, and follows no link. Each item is entered and left, and a
// directory's children come in between.
using HostVisit = std::function<void(const HostItem&)>;
void walk_host(const Path& top, const HostVisit& enter, const HostVisit& leave);

// Some neighbours in a directory, none of which is one.
struct HostLot {
  SharedFd directory;
  Trail trail;
  std::vector<std::string> names;

  // On any thread, and also after the walk has gone on.
  void visit(const HostVisit& each) const;
};

// Enters and leaves only the directories, and passes all else without inspecting it.
using HostPass = std::function<void(HostLot)>;
void walk_host(const Path& top, const HostVisit& enter, const HostVisit& leave,
               const HostPass& pass);
// Visits every item once, in no order, and on several threads at once.
void survey_host(const Path& top, const HostVisit& visit);

// These two also cope with read-only directories of the caller's own.
void remove_tree(const Path& top);
void move_children(const Path& from, const Path& to);

}  // namespace understudy::volume
