// What keeps clients waiting, or would if this replica led, and for how long it has.
#pragma once

#include "base/time.h"

namespace understudy::replica {

struct HoldUp {
  enum class Cause : uint8_t { kServer, kDisk, kHost, kCommit, kRelease, kLink };

  Cause cause = Cause::kServer;
  Duration wait{};
};

// What a narrow path may add to the wait for an entry's commit.
constexpr Duration time_to_carry(uint64_t bytes) {
  return bytes * 1us;
}

}  // namespace understudy::replica
