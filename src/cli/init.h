// Forming groups, for `init` and `create`.
#pragma once

#include "cli/cluster.h"
#include "cli/commands.h"

namespace understudy::cli {

struct InitOptions {
  std::string config;
  std::string group;
  std::string image;
  std::string from;  // A machine's name, or "any".
  bool accept_lost_attributes = false;
  bool accept_stale_files = false;
  bool accept_new_inode_numbers = false;
  bool accept_full_volume = false;
  bool accept_silent_machines = false;
  double timeout_s = 600;
};

// All but the group.
void add_init_options(CLI::App& command, InitOptions* options);
void init(const InitOptions& options);

// Gives machines to each of those placed groups that has never been formed, and then calls `form`
// with a cluster that knows them. If that fails, a group that was to be replaced counts again.
void place_and_form(const Cluster& cluster, const Groups& groups, const InitOptions& options,
                    const std::function<void(const Cluster&)>& form);

}  // namespace understudy::cli
