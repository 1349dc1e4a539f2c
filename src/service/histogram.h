// Counts durations in the buckets that all our metrics of time share.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace understudy::service {

struct Histogram {
  static constexpr std::array<Duration, 15> kBounds{50us,   100us, 250us, 500us, 1ms,
                                                    2500us, 5ms,   10ms,  25ms,  50ms,
                                                    100ms,  250ms, 500ms, 1s,    2500ms};

  void add(Duration value) {
    ++counts[std::ranges::lower_bound(kBounds, value) - kBounds.begin()];
    sum += value;
  }

  std::array<uint64_t, kBounds.size() + 1> counts{};  // The last is for all longer ones.
  std::chrono::duration<double> sum{};
};

using StageHistograms = std::vector<std::pair<std::string_view, Histogram>>;

}  // namespace understudy::service
