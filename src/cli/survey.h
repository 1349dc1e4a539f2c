// What the nodes say of themselves, merged into the document that `status --json` prints.
// docs/commands.md describes its members.
#pragma once

#include <functional>

#include "cli/cluster.h"

namespace understudy::cli {

inline constexpr Duration kFailoverTime = 3s;
inline constexpr const char* kNoGateway = "no gateway reaches the primary";
inline constexpr const char* kNoFiles =
    "no replica has the group's files. Bring back a disk that has them. Failing that, move all "
    "three state folders aside, and run `understudy init` again or restore a backup";

// As when the first has lost its disk during `init`.
bool have_no_files(const Json& replicas);
// As when one of them has a disk from before a restore.
bool are_of_different_groups(const Json& replicas);

std::string name_of_runtime(const Json& runtime);
// Empty unless some replica has another runtime installed than the server runs under.
std::string describe_waiting_runtime(const Json& replicas);
// One element of "groups", from its three replicas' answers.
Json judge_group(const config::Group& group, std::span<const Answer> answers);

// Words to follow "would survive a crash", if the configuration leaves some machine's crash out.
std::string exception_of(const Json& group);

// Of two elements of a survey.
bool is_in_pool_of(const Json& gateway, const Json& group);

// Asks those groups' replicas, and the gateways of their pools.
Json survey(const Cluster& cluster, const Groups& groups,
            Duration patience = Cluster::kAnswerTimeout);
// Leaves out the gateways.
Json survey_group(const Cluster& cluster, const config::Group& group);

// From now on the cluster has every replica where its group says that it is.
void locate_replicas(const Cluster& cluster);

// Waits a little for one, since a failover may be under way, and then throws.
config::Member find_primary(const Cluster& cluster, const config::Group& group);

// Polls until `obstacle` is empty. Tells the operator what it is waiting for, once that has taken
// a while, and throws when the time is up.
void wait_until_clear(const std::function<std::string()>& obstacle, Duration limit);

// About daemons that have died, and replaced code. `server` is that part of a primary's status.
std::vector<std::string> notes_on_programs(const Json& server);

}  // namespace understudy::cli
