// Covers a replica's data folders on its host. A cover is three mounts: the original, put aside;
// a guard on the folder, which fails every call but `stat`; and the view on top. The first two need
// no process, so the original stays hidden whatever becomes of this one. Its files are also set
// aside on the disk, and put back before the guard goes.
#pragma once

#include <map>
#include <set>

#include "base/originals.h"
#include "view/session.h"

namespace understudy::view {

// Whether the process that mounted its view is still there.
bool is_served(const Cover& cover);
// That replica's, or all if the name is empty. Returns why any files could not be put back.
std::vector<std::string> remove_covers(const std::string& replica);
// For folders whose covers went with a boot. It leaves those that are covered, and returns the
// same.
std::vector<std::string> put_back_uncovered(const std::set<Path>& folders);
// For this process and its children alone, every covered folder becomes an empty one in memory.
void put_scratch_over_covers();

class Covers {
 public:
  // What a folder's view is to show.
  using MakePresent = std::function<std::shared_ptr<Present>(const Path& folder)>;

  Covers(std::string replica, MakePresent make_present)
      : replica_(std::move(replica)), make_present_(std::move(make_present)) {}
  // Leaves the guards.
  ~Covers();

  // The host may have had another replica of the same group before, whose covers are then its own.
  void succeed(std::set<std::string> replicas) { predecessors_ = std::move(replicas); }
  std::set<Path> covered() const;
  // Covers those folders and no others. Returns why any could not be given its view.
  std::vector<std::string> arrange(const std::set<Path>& folders, const std::set<Path>& guard_only);
  // Sets a covered folder's files aside, or puts them back. Returns why that is incomplete.
  std::string keep_aside(const Path& folder, bool is_wanted);

 private:
  struct Shown {
    std::shared_ptr<Present> present;
    std::unique_ptr<Session> session;
  };

  struct Moved {
    bool is_aside = false;
    Instant at;
    std::string problem;
  };

  bool owns(const Cover& cover) const {
    return cover.replica == replica_ || predecessors_.contains(cover.replica);
  }
  std::optional<Cover> find(const Path& folder) const;
  void guard(const Path& folder);
  void show(const Cover& cover);

  std::string replica_;
  std::set<std::string> predecessors_;
  MakePresent make_present_;
  std::map<Path, Shown> shown_;
  std::map<Path, Moved> moved_;
};

}  // namespace understudy::view
