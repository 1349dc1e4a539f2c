// How much may queue on a link between a gateway and the primary. The rest waits where small flows
// can overtake. A fast link needs a long queue to stay busy, and a slow one must not have it.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::link {

class Allowance {
 public:
  static constexpr size_t kLeast = 128 * kKiB;
  static constexpr size_t kMost = kMiB;

  // About as much as the link has lately taken in 2 ms.
  size_t bytes() const { return std::clamp(last_period_ / (kPeriod / 2ms), kLeast, kMost); }

  void note_sent(size_t bytes) { this_period_ += bytes; }
  void turn(Instant now) {
    if (now < period_end_) return;
    last_period_ = now < period_end_ + kPeriod ? this_period_ : 0;
    this_period_ = 0;
    period_end_ = now + kPeriod;
  }

 private:
  static constexpr Duration kPeriod = 10ms;

  size_t this_period_ = 0;
  size_t last_period_ = 0;
  Instant period_end_;
};

}  // namespace understudy::link
