// What a replica says of whether it works, and of how well it would lead.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replica/group/catch_up.h"
#include "replica/group/death.h"

namespace understudy::replica {

// The part of a Condition that peers hear of as soon as it changes.
struct Health {
  bool sound = false;  // Its server runs and has not diverged.
  bool draining = false;
  CheckpointNews checkpoints;
  std::string handing_over;    // Why, on a primary that is.
  std::optional<Death> stuck;  // See Deaths.
  std::optional<Death> last_death;
  std::optional<Death> cannot_cut;
  bool unfit = false;
  std::optional<Index> last_divergence;

  bool operator==(const Health&) const = default;
};

struct Fitness {
  std::vector<uint64_t> answerable;  // Open questions of the server's that its host has answered.
  bool stands_back = false;  // It would serve worse than it looks, so it leads only if it must.
  Duration slowness{};  // How long its machine would keep clients waiting, were it the primary.
  uint32_t working_peers = 0;  // Those that it has links to, and that count.
  bool serving = false;
};

}  // namespace understudy::replica
