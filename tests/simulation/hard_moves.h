// One planned move, which is asked for once, amid a fault that it must not turn into an outage.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

// The cluster must have spares, and be healthy and calm. That connection must keep asking.
void move_amid_a_fault(Cluster& cluster, Nemesis& nemesis, uint16_t port);
// Likewise, but a replica that stays dies for good.
void move_beside_a_death(Cluster& cluster, Nemesis& nemesis, uint16_t port);

}  // namespace understudy::simulation
