// The theme `memory`: one machine's memory goes wrong, and a job then reads it.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

// The cluster must be calm and healthy, and is healthy again afterwards.
void test_wrong_memory(Cluster& cluster, Nemesis& nemesis);

}  // namespace understudy::simulation
