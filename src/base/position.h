// The names that every part uses for places in a group's history.
#pragma once

#include <compare>
#include <cstdint>

namespace understudy {

inline constexpr int kReplicas = 3;

using Slot = uint8_t;      // A replica's place in its group's list: 0, 1 or 2.
using GroupId = uint64_t;  // Drawn at random when a group is formed. Zero: not formed.
using Epoch = uint64_t;    // Only the replica in slot (epoch mod 3) may lead an epoch.
using Index = uint64_t;    // Counts log entries. Zero: before the first.

// `trust` begins an age, which gives up all that only earlier ones know of. A replica that was left
// out may have opened eras of its own, but not a million.
inline constexpr Epoch kEpochsPerAge = 1'000'000'000'000;

inline Epoch age_of(Epoch epoch) {
  return epoch - epoch % kEpochsPerAge;
}

// An entry's identity. The order is Raft's: the greater is the more up to date.
struct Position {
  Epoch epoch = 0;
  Index index = 0;

  auto operator<=>(const Position&) const = default;
};

// The running digest of everything that the server did, up to the end of one entry.
struct DigestAt {
  Index index = 0;
  uint64_t digest = 0;

  bool operator==(const DigestAt&) const = default;
};

// Orders the changes to a group's set of gateways.
struct RosterVersion {
  Epoch epoch = 0;      // Of the primary that made it.
  uint64_t number = 0;  // Zero: before the first.

  auto operator<=>(const RosterVersion&) const = default;
};

// What a primary may have revealed to clients.
struct Stamp {
  Position committed;
  DigestAt released;
  uint64_t chain = 0;   // The log's checksum at `committed`.
  uint64_t roster = 0;  // Names the set of gateways through which it may reveal more, if settled.
  RosterVersion roster_version;

  bool operator==(const Stamp&) const = default;
};

}  // namespace understudy
