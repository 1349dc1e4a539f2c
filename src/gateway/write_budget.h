// How much of its time a relay's thread may spend writing packets itself. That spares a quiet
// thread's replies a wake-up, and leaves a busy one free to read. What a write costs depends on
// where the packet goes, so it is measured.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::gateway {

class WriteBudget {
 public:
  bool allows(Instant now) const { return earned_at_ <= now + kBurst * kShare; }

  // A thread that lost its core in mid-write owes no more than one burst.
  void spend(Instant from, Instant until) {
    earned_at_ = std::max(earned_at_, from) + std::min(until - from, kBurst) * kShare;
  }

 private:
  static constexpr int kShare = 3;  // A third.
  static constexpr Duration kBurst = 1ms;

  Instant earned_at_;  // When all that was spent will have been earned.
};

}  // namespace understudy::gateway
