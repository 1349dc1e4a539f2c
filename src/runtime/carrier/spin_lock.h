// For what is held for a few instructions, by any thread of any of the runtime's processes.
#pragma once

#include <sched.h>

#include <atomic>

namespace understudy::runtime {

class SpinLock {
 public:
  void lock() {
    for (int spins = 0;
         held_.load(std::memory_order_relaxed) || held_.exchange(true, std::memory_order_acquire);
         ++spins) {
      if (spins > 1000) sched_yield();
      __builtin_ia32_pause();
    }
  }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> held_ = false;
};

}  // namespace understudy::runtime
