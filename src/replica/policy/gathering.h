// How long an entry gathers input while another is on its way. Most of a request's cost comes with
// its entry, and a few in flight keep every stage busy. So entries grow larger wherever they are
// slow: at a high load, or on a crowded machine. journal/entry-pacing.md has the figures.
#pragma once

#include <algorithm>

#include "base/knob.h"
#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

class Gathering {
 public:
  static constexpr Duration kShortest = 400us;
  static constexpr Duration kLongest = 3ms;

  // Entries up to `done` are committed, and have run.
  void look(Index done, Instant now) {
    done_ = done;
    if (timed_ == 0 || done < timed_) return;
    timed_ = 0;
    // This finds the median, which no stall moves.
    const Duration step = trip_ / 32;
    trip_ = std::clamp(now - timed_at_ > trip_ ? trip_ + step : trip_ - step, kShortest, 4 * kLongest);
  }

  void proposed(Index index, Instant now) {
    overlaps_ = std::clamp(overlaps_ + (index > done_ + 1 ? 1 : -1), 0, 2 * kSteadyOverlaps);
    if (timed_ == 0) std::tie(timed_, timed_at_) = std::pair(index, now);
  }

  Duration length() const { return std::clamp<Duration>(trip_ * KNOB(XF, 50) / 100, KNOB(XG, 400) * 1us, kLongest); }
  // In steady traffic the gateways gather, which spares both sides a wake-up for each packet. A
  // lone client has one entry on its way at a time, and waits for nothing.
  Duration at_gateways() const { return KNOB(XGW, 1) && overlaps_ > kSteadyOverlaps ? length() : 0ns; }
  // Shorter then, so that a gateway's batch does not wait again.
  Duration at_primary() const { return length() - at_gateways() / 4; }

 private:
  static constexpr int kSteadyOverlaps = 16;

  Index done_ = 0;
  Index timed_ = 0;
  Instant timed_at_;
  Duration trip_ = kShortest;
  int overlaps_ = 0;
};

}  // namespace understudy::replica
