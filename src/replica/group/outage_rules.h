// What an outage does to the server, beyond stopping its monotonic clock.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/time.h"

namespace understudy::replica {

// How late a held time of day may be. Kerberos allows five minutes.
inline constexpr Duration kMostHeld = 270s;
inline constexpr uint16_t kSmbPort = 445;
inline constexpr uint16_t kNfsPort = 2049;

struct OutageRules {
  static constexpr Duration kNoRestart = Duration::max();

  bool holds_clock = false;
  Duration restart_after = kNoRestart;
  Duration most_held = kMostHeld;
  // The hold is made up within a quarter of its length, and not at 1%.
  bool hurries = false;

  bool restarts() const { return restart_after != kNoRestart; }
  // As the setting `hold_clock` does.
  bool keeps_clock_late() const { return holds_clock && !hurries; }
};

// As configured.
struct OutageSettings {
  std::optional<bool> hold_clock;
  std::optional<Duration> restart_after;
  bool has_keytab = false;  // On this host.

  // NFS's leases go by the time of day, its clients see only files' dates, and they reclaim their
  // locks from a server that has restarted. SMB's clients see the date, and need only seconds to
  // answer a lease break. Others need true dates and their connections. See journal/true-dates.md.
  OutageRules rules_for(std::span<const uint16_t> ports) const {
    constexpr Duration kNoLimit = 100'000h;
    // No client that has something to send outlasts it. Linux's TCP gives up after 15.5 minutes.
    constexpr Duration kLongestSurvived = 20min;
    const bool serves_nfs = std::ranges::count(ports, kNfsPort) > 0;
    const bool serves_smb = std::ranges::count(ports, kSmbPort) > 0;
    OutageRules rules{hold_clock.value_or(serves_nfs || serves_smb),
                      restart_after.value_or(serves_nfs ? kMostHeld : OutageRules::kNoRestart)};
    rules.hurries = serves_smb && !serves_nfs && !hold_clock;
    if (rules.hurries) rules.most_held = kLongestSurvived;
    if (serves_nfs && rules.restarts() && !has_keytab) rules.most_held = kNoLimit;
    return rules;
  }
};

}  // namespace understudy::replica
