// The times when a group resumed on its disks' word, since not every gateway could vouch for them.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

std::string describe_resumption(const Json& resumption);
// Of the latest that these replicas' statuses name. Empty if they name none.
std::string note_on_resumption(const Json& replicas);

}  // namespace understudy::cli
