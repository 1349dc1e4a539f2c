// Has the server connect to a peer, and strikes the primary at some stage of that connection.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

// Returns the peer's port. The cluster must be healthy.
uint16_t strike_an_outbound_connection(Cluster& cluster, Nemesis& nemesis);

// The order to dial may be lost with a primary, and does nothing when it is repeated.
inline void order_dial(Nemesis& nemesis, uint16_t port) {
  nemesis.tell_job(kDiallingJob + port);
}

}  // namespace understudy::simulation
