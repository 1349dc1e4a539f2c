// Decides when a silence has lasted too long.
#pragma once

#include <algorithm>
#include <utility>

#include "base/rest.h"

namespace understudy::log {

// The listener may itself have been descheduled, with messages waiting unread. So the verdict takes
// two looks, with the links read in between. If the first look came late, the whole machine may
// have been frozen, and the second waits as long again, up to `longest_grace`.
class Silence {
 public:
  Silence(Duration longest_grace, const Rest& rest) : longest_grace_(longest_grace), rest_(rest) {}

  void heard(Instant now, Duration patience) {
    heard_ = now;
    deadline_ = now + patience;
    extra_ = {};
    looked_ = false;
  }

  void shorten(Duration by, Instant now) {
    if (!looked_ && now < deadline_) deadline_ = std::max(deadline_ - by, now);
  }

  // Beyond the patience, for this silence.
  void allow(Duration extra) {
    if (extra > extra_) deadline_ += extra - std::exchange(extra_, extra);
  }

  bool is_too_long(Instant now) {
    if (now < deadline()) return false;
    if (looked_) return true;
    deadline_ = now + std::min<Duration>(now - deadline(), longest_grace_);
    looked_ = true;
    return false;
  }

  Instant deadline() const {
    return looked_ || deadline_ == kNever ? deadline_ : deadline_ + rest_.excuse(heard_);
  }

 private:
  Duration longest_grace_;
  const Rest& rest_;
  Instant heard_;
  Instant deadline_ = kNever;
  Duration extra_{};
  bool looked_ = false;
};

}  // namespace understudy::log
