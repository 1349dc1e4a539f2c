// When the primary logs a round of the server's work, and how long that is. One round runs while
// the next is on its way, so the server never idles and the log never holds more work than that.
//
// Any entry can give the server work, so it rests only while nothing is logged. If only rounds were
// put off, that other work would go on, and at the expense of input.
#pragma once

#include <algorithm>
#include <deque>
#include <tuple>
#include <utility>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {

class Pacer {
 public:
  static constexpr Duration kShortestRound = 1ms;
  static constexpr Duration kMostStretch = 20ms;
  static constexpr Duration kLongestWait = 200ms;

  Pacer() = default;
  // `opening` is the epoch's first entry, whose way gives the first round its length.
  Pacer(Index opening, Instant now) : travelling_(opening), sent_at_(now) {}

  // The server has `worked` since the last call, and is to rest for `rest` times as long.
  void look(Index delivered, Index executed, Duration worked, double rest, Instant now) {
    if (travelling_ != 0 && delivered >= travelling_) {
      travelling_ = 0;
      const Duration sample = std::min(now - sent_at_, kLongestWait);
      transit_ = std::min(sample, std::exchange(last_sample_, sample));
    }
    while (!rounds_.empty() && rounds_.front() <= executed) rounds_.pop_front();
    const auto owed = std::chrono::duration_cast<Duration>(worked * rest);
    const Instant rested_at = std::max(rested_at_ + worked, now - 4 * length()) + owed;
    rested_at_ = std::min(rested_at, rest > 0 ? now + kLongestWait : now);
    if (worked > 0ns) is_overworked_ = rest > 0 && rested_at > rested_at_;
  }

  // On a busy machine threads wake late, and prices run high. So rounds grow
  // while the server idles for over a sixteenth of the time although it `has_work`.
  void watch_idling(bool has_work, Duration worked, Instant now) {
    if (worked == 0ns) return;
    const Duration elapsed = now - std::exchange(ran_at_, now);
    const Duration idle = std::exchange(had_work_, has_work) ? elapsed - worked : 0ns;
    const Duration fading = stretch_ > kMostStretch ? worked / 4 : elapsed / 32;
    stretch_ = std::clamp<Duration>(stretch_ + std::min(idle, length()) / 2 - fading, 0ns,
                                    kMostStretch + std::min(8 * transit_, kLongestWait));
  }

  Instant rested_at(Instant last_entry) const {
    return std::min(rested_at_, last_entry + kLongestWait);
  }

  // A second round would fill any rest that is shorter than itself.
  bool may_begin_round() const { return rounds_.size() < (is_overworked_ ? 1 : 2); }

  bool has_round_to_run() const { return !rounds_.empty(); }

  Duration begin_round(Index index, Instant now) {
    rounds_.push_back(index);
    if (travelling_ == 0) std::tie(travelling_, sent_at_) = std::pair(index, now);
    return length();
  }

 private:
  Duration length() const { return kShortestRound + transit_ + stretch_; }

  std::deque<Index> rounds_;  // Logged, and not yet run.
  Index travelling_ = 0;
  Instant sent_at_;
  Duration transit_{};  // From logging an entry until the server may run it, the less of two.
  Duration last_sample_ = kLongestWait;
  Duration stretch_{};
  bool had_work_ = false;
  bool is_overworked_ = false;  // It has earned more rest than it can have at once.
  Instant ran_at_;
  Instant rested_at_;
};

}  // namespace understudy::replica
