// Which of a host's data folders should be covered, and whether they are.
#pragma once

#include <set>

#include "cli/cluster.h"

namespace understudy::cli {

// Those that the server has in the volume. While the group cannot say, those that are `covered`,
// or after a boot all of `data`. None once the state folder is empty and no replica has the group,
// which is how a restore begins.
std::set<Path> folders_to_cover(const Cluster& cluster, const config::Member& member,
                                const Path& state, const std::set<Path>& covered);

// Whether asking the group is unlikely to change anything.
bool is_settled(const config::Member& member, const Path& state, const std::set<Path>& covered);

// Empty unless another group on that host has the folder too, or one above or below it.
std::string describe_rivalry(const config::Config& config, const config::Member& member,
                             const Path& folder);

// Empty if the folder shows the group's files.
std::string why_not_shown(const config::Config& config, const config::Member& member,
                          const Path& folder);

}  // namespace understudy::cli
