// An idle process pays mostly for waking up, so its regular timers all fall on the same ticks.
#pragma once

#include "base/time.h"

namespace understudy {

inline constexpr Duration kIdleTick = 100ms;

// Set before any thread starts, so that a machine's processes do not all wake at once.
inline Duration idle_tick_phase{};

// The last tick that is no later than `time`.
inline Instant tick_before(Instant time, Duration tick = kIdleTick) {
  return time - (time.time_since_epoch() + idle_tick_phase) % tick;
}

}  // namespace understudy
