// What a replica says of the gateways, and of its paths to them.
#pragma once

#include <map>
#include <optional>

#include "replica/group/gateway_roster.h"

namespace understudy::replica {

// The bytes a second that each choked path to a gateway carries.
using Chokes = std::map<Route, uint64_t>;

// See PathReview.
struct Paths {
  Chokes chokes;                   // A leader's own.
  uint64_t log_rate = 0;           // If its entries wait for the paths to both backups too.
  std::optional<Epoch> better_in;  // Its path to such a gateway is much better than that leader's.
};

struct GatewayReach {
  std::map<Route, bool> reached;  // And whether each carries clients.
  Roster roster;
  RosterVersion stored_roster;
  Paths paths;
};

}  // namespace understudy::replica
