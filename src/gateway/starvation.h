// Whether a thread is kept from running for most of the time, as its timer shows.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::gateway {

class Starvation {
 public:
  static constexpr Duration kTick = 10ms;

  // Of the time since the last tick, the thread `worked` for so long. Returns whether it starves.
  bool tick(Duration elapsed, Duration worked) {
    const Duration due = std::max(kTick, worked);
    const Duration lost = std::clamp<Duration>(elapsed - due, 0ns, kLongestLoss);
    debt_ = std::clamp<Duration>(debt_ + lost - due, 0ns, kLimit);
    return debt_ == kLimit;
  }

 private:
  // One freeze says nothing of what follows it.
  static constexpr Duration kLongestLoss = 120ms;
  static constexpr Duration kLimit = 300ms;

  Duration debt_{};
};

}  // namespace understudy::gateway
