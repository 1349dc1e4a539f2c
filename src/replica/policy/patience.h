// How long a leader bears a standstill that another might not have. If things are as bad from every
// replica, some leader must stay long enough to get through.
#pragma once

#include "base/time.h"

namespace understudy::replica {

class Patience {
 public:
  Duration length() const { return length_; }

  void gave_up(Instant now) {
    gave_up_at_ = now;
    length_ *= 2;
  }

  // `led_by_another`: some peer leads, and commits.
  void look(bool led_by_another, Instant now) {
    if (!led_by_another) led_since_ = now;
    if (now >= gave_up_at_ + kForgetAfter + length_ ||
        now - led_since_ >= kStandBack / 2 + length_) {
      length_ = kLeast;
    }
  }

  // It would only stall again.
  bool should_stand_back(Instant now) const { return now < gave_up_at_ + kStandBack; }

 private:
  // Long enough for TCP to resend twice, and short enough to leave time for a failover.
  static constexpr Duration kLeast = 800ms;
  static constexpr Duration kStandBack = 10s;
  static constexpr Duration kForgetAfter = 60s;

  Duration length_ = kLeast;
  Instant gave_up_at_ = Instant::min();
  Instant led_since_;
};

}  // namespace understudy::replica
