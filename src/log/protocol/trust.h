// The operator's word that the disks at hand hold everything.
#pragma once

#include <optional>
#include <span>

#include "base/position.h"
#include "base/time.h"

namespace understudy::log {

inline constexpr Epoch kEpochsPerEra = 1'000'000;

// Every replica is given the same.
struct Trust {
  Epoch epoch = 0;  // From begin_age().
  Position floor;   // The latest end of the logs that the operator was shown.
};

// What one replica's disk could give to the group.
struct Holdings {
  Index first = 0;  // Its log's entries follow this one.
  Position last;
  // How far its own checkpoint can be taken: to `last`, unless it was being rebuilt.
  std::optional<Position> reach;
};

// Whether no checkpoint can be taken as far as that log. It is then worth nothing, and its replica
// has to fall back on what it had before. `own` is one of `all`.
bool is_stranded(const Holdings& own, std::span<const Holdings> all);

// The first epoch of an era, in an age beyond that of `known`. Disks that have never met can tell
// which was trusted later only by the time of day, so that chooses both the age and the era.
Epoch begin_age(Epoch known, Duration since_1970);

}  // namespace understudy::log
