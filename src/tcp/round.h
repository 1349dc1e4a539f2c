// The primary's leave for the server to do some more work, and what its last work really took.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace understudy::tcp {

// Turns are numbered from one, alike on every replica. Their times are one replica's.
struct TurnTimes {
  uint64_t last = 0;
  std::vector<uint32_t> microseconds;  // Of the turns that end with that one.

  // Times are lost when the primary changes.
  std::optional<Duration> of(uint64_t turn) const {
    if (turn > last || last - turn >= microseconds.size()) return std::nullopt;
    return microseconds[microseconds.size() - 1 - (last - turn)] * 1us;
  }
};

struct Round {
  Duration length{};
  TurnTimes times;
};

}  // namespace understudy::tcp
