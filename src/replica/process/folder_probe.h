// Writes to a folder now and then, so that a disk that is stuck or has failed shows, though
// nothing else waits for it.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "base/files.h"
#include "base/time.h"
#include "replica/process/lookout.h"

namespace understudy::replica {

class FolderProbe {
 public:
  explicit FolderProbe(Path folder) : folder_(std::move(folder)) {}

  void set_resting(bool rests) { lookout_.set_resting(rests); }
  Duration overdue(Instant now) const { return now - std::min(due_.load(), now); }

 private:
  // A file system's journal may take so long on a disk that is busy with a checkpoint.
  static constexpr Duration kPatience = 1s;

  void look() {
    due_ = std::min(due_.load(), Clock::now() + kPatience);
    // A full disk is reported as such.
    if (::utimensat(AT_FDCWD, folder_.c_str(), nullptr, 0) == 0 || errno == ENOSPC ||
        errno == EDQUOT) {
      due_ = kNever;
    }
  }

  const Path folder_;
  std::atomic<Instant> due_ = kNever;
  Lookout lookout_{[this] { look(); }};
};

}  // namespace understudy::replica
