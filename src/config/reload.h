// What a running node may take from a changed file.
#pragma once

#include "config/config.h"

namespace understudy::config {

// Epochs and leases go by a replica's place in its group, and links by the group's name. Throws if
// either has changed.
void require_same_places(const Config& before, const Config& after);

}  // namespace understudy::config
