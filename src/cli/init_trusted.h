// The `trusted.*` attributes of the data folders, which an unprivileged replica cannot see.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

// Reads them for the group's first replica if need be, and returns how many files' it sent. If
// nobody can read them it warns, or throws where the server might depend on them.
size_t supply_trusted_xattrs(const Cluster& cluster, const config::Group& group, bool accept_loss);

}  // namespace understudy::cli
