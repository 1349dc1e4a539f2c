// A replica's folder on disk, locked against a second process.
#pragma once

#include <optional>

#include "base/files.h"
#include "replica/group/messages.h"
#include "replica/process/log_folder.h"

namespace understudy::replica {

class StateFolder {
 public:
  // Creates it if need be. Throws if it must be upgraded first, or is another group's. See
  // LogFolder for `log`.
  StateFolder(const Path& path, const std::string& group, const std::optional<Path>& log = {});
  // The lock that a replica holds. Empty if another process has it.
  static Fd try_lock(const Path& path);

  const Path& path() const { return path_; }
  Path log() const { return path_ / "log"; }
  // The folder that holds it, unless that is this one.
  const std::optional<Path>& log_folder() const { return log_folder_->path(); }
  Path volume() const { return path_ / "volume"; }
  // No other folder has the same, not even a copy of this one.
  HolderId holder() const { return holder_; }

  // Nothing if there is none, or it is damaged.
  std::optional<CheckpointNote> checkpoint() const;
  bool is_marked_damaged() const;
  // Even if they are damaged, or their log is lost.
  bool holds_files() const { return exists(volume() / "manifest"); }

  bool draining() const;
  bool is_drained_for_roll() const;
  // A roll leaves the operator's own mark as it is.
  void set_draining(bool on, bool for_roll) const;

 private:
  void claim_for(const std::string& group) const;

  Path path_;
  Fd lock_;
  Fd marker_;
  std::optional<LogFolder> log_folder_;
  HolderId holder_ = 0;
};

}  // namespace understudy::replica
