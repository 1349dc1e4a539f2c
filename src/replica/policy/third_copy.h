// When the third replica may get its entries a few at a time.
//
// A reply needs only the primary and one backup, and most of a light entry's cost is in waking for
// it. So while entries overlap, the other backup's are held, and sent together. A hold ends as soon
// as a reply is late, since that backup may be the one that it needs. Where that keeps happening,
// holds become rare. journal/short-turns.md has the figures.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

class ThirdCopy {
 public:
  // About ten entries of a busy group. The backup must not miss the primary meanwhile.
  static constexpr Duration kLongestHold = 3ms;
  // Twice what an entry takes until its output may leave, on near machines with quick disks.
  static constexpr Duration kLate = 2ms;
  // Where every hold makes a reply late, one request in a thousand still meets one.
  static constexpr Duration kLongestRest = 1000 * kLate;

  // On a primary, after it has proposed. Returns whether the entries up to `last` are held.
  bool holds(Index last, Index committed, Index released, Instant now) {
    const bool is_new = std::exchange(last_, last) < last;
    if (hold_) {
      if (released >= hold_->watched) hold_ = {hold_->ends_at, last, now};
      if (now >= deadline()) end_hold(now);
    } else if (is_new && last > committed + 1 && now >= rests_until_) {
      hold_ = {now + kLongestHold, last, now};
    }
    return hold_.has_value();
  }

  Instant deadline() const { return hold_ ? std::min(hold_->ends_at, late_at()) : kNever; }

 private:
  struct Hold {
    Instant ends_at;
    Index watched = 0;  // Its trip stands for all.
    Instant watched_since;
  };

  Instant late_at() const { return hold_->watched_since + kLate; }

  void end_hold(Instant now) {
    const bool was_late = now >= late_at();
    rest_ = was_late ? std::clamp(2 * rest_, kLate, kLongestRest) : rest_ / 2;
    if (was_late) rests_until_ = now + rest_;
    hold_.reset();
  }

  Index last_ = 0;
  std::optional<Hold> hold_;
  Duration rest_{};
  Instant rests_until_ = Instant::min();
};

}  // namespace understudy::replica
