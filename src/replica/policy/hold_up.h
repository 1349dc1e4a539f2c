// What keeps clients waiting, or would if this replica led, and for how long it has.
#pragma once

#include "base/time.h"

namespace understudy::replica {

struct HoldUp {
  enum class Cause : uint8_t { kServer, kDisk, kHost, kCommit, kRelease, kLink };

  Cause cause = Cause::kServer;
  Duration wait{};
};

}  // namespace understudy::replica
