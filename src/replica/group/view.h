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

  // Whether a sweep has found that replica's memory to differ.
  bool is_in_doubt(Slot slot) const { return peers.compared().at(slot).differed; }
  // The round trip to the nearest peer.
  Duration commit_distance() const {
    std::optional<Duration> nearest;
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      if (slot == settings.slot || !node.peer(slot).connected) continue;
      nearest = std::min(nearest.value_or(Duration::max()), node.distance_to(slot));
    }
    return nearest.value_or(0ns);
  }
};

}  // namespace understudy::replica
