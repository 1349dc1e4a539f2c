// Memory that differs between replicas. The cluster must be calm and healthy, and is so again
// afterwards.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

// The theme `memory`: one machine's memory goes wrong, and a job then reads it.
void test_wrong_memory(Cluster& cluster, Nemesis& nemesis);
// The theme `secret`: every copy of the server keeps a number of its own, and replicas are rebuilt.
void test_secret(Cluster& cluster, Nemesis& nemesis);

}  // namespace understudy::simulation
