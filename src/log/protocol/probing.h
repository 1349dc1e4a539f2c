// Tells a leader's machine that has gone from one whose replica is only late.
//
// A kernel answers a TCP handshake however busy its machine is, and whatever its programs are
// doing. So a follower that misses a beat probes that kernel, and need not wait long for it.
// journal/failure-detector.md has the figures.
#pragma once

#include <utility>

#include "log/protocol/silence.h"

namespace understudy::log {

class Probing {
 public:
  Probing(Duration beat, const Rest& rest) : interval_(beat), answer_(2 * beat, rest) {}

  // Probes begin if nothing more is heard by `first`. Each has `patience` for its answer, and that
  // many in a row must get none.
  void heard(Instant first, Duration patience, int tries) {
    tries_left_ = tries_ = tries;
    next_ = first;
    patience_ = patience;
    is_wanted_ = false;
  }

  void answered(Instant now) {
    if (!next_) next_ = now + (tries_ == 1 ? interval_ : patience_);
    tries_left_ = tries_;
  }

  bool has_failed(Instant now) {
    if (next_ ? now >= *next_ : tries_left_ > 0 && answer_.is_too_long(now)) {
      --tries_left_;
      next_.reset();
      is_wanted_ = true;
      answer_.heard(now, patience_);
    }
    return !next_ && tries_left_ == 0 && answer_.is_too_long(now);
  }

  bool take_probe() { return std::exchange(is_wanted_, false); }
  Instant deadline() const { return next_.value_or(answer_.deadline()); }

 private:
  Duration interval_;
  Duration patience_{};
  int tries_ = 0;
  int tries_left_ = 0;
  std::optional<Instant> next_ = kNever;  // Nothing while a probe is out.
  Silence answer_;
  bool is_wanted_ = false;
};

}  // namespace understudy::log
