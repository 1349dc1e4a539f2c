// Which of a host's data folders should be covered, and whether they are.
#pragma once

#include <set>

#include "base/aliases.h"
#include "cli/cluster.h"

namespace understudy::cli {

inline constexpr const char* kPackagedStates = "/var/lib/understudy";

std::vector<Answer> ask_for_folders(const Cluster& cluster, const config::Member& member);
// Those that the server has in the volume. While the group cannot say, those that are `covered`,
// or after a boot all that are on record or in `data`, given any sign that it was ever formed.
// Files that stay aside are no such sign once the operator has uncovered them.
std::set<Path> folders_to_cover(const std::vector<Answer>& answers, const config::Member& member,
                                const Path& state, const std::set<Path>& on_record,
                                const std::set<Path>& covered, bool was_uncovered);

// The folders that were last covered, and so may have their files set aside. Mounts go with a boot.
// It is kept beside the state folder, since the replica may write in that. A second copy is beside
// the configuration, since a boot does not wait for every disk.
class CoverRecord {
 public:
  // Without a `state`, the package's.
  CoverRecord(const Path& config, const std::string& replica, const Path& state = {});

  // Of all replicas that have one beside the configuration, or in the package's folder.
  static std::vector<CoverRecord> all(const Path& config);

  // Returns why the second copy could not be written.
  std::string remember(const std::set<Path>& folders) const;
  std::set<Path> recall() const;

 private:
  Path file_;
  Path second_;
};

bool has_files(const Path& state);

// Whether asking the group is unlikely to change anything.
bool is_settled(const config::Member& member, const Path& state, const std::set<Path>& covered);

// Whether they are one folder on this host, or one lies in the other, by any name.
bool lead_to_same_files(const Disks& disks, const Path& one, const Path& other);

// The other groups on that host that have the folder too, or one above or below it.
Groups rivals_for(const config::Config& config, const config::Member& member, const Path& folder);

// Those that have yet to be formed may want to import the host's files.
class Rivals {
 public:
  // Nothing if they cannot say.
  std::optional<bool> are_formed(const Cluster& cluster, const Groups& groups);

 private:
  std::set<std::string> formed_;
};

// Empty if there is no rival.
std::string describe_rivalry(const config::Config& config, const config::Member& member,
                             const Path& folder);

// Empty if the folder shows the group's files, and no others are left under its names.
std::string why_not_shown(const config::Config& config, const config::Member& member,
                          const Path& folder);

}  // namespace understudy::cli
