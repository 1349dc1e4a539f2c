// A folder that another group has imported keeps, on the host, only its files from before that.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

// Throws if another group's server has since changed the files that this one would import.
void require_current_files(const Cluster& cluster, const std::string& config_file,
                           const config::Group& group);

// Throws if a host's cover could not put the files from before `init` aside.
void require_movable_originals(const Cluster& cluster, const config::Group& group);

}  // namespace understudy::cli
