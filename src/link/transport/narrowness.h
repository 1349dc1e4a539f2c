// Whether one direction of a Bundle has lately kept waiting for its path, so that one connection is
// not enough.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace understudy::link {

class Narrowness {
 public:
  enum class Degree : uint8_t { kWide, kNarrow, kVeryNarrow };

  static constexpr Duration kInterval = 10ms;
  // A burst fills any window for a moment.
  static constexpr int kSamples = 3;
  // By then the first strands have opened their windows. They may all have met the same queue.
  static constexpr int kLastingSamples = 20;
  // Finding out again costs a pause of some samples.
  static constexpr Duration kMemory = 60s;

  Instant next_sample() const { return next_sample_; }

  // Returns whether the degree has risen.
  bool sample(bool waits_for_path, Instant now) {
    next_sample_ = now + kInterval;
    waits_ = std::clamp(waits_ + (waits_for_path ? 1 : -1), 0, kLastingSamples);
    if (waits_ >= kSamples) until_ = now + kMemory;
    const Degree before = degree_;
    const Degree reached = waits_ == kLastingSamples ? Degree::kVeryNarrow : Degree::kNarrow;
    degree_ = now < until_ ? std::max(before, reached) : Degree::kWide;
    return degree_ > before;
  }

  Degree degree() const { return degree_; }

 private:
  Instant next_sample_;
  int waits_ = 0;
  Instant until_;
  Degree degree_ = Degree::kWide;
};

}  // namespace understudy::link
