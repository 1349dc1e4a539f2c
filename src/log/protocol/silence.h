// Decides when a silence has lasted too long.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::log {

// The listener may itself have been descheduled, with messages waiting unread. So the verdict takes
// two looks, with the links read in between. If the first look came late, the whole machine may
// have been frozen, and the second waits as long again, up to `longest_grace`.
class Silence {
 public:
  explicit Silence(Duration longest_grace) : longest_grace_(longest_grace) {}

  void heard(Instant now, Duration patience) {
    deadline_ = now + patience;
    looked_ = false;
  }

  void shorten(Duration by, Instant now) {
    if (!looked_ && now < deadline_) deadline_ = std::max(deadline_ - by, now);
  }

  bool is_too_long(Instant now) {
    if (now < deadline_) return false;
    if (looked_) return true;
    looked_ = true;
    deadline_ = now + std::min<Duration>(now - deadline_, longest_grace_);
    return false;
  }

  Instant deadline() const { return deadline_; }

 private:
  Duration longest_grace_;
  Instant deadline_ = kNever;
  bool looked_ = false;
};

}  // namespace understudy::log
