// Tells the peers this replica's condition, and the gateways what it grants them: regularly or on
// request, and at once when something changes that they act on.
#pragma once

#include <tuple>

#include "replica/calm.h"

namespace understudy::replica {

class Announcer {
 public:
  Announcer(const ReplicaView& replica, const Calm& calm, Links& links, const Host& host,
            Instant now)
      : replica_(replica), calm_(calm), links_(links), host_(host), next_condition_(now) {}

  // Call it ahead of the log's messages, so that a peer that restarted learns of released output
  // before it may vote again.
  void greet(Slot peer, Instant now);
  void answer(Route gateway, const link::Report& report, Instant now);
  // The same holds for this.
  void turn(Instant now);

  Condition condition(Instant now) const;
  bool health_has_changed() const { return health() != announced_health_; }

 private:
  using RosterNews = std::tuple<RosterVersion, bool, RosterVersion>;

  Health health() const;
  Fitness fitness(Instant now) const;
  Load load(Instant now) const;
  CatchUp catch_up() const;
  GatewayReach gateway_reach(Instant now) const;
  HostFacts host_facts() const;
  link::Grant grant(uint64_t serial, Instant now) const;
  void send(Route gateway, link::Grant grant);

  ReplicaView replica_;
  const Calm& calm_;
  Links& links_;
  const Host& host_;
  Instant next_condition_;
  Health announced_health_;
  bool announced_reach_ = false;
  link::Grant announced_grant_;
  RosterNews announced_roster_;
  Introduction announced_seating_;
};

}  // namespace understudy::replica
