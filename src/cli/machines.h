// What the machines say of themselves, and what commands make of it.
#pragma once

#include "cli/cluster.h"
#include "machine/spread.h"

namespace understudy::cli {

// One answer for each machine of the file, in order. The status of another fleet's is a failure.
std::vector<Answer> ask_machines(const Cluster& cluster, const Json& request = {{"op", "status"}});

inline constexpr const char* kOfAnotherFleet =
    "it belongs to another fleet. To give that one up, delete .machine/applied in its state "
    "folder, and restart its service";
// By a machine's status.
bool is_foreign(const Cluster& cluster, const Json& status);

// Of those that have answered, and are not retired.
machine::Spread spread_of(const Cluster& cluster, const std::vector<Answer>& answers);

// A machine's name stands for its address. Any other target stays as it is.
std::string address_or_name(const config::Config& config, const std::string& target);

// As in `the host of "a"`, with the machine's name if it has one.
std::string describe_host(const config::Config& config, const config::Node& replica);

// Adds to a survey's group where each replica is, and what is being repaired.
void describe_placement(const config::Config& config, const config::Group& group, Json& judged,
                        const Json& machines);
// Of such a group. Empty if nothing is missing.
std::string note_on_repair(const Json& group);
// The machines of a survey, or with `briefly` only those that are unwell.
std::string format_machines(const Json& document, bool briefly);

}  // namespace understudy::cli
