// Takes in what the gateways say, and keeps their roster in step with them and with the peers.
#pragma once

#include "replica/announcer.h"

namespace understudy::replica {

class GatewayDesk {
 public:
  GatewayDesk(const ReplicaView& replica, GatewayRoster& gateways, log::Node& node, Claims& claims,
              Leadership& leadership, RoleReview& review, PathReview& paths, Announcer& announcer)
      : replica_(replica),
        gateways_(gateways),
        node_(node),
        claims_(claims),
        leadership_(leadership),
        review_(review),
        paths_(paths),
        announcer_(announcer) {}

  void control_lost(Route route);
  void data_changed(Route route, bool up);
  void said(Route route, const link::ToReplica& message, Instant now);

  void follow_roster(Instant now);
  // Only on a primary.
  void lead_roster(Instant now);

 private:
  size_t number_of(Route route) const;
  void hear(Route route, GatewayRoster::Gateway& gateway, const link::Report& report, Instant now);

  ReplicaView replica_;
  GatewayRoster& gateways_;
  log::Node& node_;
  Claims& claims_;
  Leadership& leadership_;
  RoleReview& review_;
  PathReview& paths_;
  Announcer& announcer_;
  RosterVersion roster_version_;  // As of the last look.
};

}  // namespace understudy::replica
