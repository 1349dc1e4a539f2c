// What `status` and the metrics say of a server that runs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"

namespace understudy::runtime {

struct DaemonReport {
  std::string name;
  int32_t pid = 0;  // Zero while it is down.
  uint64_t starts = 0;
  std::optional<int32_t> last_exit;  // As from wait(2).
};

// Of users and folders, by the fuller of their two measures. A full one is also nearly full.
struct QuotaCensus {
  uint32_t quotas = 0;
  uint32_t nearly_full = 0;
  uint32_t full = 0;
};

// In seconds, and zero if there is none.
struct SnapshotTimes {
  int64_t latest = 0;  // Since 1970.
  int64_t shortest_interval = 0;
};

struct ServerReport {
  std::vector<DaemonReport> daemons;
  std::vector<std::string> replaced;  // The first few mapped host files that have since changed.
  uint64_t refused_calls = 0;
  Since<7, QuotaCensus> quotas;
  Since<7, SnapshotTimes> snapshots;
  Since<7, uint64_t> old_sessions;  // Processes that `restart --keep-sessions` has kept.
};

}  // namespace understudy::runtime
