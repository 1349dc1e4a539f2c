// Logs that are damaged in different entries still hold everything between them.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

// Extends that replica's log by whatever continues it in the damaged logs of the running replicas.
// That loses nothing, so it needs no consent. Returns how many entries it has added.
Index merge_logs(const Cluster& cluster, const config::Group& group, const std::string& into,
                 Duration limit);

}  // namespace understudy::cli
