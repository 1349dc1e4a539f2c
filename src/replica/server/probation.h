// Tells a log that ends the whole replica, and leaves no evidence, from crashes that only happen to
// come during its replay.
//
// A process is on probation until it has got through the log that it found. Once a few in a row
// have ended in that, each first waits, longer than the last. Whatever ends one of those meanwhile
// is not the log, and the count begins again.
#pragma once

#include <algorithm>
#include <optional>

#include "replica/group/environment.h"

namespace understudy::replica {

class Probation {
 public:
  Probation() = default;
  Probation(const UnexplainedEnds& before, Index log_end, Instant now)
      : ends_(before.count), step_from_(before.last.at.entry), goal_(log_end) {
    if (is_strict()) waits_until_ = now + kFirstWait * (1 << std::min(ends_ - kSuspicious, 2));
  }

  // It has run that entry, and knows it to be committed.
  void reached(Index done) {
    if (done >= goal_) *this = {};
  }

  // How many of those ends count as deaths of the runtime.
  int deaths() const { return std::clamp(ends_ - kMostByChance, 0, 2); }
  Instant waits_until() const { return waits_until_; }
  // If so, each entry must be in the testament before it runs.
  bool is_strict() const { return ends_ >= kSuspicious; }
  // Whether that entry has to be done before the next is delivered.
  bool runs_alone(Index entry) const { return is_strict() && entry + 1 >= step_from_; }

  bool is_on() const { return goal_ != 0; }
  UnexplainedEnds with_one_more(Death death) const { return {ends_ + 1, std::move(death)}; }

 private:
  static constexpr int32_t kSuspicious = 3;
  static constexpr int32_t kMostByChance = 5;
  static constexpr Duration kFirstWait = 2s;

  int32_t ends_ = 0;
  Index step_from_ = 0;
  Index goal_ = 0;
  Instant waits_until_ = Instant::min();
};

}  // namespace understudy::replica
