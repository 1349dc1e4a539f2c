// How many connections one direction of a Bundle needs, so that no lane is its limit.
#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "base/probe.h"

namespace understudy::link {

class Breadth {
 public:
  static constexpr size_t kMost = 4;
  // About half of what a lane carries on a slow core.
  static constexpr size_t kBytesPerMillisecondEach = 400 * kKiB;

  // It reads the clock only when it has a whole sample.
  void add(size_t bytes, Instant (*now)() = Clock::now) {
    sampled_ += bytes;
    if (sampled_ < kSample) return;
    const Instant start = std::exchange(sample_start_, now());
    const double rate = static_cast<double>(std::exchange(sampled_, 0)) /
                        (std::max<Duration>(sample_start_ - start, 1us) / 1.0ms);
    connections_ = std::min(1 + static_cast<size_t>(rate) / probe::kib(probe::kDueMib, 400), kMost);
  }

  size_t connections() const { return connections_; }

 private:
  static constexpr size_t kSample = 8 * kMiB;

  size_t sampled_ = 0;
  Instant sample_start_;
  size_t connections_ = 1;
};

}  // namespace understudy::link
