// How busy the calling thread has lately been. Nothing that the server sees may depend on it.
#pragma once

#include <ctime>

#include "base/time.h"

namespace understudy::runtime {

class LoadMeter {
 public:
  void count_entry() {
    if (entries_++ % kEntriesPerReading != 0) return;
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    const Duration worked = used.tv_sec * 1s + used.tv_nsec * 1ns;
    const Instant now = Clock::now();
    mostly_idle_ = 4 * (worked - worked_) < now - read_at_;
    worked_ = worked;
    read_at_ = now;
  }

  bool mostly_idle() const { return mostly_idle_; }

 private:
  static constexpr uint64_t kEntriesPerReading = 512;

  uint64_t entries_ = 0;
  Duration worked_{};
  Instant read_at_;
  bool mostly_idle_ = true;
};

}  // namespace understudy::runtime
