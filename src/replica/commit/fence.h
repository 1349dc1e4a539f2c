// Holds a new primary back until no gateway can still pass an older epoch's packets. Every lease
// was granted by the winner or by its voter, so their two lists bound all leases.
#pragma once

#include <map>

#include "replica/group/gateway_roster.h"

namespace understudy::replica {

class Fence {
 public:
  void add(const Leases& leases, Instant now);
  // When the last lease of a gateway that has not acknowledged `epoch` runs out.
  Instant closes_at(const GatewayRoster& roster, Epoch epoch) const;

 private:
  std::map<Route, Instant> lease_ends_;
};

}  // namespace understudy::replica
