// How long the log keeps its right of way on the disk. See volume/right_of_way.h.
//
// A throttled disk is quick until its budget is spent, and then stalls. Afterwards no write of the
// log is late, though all that clients sent meanwhile has yet to come. So the log counts as waiting
// for as long again as it stalled, and has the next budget first. journal/throttled-disks.md has
// the figures.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace understudy::replica {

class LogArrears {
 public:
  // Beyond this a checkpoint must go on, however the disk stalls.
  static constexpr Duration kLongestHold = 125ms;

  // Call it on every turn. `oldest` is when the log's oldest unfinished write was asked for, and
  // `latency` what a small write usually takes.
  std::optional<Instant> since(std::optional<Instant> oldest, Duration latency, Instant now) {
    if (const std::optional<Instant> before = std::exchange(oldest_, oldest); before != oldest) {
      const Duration stall = now - std::exchange(moved_at_, now);
      if (before && now >= held_until_ && stall >= kShortestStall + 4 * latency) {
        stalled_at_ = *before;
        held_until_ = now + std::min(stall, kLongestHold);
      }
    }
    return now < held_until_ ? stalled_at_ : oldest;
  }

 private:
  // A disk that is merely full finishes a write sooner.
  static constexpr Duration kShortestStall = 30ms;

  std::optional<Instant> oldest_;
  Instant moved_at_;
  Instant stalled_at_;
  Instant held_until_;
};

}  // namespace understudy::replica
