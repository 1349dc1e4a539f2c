// Spaces out attempts that keep failing. An attempt that lasts is forgiven.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::replica {

class Backoff {
 public:
  Backoff(Duration first, Duration longest) : first_(first), longest_(longest) {}

  // The first failure in a long while costs no wait.
  void failed(Instant now) {
    const bool forgiven = next_attempt_ + longest_ < now;
    wait_ = forgiven ? 0ns : std::clamp(2 * wait_, first_, longest_);
    next_attempt_ = now + wait_;
  }

  void forgive() { next_attempt_ = Instant::min(); }

  Instant next_attempt() const { return next_attempt_; }

 private:
  Duration first_;
  Duration longest_;
  Duration wait_{};
  Instant next_attempt_ = Instant::min();
};

}  // namespace understudy::replica
