#include "log/protocol/trust.h"

#include <algorithm>

namespace understudy::log {
namespace {

// An epoch is kept and passed on where an id is not, as by 0.6.0. So two histories should rarely
// share an age either. That leaves room for 17,000 uses of `trust`.
constexpr uint64_t kAgesToChooseFrom = 1000;

}  // namespace

bool is_stranded(const Holdings& own, std::span<const Holdings> all) {
  // That entry is committed. A log that ends in an earlier epoch has another in its place.
  const auto joins = [&](const Holdings& other) {
    return &other != &own && other.reach && other.reach->index >= own.first &&
           other.reach->epoch >= own.first_epoch;
  };
  return own.reach.value_or(Position{}) != own.last && std::ranges::none_of(all, joins);
}

// Replicas of 0.5.0 count for themselves, each perhaps on top of the last, and must not get ahead.
Epoch begin_age(Epoch known, uint64_t id) {
  return age_of(known) + (kReplicas + id % kAgesToChooseFrom) * kEpochsPerAge;
}

}  // namespace understudy::log
