// A replica's log shares its disk with the volume, and clients wait only for the log. So whatever
// else the replica or its runtime writes or reads in bulk takes turns, as DiskPace gives them.
#pragma once

#include <atomic>

#include "base/disk_pace.h"

namespace understudy {

// When the log's oldest unfinished write was asked for, plus what an idle disk would need for it.
// Instant() while it has none, or has a device of its own. Processes may share it.
using LogWait = std::atomic<Instant>;

// For all turns of this process, which must not outlast `wait`. Without one, no turn waits.
void take_turns_with_log(const LogWait* wait);

// Keep it for as long as its piece takes. Any threads may have one at once.
class DiskTurn {
 public:
  // Waits. The piece is a multiple of `least`, or all of `most`.
  DiskTurn(Urgency urgency, uint64_t least, uint64_t most);
  // For a piece that cannot be divided.
  DiskTurn(Urgency urgency, uint64_t bytes) : DiskTurn(urgency, bytes, bytes) {}
  DiskTurn(const DiskTurn&) = delete;
  DiskTurn& operator=(const DiskTurn&) = delete;
  ~DiskTurn();

  uint64_t bytes() const { return bytes_; }

 private:
  Urgency urgency_;
  uint64_t bytes_;
  Instant began_;
};

}  // namespace understudy
