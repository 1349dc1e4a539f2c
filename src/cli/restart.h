// Restarting a group's server, for the commands that need it.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

inline constexpr const char* kAcceptLossOption = "--accept-data-loss-from";

// Returns once the new server listens. `force` kills one that does not stop in time, and
// accepts a copy that no other replica agrees with. `limit` does not count the time to stop.
// Acknowledged writes are dropped only from the log entry `may_lose_from` on.
void restart_server(const Cluster& cluster, const config::Group& group, bool force, Duration limit,
                    std::optional<Index> may_lose_from = {}, bool sets_clock = false);

}  // namespace understudy::cli
