// The operator's word that the disks at hand hold everything.
#pragma once

#include <optional>
#include <span>

#include "base/position.h"

namespace understudy::log {

inline constexpr Epoch kEpochsPerEra = 1'000'000;

// Every replica is given the same.
struct Trust {
  Epoch epoch = 0;  // From begin_age().
  Position floor;   // The latest end of the logs that the operator was shown.
  uint64_t id = 0;  // Of the history that it begins. Commands before 0.7.0 draw none.
};

// What one replica's disk could give to the group.
struct Holdings {
  Index first = 0;  // Its log's entries follow this one.
  Position last;
  // How far its own checkpoint can be taken: to `last`, unless it was being rebuilt.
  std::optional<Position> reach;
  Epoch first_epoch = 0;  // Of the entry `first`. Replicas before 0.8.0 do not say.
};

// Whether no checkpoint can be taken as far as that log. It is then worth nothing, and its replica
// has to fall back on what it had before. `own` is one of `all`.
bool is_stranded(const Holdings& own, std::span<const Holdings> all);

// The first epoch of an age beyond that of `known`, for the history with that id.
Epoch begin_age(Epoch known, uint64_t id);

}  // namespace understudy::log
