// The parts of a replica's core, as the primary's duties see them.
#pragma once

#include "log/protocol/node.h"
#include "replica/group/environment.h"
#include "replica/group/gateway_roster.h"
#include "replica/group/peers.h"
#include "replica/server/keeper.h"

namespace understudy::replica {

struct Context {
  const Settings& settings;
  Environment& environment;
  log::Node& node;
  Keeper& keeper;
  const GatewayRoster& gateways;
  const Peers& peers;
};

}  // namespace understudy::replica
