// How long an entry gathers input on a machine that is short of processors. Most of a group's cost
// comes with each entry, so fewer entries shorten every group's wait there.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace understudy::replica {

class Gathering {
 public:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kLongest = 3ms;
  // Fewer clients would mostly wait for their own replies, and fill no entry.
  static constexpr uint64_t kFewestConnections = 512;

  // Since the last call, the replica's main thread has worked, and waited for a processor.
  void measured(Duration worked, Duration waited) {
    const Duration excess = std::clamp<Duration>(waited - worked / 5, 0ns, worked / 4);
    const Duration wanted = worked < 1ms ? 0ns : kLongest * (400 * excess / worked) / 100;
    time_ = (3 * time_ + wanted) / 4;
  }

  Duration time() const { return time_; }

 private:
  Duration time_{};
};

}  // namespace understudy::replica
