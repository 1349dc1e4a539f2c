// How much may queue on a link between a gateway and the primary. The rest waits where small flows
// can overtake. A fast link needs a long queue to stay busy, and a slow one must not have it.
#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::link {

class Allowance {
 public:
  static constexpr size_t kLeast = 128 * kKiB;
  static constexpr size_t kMost = 3 * kMiB;

  // About as much as the link has lately taken in 2 ms, and in its threads' scheduling delay.
  size_t bytes() const {
    return std::clamp(last_period_ / (kPeriod / 2ms), kLeast, kMost) + spare_;
  }

  // A slow path frees room little by little. A link that is full, and next found empty, has had a
  // thread at one end of its queue kept from running.
  bool has_room(size_t queued, Instant now) {
    if (queued >= bytes()) {
      full_since_ = std::min(full_since_, now);
      return false;
    }
    if (const Instant since = std::exchange(full_since_, kNever);
        queued == 0 && since < now - 2ms) {
      const size_t missed =
          std::max(last_period_, this_period_) * std::min(now - since, kPeriod) / kPeriod;
      spare_ = std::clamp(missed, spare_, kMostSpare);
    }
    return true;
  }

  void note_sent(size_t bytes) { this_period_ += bytes; }
  void turn(Instant now) {
    if (now < period_end_) return;
    last_period_ = now < period_end_ + kPeriod ? this_period_ : 0;
    spare_ = last_period_ == 0 ? 0 : spare_ * 15 / 16;
    this_period_ = 0;
    period_end_ = now + kPeriod;
  }

 private:
  static constexpr Duration kPeriod = 10ms;
  static constexpr size_t kMostSpare = kMiB;

  size_t this_period_ = 0;
  size_t last_period_ = 0;
  size_t spare_ = 0;
  Instant period_end_;
  Instant full_since_ = kNever;
};

}  // namespace understudy::link
