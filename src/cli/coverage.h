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

// The folders that were last covered, for a boot at which the configuration cannot be read.
class CoverRecord {
 public:
  explicit CoverRecord(const Path& state);

  void remember(const std::set<Path>& folders);
  // None once the state folder is empty.
  std::set<Path> recall() const;

 private:
  Path state_;
  Path file_;  // Beside the state folder, since the replica may write in that.
  std::optional<std::set<Path>> written_;
};

// Whether asking the group is unlikely to change anything.
bool is_settled(const config::Member& member, const Path& state, const std::set<Path>& covered);

// Empty unless another group on that host has the folder too, or one above or below it.
std::string describe_rivalry(const config::Config& config, const config::Member& member,
                             const Path& folder);

// Empty if the folder shows the group's files.
std::string why_not_shown(const config::Config& config, const config::Member& member,
                          const Path& folder);

}  // namespace understudy::cli
