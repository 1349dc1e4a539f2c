// What the replica tells the other users of the log's disk. See base/disk_turns.h.
//
// A distant disk is slow over every write, and holding them back would not help. The least time
// that a small write has lately taken shows that. Its usual time would count their own pieces too.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace understudy::replica {

class LogLateness {
 public:
  // Call it on every turn. `oldest` is when the log's oldest unfinished write was asked for, and
  // `latency` what a small write takes at present, or zero if that is not known.
  Instant log_wait(std::optional<Instant> oldest, Duration latency, Instant now) {
    if (latency > 0ns && (least_ == 0ns || latency < least(now))) {
      least_ = latency;
      least_at_ = now;
    }
    // A write may have to wait for the one before it.
    return oldest ? *oldest + 2 * std::min(latency, least(now)) : Instant();
  }

 private:
  // A disk may have become slower. A checkpoint is over long before this adds much.
  static constexpr int kTimePerRise = 10'000;

  Duration least(Instant now) const { return least_ + (now - least_at_) / kTimePerRise; }

  Duration least_{};
  Instant least_at_;
};

}  // namespace understudy::replica
