// What every copy out of a volume shares: the walk over the chosen paths, to any depth, and what
// becomes of damage.
#pragma once

#include <map>

#include "volume/file_system.h"
#include "volume/stored.h"
#include "volume/trail.h"

namespace understudy::volume {

// At the top of a copy. If that has one already, a dot and a number follow.
inline constexpr std::string_view kRescueFolder = "lost+found";

class TreeCopy {
 public:
  // Throws if the volume lacks one of `paths`.
  TreeCopy(FileSystem& files, const std::vector<std::string>& paths, OnDamage on_damage,
           Follower follower);
  virtual ~TreeCopy() = default;

  void run();

 protected:
  struct Item {
    std::string name;
    Inode inode = 0;
    Attributes attributes;
    bool is_above = false;  // A directory that only leads to the chosen paths.
  };

  // These return whether they made a new inode. One that is made later must be counted then. A
  // directory that was made is left after its children.
  virtual bool copy_file(const Item& item) = 0;
  virtual bool enter(const Item& directory) = 0;
  virtual void leave(const Item& directory) = 0;

  void despite_damage(const std::function<void()>& step);
  FileSystem::Xattrs xattrs_of(const Item& item);
  // Gives a regular file's data in order, holes left out, while `take` returns true.
  void read_content(Inode file, const std::function<bool(uint64_t offset, ByteView)>& take);
  // Names an item in a warning, and counts it.
  void report_loss(const Trail& trail, uint64_t& count, std::string_view what);

  FileSystem& files_;
  Follower follower_;
  Trail trail_;
  Copied copied_;

 private:
  struct Entry {
    std::string name;
    Inode inode = 0;
    bool is_above = false;
  };

  struct Level {
    Item directory;
    std::vector<Entry> waiting;          // The next comes last.
    size_t expected = 0;                 // How many of those `follower_` has been told of.
    std::optional<uint64_t> offset = 0;  // Of what is still to be listed.
  };

  std::vector<Item> resolve(const Path& path);
  void list_more(Level& level);
  void expect_next(Level& level);
  void visit(Item item);
  void gather_nameless();
  void report_damage(const Damaged& damage);

  OnDamage on_damage_;
  std::map<Inode, std::map<std::string, Inode>> above_;  // With the children that are wanted.
  std::vector<Level> levels_;
  std::set<std::string> top_names_;
  bool has_gathered_ = false;
  Bytes buffer_ = Bytes(kMiB);
};

}  // namespace understudy::volume
