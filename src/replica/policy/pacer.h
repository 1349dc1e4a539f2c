// When the primary logs a round of the server's work, and how long that is. One round runs while
// the next is on its way, so the server never idles and the log never holds more work than that.
#pragma once

#include <algorithm>
#include <deque>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {

class Pacer {
 public:
  static constexpr Duration kShortestRound = 1ms;
  static constexpr Duration kLongestWait = 200ms;

  // The server has `worked` since the last call, and is to rest for `rest` times as long.
  void look(Index delivered, Index executed, Duration worked, double rest, Instant now) {
    if (travelling_ != 0 && delivered >= travelling_) {
      travelling_ = 0;
      transit_ += (std::min({now - sent_at_, 2 * length(), kLongestWait}) - transit_) / 4;
    }
    while (!rounds_.empty() && rounds_.front() <= executed) rounds_.pop_front();
    const auto owed = std::chrono::duration_cast<Duration>(worked * rest);
    const Instant rested_at = std::max(rested_at_ + worked, now - 4 * length()) + owed;
    rested_at_ = std::min(rested_at, rest > 0 ? now + kLongestWait : now);
  }

  Instant next_round_at() const { return rounds_.size() < 2 ? rested_at_ : kNever; }

  Duration begin_round(Index index, Instant now) {
    rounds_.push_back(index);
    if (travelling_ == 0) std::tie(travelling_, sent_at_) = std::pair(index, now);
    return length();
  }

 private:
  Duration length() const { return kShortestRound + transit_; }

  std::deque<Index> rounds_;  // Logged, and not yet run.
  Index travelling_ = 0;
  Instant sent_at_;
  Duration transit_{};  // From logging an entry until the server may run it.
  Instant rested_at_;
};

// A successor must first run what it lags by. So the server rests, up to three times as long as it
// works, while even its best backup is far behind. Beyond kReadyLag that is left to Headroom.
inline double rest_for_best_backup(Duration gap) {
  return gap > kFarBehind && gap < kReadyLag ? 3. * (gap - kFarBehind) / kFarBehind : 0;
}

// Rounds cannot bound the work that timers cause, or a stall. Entries then grow larger and rarer.
// But input that is held back goes unacknowledged, which costs TCP many round trips, so a `full`
// entry waits only as a last resort.
inline Duration entry_spacing(Duration lag, bool full) {
  return std::clamp<Duration>(full ? (lag - kLongestLag) / 2 : lag - kInStep, 0ns,
                              Pacer::kLongestWait);
}

}  // namespace understudy::replica
