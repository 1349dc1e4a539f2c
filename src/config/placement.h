// Where each group's primary belongs. Every replica derives the same answer from the same file.
#pragma once

#include "config/config.h"

namespace understudy::config {

// A slot for each group, in order. No other choice spreads them more evenly over the machines.
std::vector<Slot> spread_primaries(const Config& config);

}  // namespace understudy::config
