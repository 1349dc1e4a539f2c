// What a replica says of how well it would lead. policy/verdict.h judges it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/time.h"

namespace understudy::replica {

// What keeps clients waiting, or would if this replica led. The gravest is first.
enum class Cause : uint8_t {
  kServer,
  kDisk,
  kGateway,  // Its peers reach one that carries clients, and it does not.
  kCommit,
  kRelease,
  kLink,
  kHost,
  // Those from here on leave a replica ready.
  kDrained,
  kPath,
  kStarved,
  kBesideGateway,
  kSluggish,
  kPlacement,
};
inline constexpr size_t kCauses = static_cast<size_t>(Cause::kPlacement) + 1;

// Stands for the wait of a cause that is either there or not.
inline constexpr Duration kPenalty = 1h;

struct Waits {
  std::array<Duration, kCauses> by_cause{};

  Duration& operator[](Cause cause) { return by_cause.at(static_cast<size_t>(cause)); }
  Duration operator[](Cause cause) const { return by_cause.at(static_cast<size_t>(cause)); }
};

struct Fitness {
  Waits waits;   // What only a leader can feel stays here for a while after it has left.
  Waits lately;  // The longest of each. A stall that has just ended may well come again.
  // Open questions about host files: on a leader the overdue ones, on a backup the answered.
  std::vector<uint64_t> questions;
  uint32_t working_peers = 0;  // Those that it has links to, and that count.
  bool serving = false;
  // For how much of the last moments entries have waited long for its server, in percent.
  Since<6, std::optional<uint8_t>> server_was_late;
};

}  // namespace understudy::replica
