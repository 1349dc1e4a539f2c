// What a replica says of whether it works.
#pragma once

#include <optional>
#include <string>

#include "replica/group/catch_up.h"
#include "replica/group/death.h"
#include "replica/group/new_folders.h"

namespace understudy::replica {

// The part of a Condition that peers hear of as soon as it changes.
struct Health {
  bool sound = false;  // Its server runs and has not diverged.
  bool draining = false;
  bool calm = false;  // See Calm.
  CheckpointNews checkpoints;
  std::string handing_over;    // Why, on a primary that is.
  std::optional<Death> stuck;  // See Deaths.
  std::optional<Death> last_death;
  std::optional<Death> cannot_cut;
  bool unfit = false;
  std::optional<Index> last_divergence;
  Since<8, NewFolders> new_folders;
  Since<8, bool> only_stops;  // It is `draining`, though no operator has drained it.

  bool operator==(const Health&) const = default;
};

}  // namespace understudy::replica
