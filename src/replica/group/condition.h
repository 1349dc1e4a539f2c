// All that a replica says of itself. A new figure belongs in the part that it is about.
#pragma once

#include "base/lineage.h"
#include "replica/group/catch_up.h"
#include "replica/group/claim.h"
#include "replica/group/fitness.h"
#include "replica/group/gateway_reach.h"
#include "replica/group/group_clock.h"
#include "replica/group/health.h"
#include "replica/group/host_facts.h"
#include "replica/group/load.h"
#include "replica/group/seating.h"

namespace understudy::replica {

// Sent to both peers regularly, and first of all on a new control link.
struct Condition {
  GroupId group = 0;
  Epoch epoch = 0;
  Health health;
  Fitness fitness;
  Load load;
  CatchUp catch_up;
  OutputClaims output;
  GatewayReach gateways;
  HostFacts host;
  Since<6, std::optional<ClockReading>> clock;  // Of a primary.
  Since<7, Lineage> lineage;
  Since<7, std::optional<Introduction>> seating;
};

}  // namespace understudy::replica
