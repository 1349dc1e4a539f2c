// The mean of a delay over the last 1.4 s. No sample counts for more than kLongest, so one stall,
// such as a checkpoint's cut, weighs by how long it lasted and not by the waits that it caused.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

#include "base/time.h"

namespace understudy::replica {

class DelayMeter {
 public:
  static constexpr Duration kLongest = 40ms;

  // A sample stands for all the time since the one before, because a starved process takes few.
  void add(Duration delay, Instant now) {
    const int64_t step = now.time_since_epoch() / kStep;
    for (step_ = std::max(step_.value_or(step), step - kSteps); step_ < step;) {
      samples_.at(++*step_ % kSteps) = std::min(delay, kLongest);
    }
  }

  Duration mean() const { return std::reduce(samples_.begin(), samples_.end()) / kSteps; }

 private:
  static constexpr Duration kStep = 25ms;
  static constexpr int64_t kSteps = 56;

  std::array<Duration, kSteps> samples_{};
  std::optional<int64_t> step_;
};

}  // namespace understudy::replica
