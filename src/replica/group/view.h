// What a replica knows of its group. Its parts read this. To change it, one needs more from Core.
#pragma once

#include "log/protocol/node.h"
#include "replica/group/environment.h"
#include "replica/group/gateway_roster.h"
#include "replica/group/peers.h"

namespace understudy::replica {

struct GroupView {
  const Settings& settings;
  const log::Node& node;
  const GatewayRoster& gateways;
  const Peers& peers;

  bool is_in_doubt(Slot slot) const { return peers.doubts().has(slot); }
};

}  // namespace understudy::replica
