// An idle group in good health rests: its nodes speak once in kRest. A silence is excused for that
// long, but not beyond the listener's waking. So a fault at rest costs a client no more than one
// that struck just as the client spoke.
#pragma once

#include <algorithm>

#include "base/idle_tick.h"

namespace understudy {

inline constexpr Duration kRest = 1s;

inline Instant next_tick_at_rest(Instant now) {
  return tick_before(now + kRest, kRest);
}

class Rest {
 public:
  // Returns whether that is a change.
  bool set(bool on, Instant now) {
    if (on == is_on()) return false;
    end_ = on ? kNever : now;
    return true;
  }
  bool is_on() const { return end_ == kNever; }

  // How much does not count of a silence that began at `since`.
  Duration excuse(Instant since, Duration most = kRest) const {
    return std::clamp(end_, since, since + most) - since;
  }
  Duration silence(Instant since, Instant now) const {
    return std::max(now - since - excuse(since), 0ns);
  }

 private:
  Instant end_ = Instant::min();
};

}  // namespace understudy
