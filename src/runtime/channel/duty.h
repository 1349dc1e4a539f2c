// Keeps the server idle between entries for a share of the time. Waiting for an entry counts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace understudy::runtime {

class Duty {
 public:
  // Returns how long to rest before the next entry.
  Duration stop_work(uint32_t work_per_rest, Instant now) {
    credit_ = std::max(credit_ - lap(now) / work_per_rest, -kLongestRest);
    return credit_ < -kShortestRest ? -credit_ : 0ns;
  }

  void start_work(Instant now) { credit_ = std::min(credit_ + lap(now), kMostCredit); }

 private:
  static constexpr Duration kShortestRest = 500us;
  static constexpr Duration kLongestRest = 200ms;
  static constexpr Duration kMostCredit = 10ms;

  Duration lap(Instant now) { return now - std::exchange(since_, now).value_or(now); }

  Duration credit_ = kMostCredit;  // Rest that was taken, less what was owed.
  std::optional<Instant> since_;
};

}  // namespace understudy::runtime
