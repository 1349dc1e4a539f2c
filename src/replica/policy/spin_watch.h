// How long the server has had an entry to run and made no system call.
#pragma once

#include <algorithm>
#include <utility>

#include "replica/group/group_clock.h"

namespace understudy::replica {

// A server that is silent for this long is taken to spin.
inline constexpr Duration kSpinning = 1s;

class SpinWatch {
 public:
  void ran(Instant now) {
    silence_ = {};
    last_turn_ = now;
  }
  void turn(uint64_t calls, bool has_work, Instant now) {
    const bool moved = std::exchange(calls_, calls) != calls || !has_work;
    silence_ = moved ? 0ns : silence(now);
    last_turn_ = now;
  }

  Duration silence(Instant now) const {
    return silence_ + std::min(now - last_turn_, kLongestStep);
  }

 private:
  uint64_t calls_ = 0;
  Duration silence_{};
  Instant last_turn_;
};

}  // namespace understudy::replica
