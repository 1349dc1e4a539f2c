// The seats that have moved, on the gateway's disk. After `move --dead`, the old members may be
// alive behind a cut, and only the gateways keep them from serving.
#pragma once

#include <map>

#include "base/files.h"
#include "base/worker.h"
#include "gateway/fence.h"

namespace understudy::gateway {

// Any thread may call it, and none waits for the disk after its construction.
class SeatStore {
 public:
  // With an empty path, it keeps them only in memory.
  explicit SeatStore(const Path& state);

  std::optional<KnownSeats> recall(const std::string& group) const;
  void keep(const std::string& group, KnownSeats known);

 private:
  void write();

  const Path file_;
  mutable std::mutex mutex_;
  std::map<std::string, KnownSeats> groups_;
  Worker writer_;
};

}  // namespace understudy::gateway
