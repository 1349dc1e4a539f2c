// The operator's word that the disks at hand hold everything.
#pragma once

#include "base/position.h"
#include "base/time.h"

namespace understudy::log {

inline constexpr Epoch kEpochsPerEra = 1'000'000;

// Every replica is given the same.
struct Trust {
  Epoch epoch = 0;  // From begin_age().
  Position floor;   // The latest end of the logs that the operator was shown.
};

// The first epoch of an era, in an age beyond that of `known`. Disks that have never met can tell
// which was trusted later only by the time of day, so that chooses both the age and the era.
Epoch begin_age(Epoch known, Duration since_1970);

}  // namespace understudy::log
