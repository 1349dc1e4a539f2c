// Estimates the round trip to a client, and the retransmission timeout (RFC 6298).
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::tcp {

class RoundTrip {
 public:
  bool known() const { return smoothed_ > 0ns; }
  Duration smoothed() const { return smoothed_; }
  // Of the exact samples, or zero.
  Duration least() const { return least_; }
  // The path's own, without queues if that is known.
  Duration distance() const { return least_ > 0ns ? least_ : smoothed_; }

  void add(Duration sample, bool is_exact, Instant now) {
    // RFC 8985, 6.2, step 1: a path may grow longer.
    constexpr Duration kLeastLife = 5min;
    sample = std::max<Duration>(sample, 1us);
    if (may_span_a_stall(sample, now)) return;
    if (is_exact && (least_ == 0ns || sample < least_ || now - least_at_ > kLeastLife)) {
      least_ = sample;
      least_at_ = now;
    }
    if (!known()) {
      smoothed_ = sample;
      variation_ = sample / 2;
      return;
    }
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  // The margin's floor is Linux's, and covers a client's delayed acknowledgment.
  Duration timeout(int backoffs = 0) const {
    const Duration first = known() ? smoothed_ + std::max<Duration>(4 * variation_, 200ms) : 1s;
    return std::min<Duration>(first * (1 << std::min(backoffs, 10)), 60s);
  }

 private:
  // A sample beyond the timeout is believed only once something sent after it takes as long.
  bool may_span_a_stall(Duration sample, Instant now) {
    const bool sent_since = now - sample >= first_late_at_;
    if (sample <= timeout()) {
      if (sent_since) first_late_at_ = kNever;
      return false;
    }
    first_late_at_ = std::min(first_late_at_, now);
    return known() && !sent_since;
  }

  Duration smoothed_{};
  Duration variation_{};
  Duration least_{};
  Instant least_at_;
  Instant first_late_at_ = kNever;
};

}  // namespace understudy::tcp
