#include "replica/commit/fence.h"

#include <algorithm>

namespace understudy::replica {

void Fence::add(const Leases& leases, Instant now) {
  for (const auto& [route, left] : leases) {
    lease_ends_[route] = std::max(lease_ends_[route], now + std::min(left, link::kLeaseBound));
  }
}

Instant Fence::closes_at(const GatewayRoster& roster, Epoch epoch) const {
  Instant latest = Instant::min();
  for (const auto& [route, end] : lease_ends_) {
    const auto found = roster.all().find(route);
    const bool acknowledged =
        found != roster.all().end() && found->second.report.acknowledged >= epoch;
    if (!acknowledged) latest = std::max(latest, end);
  }
  return latest;
}

}  // namespace understudy::replica
