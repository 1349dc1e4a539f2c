// What an outage does to the server, beyond stopping its monotonic clock.
#pragma once

#include <optional>

#include "base/time.h"

namespace understudy::replica {

// How late a held time of day may be, unless `restart_after` is longer. Kerberos allows five
// minutes.
inline constexpr Duration kMostHeld = 270s;
inline constexpr uint16_t kNfsPort = 2049;

struct OutageRules {
  static constexpr Duration kNoRestart = Duration::max();

  bool holds_clock = false;
  Duration restart_after = kNoRestart;

  bool restarts() const { return restart_after != kNoRestart; }
};

// As configured.
struct OutageSettings {
  std::optional<bool> hold_clock;
  std::optional<Duration> restart_after;

  // NFS's leases go by the time of day, its clients see only files' dates, and they reclaim their
  // locks from a server that has restarted. Others need true dates and their connections more.
  // See journal/true-dates.md.
  OutageRules rules_for(bool serves_nfs) const {
    return {hold_clock.value_or(serves_nfs),
            restart_after.value_or(serves_nfs ? kMostHeld : OutageRules::kNoRestart)};
  }
};

}  // namespace understudy::replica
