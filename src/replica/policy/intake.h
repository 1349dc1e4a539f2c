// How long a primary waits between entries, given how far behind the servers are.
#pragma once

#include <algorithm>

#include "replica/policy/lag_meter.h"

namespace understudy::replica {

inline constexpr Duration kAllowedLag = 50ms;

// Entries grow larger and rarer as the primary, or its best backup, falls behind in running what is
// committed. But input that is held back goes unacknowledged, and TCP then spends many slow round
// trips on what needs one. So a `full` entry waits only once a lag is at its limit.
inline Duration entry_spacing(Duration own_lag, Duration backup_lag, bool full) {
  constexpr Duration kLongestSpacing = 200ms;
  // Waiting for this one would not bring it back.
  if (backup_lag >= own_lag + kReadyLag) backup_lag = 0ns;
  // A short spacing is enough then, since the server does a bounded share of work for each entry.
  const Duration beyond_limit = std::max(own_lag - kLongestLag, backup_lag - own_lag - kFarBehind);
  const Duration excess =
      full ? beyond_limit / 2 : std::max(own_lag, backup_lag / 2) - kAllowedLag / 2;
  return std::clamp<Duration>(excess, 0ns, kLongestSpacing);
}

}  // namespace understudy::replica
