#include "log/protocol/trust.h"

#include <algorithm>

namespace understudy::log {
namespace {

constexpr Duration kFirstAge =
    std::chrono::sys_days(std::chrono::year(2026) / 1 / 1).time_since_epoch();
constexpr Duration kTimePerAge = 1min;
// It begins in 2060. The 446,000 ages after it are only counted, so no wrong clock uses them up.
constexpr Duration kLastTimedAge = kFirstAge + 18'000'000 * kTimePerAge;
// The other half of an age's eras is left for restarts.
constexpr Duration kTimePerEra = kTimePerAge / int64_t{kEpochsPerAge / kEpochsPerEra / 2};

}  // namespace

bool is_stranded(const Holdings& own, std::span<const Holdings> all) {
  const auto joins = [&](const Holdings& other) {
    return &other != &own && other.reach && other.reach->index >= own.first;
  };
  return own.reach.value_or(Position{}) != own.last && std::ranges::none_of(all, joins);
}

Epoch begin_age(Epoch known, Duration since_1970) {
  const Duration time = std::clamp(since_1970, kFirstAge, kLastTimedAge) - kFirstAge;
  const Epoch timed =
      time / kTimePerAge * kEpochsPerAge + time % kTimePerAge / kTimePerEra * kEpochsPerEra;
  return std::max(timed, age_of(known) + kEpochsPerAge);
}

}  // namespace understudy::log
