// Where each group's primary belongs. Every replica derives the same answer from the same file.
#pragma once

#include "base/seats.h"
#include "config/config.h"

namespace understudy::config {

// The names and addresses that the file gives the group's replicas.
Places places_in(const Group& group);

// A slot for each group, in order. No other choice spreads them more evenly over the machines.
std::vector<Slot> spread_primaries(const Config& config);

}  // namespace understudy::config
