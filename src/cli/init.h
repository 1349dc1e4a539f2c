// Forming groups, for `init` and `create`.
#pragma once

#include "cli/cluster.h"
#include "cli/commands.h"
#include "machine/policy.h"

namespace understudy::cli {

struct InitOptions {
  std::string config;
  std::string group;
  std::string image;
  std::string from;  // A machine's name, or "any".
  bool keep_file_handles = false;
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

// Throws if a machine that answers still has files of the group that last had that name.
void require_no_files_of(const Cluster& cluster, const std::string& group);

struct Placement {
  machine::Leeway leeway;    // The least that one of its machines can spare.
  bool is_promoted = false;  // Then it has its files, and forms by itself.
};
// The groups that have just been placed.
using Placed = std::map<std::string, Placement>;
using Form = std::function<void(const Cluster&, const Placed&)>;

// Gives machines to each of those placed groups that has no files, and then calls `form` with a
// cluster that knows them. If that fails, the names go back to the earlier groups.
void place_and_form(const Cluster& cluster, const Groups& groups, const InitOptions& options,
                    const Form& form);

}  // namespace understudy::cli
