// How long the oldest entry that this replica could run has been waiting.
#pragma once

#include <deque>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

// A replica that lags by less is ready.
inline constexpr Duration kReadyLag = 500ms;
// The primary does not slow down for a backup that lags by less.
inline constexpr Duration kInStep = 25ms;
// How far the log may run ahead of a server that has more input than it can handle. A successor
// runs all of that before it answers anyone, so a failover doubles this wait.
inline constexpr Duration kLongestLag = 400ms;
// A backup that writes a checkpoint stays closer to the primary than this.
inline constexpr Duration kFarBehind = 250ms;
// When clients wait this long for the server or for a link, work in the background gives way.
inline constexpr Duration kStrain = 15ms;

class LagMeter {
 public:
  void logged(Index index, Instant now) {
    if (index <= logged_) return;
    logged_ = index;
    if (!waiting_.empty() && now - waiting_.back().since < resolution(now)) {
      waiting_.back().through = index;
    } else {
      waiting_.push_back({index, now});
    }
  }

  void ran(Index index) {
    while (!waiting_.empty() && waiting_.front().through <= index) waiting_.pop_front();
  }

  // After a restart, or news of a backlog, the true age is unknown: count it as long.
  void assume_behind(Index through, Instant now) {
    logged_ = std::max(logged_, through);
    waiting_.assign(1, {logged_, now - kUnknown});
  }

  void limit(Index logged) {
    logged_ = std::min(logged_, logged);
    for (Mark& mark : waiting_) mark.through = std::min(mark.through, logged);
  }

  Duration lag(Instant now) const { return waiting_.empty() ? 0ns : now - waiting_.front().since; }

 private:
  static constexpr Duration kUnknown = 1s;

  struct Mark {
    Index through;
    Instant since;
  };

  // Coarser as the lag grows, which bounds the marks.
  Duration resolution(Instant now) const { return 1ms + lag(now) / 256; }

  Index logged_ = 0;
  std::deque<Mark> waiting_;
};

}  // namespace understudy::replica
