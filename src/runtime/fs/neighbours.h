// A cold file costs its reader a wait for the log. Whoever copies a folder would wait for each of
// its files in turn, so the files that were made next to them are loaded together.
#pragma once

#include <array>

#include "runtime/kernel/thread.h"
#include "volume/file_system.h"

namespace understudy::runtime::fs {

// Unlike ReadAhead, this decides what counts as warm, and so is the same on every replica.
class Neighbours {
 public:
  // The thread has had to wait for the start of that file.
  void notice_wait(const Thread& thread, volume::Inode file);

  void fields(auto& archive) { archive(streaks_); }

 private:
  struct Streak {
    volume::Inode last = 0;
    uint32_t length = 0;
  };

  std::array<Streak, 64> streaks_;  // Processes share these by their numbers.
};

Neighbours& neighbours();

}  // namespace understudy::runtime::fs
