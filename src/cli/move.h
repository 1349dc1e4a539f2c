// Moving one replica, for `move`, `retire` and `balance`.
#pragma once

#include "cli/cluster.h"
#include "machine/policy.h"

namespace understudy::cli {

struct MoveOptions {
  std::string config;
  std::string replica;
  std::string to;
  bool dead = false;
  double timeout_s = 120;
};

// Returns once the new replica is ready.
void move_replica(const Cluster& cluster, const MoveOptions& options);

// What a machine would have to take, as that placed group is now.
machine::Need need_to_move(const Cluster& cluster, const config::Member& replica);

}  // namespace understudy::cli
