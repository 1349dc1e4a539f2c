// How far a replica has got with its log, for timing and watching the stages of a request.
#pragma once

#include "replica/view.h"

namespace understudy::replica {

// Each index is the last entry that has got that far.
struct Progress {
  Index wanted = 0;  // One past the log's end while clients' input waits for an entry.
  Index appended = 0;
  Index replicated = 0;  // A second replica is known to have it.
  Index stored = 0;      // On this replica's disk.
  Index committed = 0;
  uint64_t next_bytes = 0;  // Of the entry after that.

  bool runs_server = false;
  bool writes_checkpoint = false;
  Index delivered = 0;
  Index executed = 0;

  bool leads = false;
  bool serving = false;
  Index first_held = 0;  // Of the entries whose output awaits its release. Zero if none does.
  Index last_held = 0;
  bool link_is_full = false;  // Released output waits for room on a gateway's link.
  uint64_t packets_sent = 0;
};

Progress progress_of(const ReplicaView& replica, Instant now);

}  // namespace understudy::replica
