// What the server really takes on this machine. It differs between replicas, so it has no effect
// until the primary has logged what follows from it.
#pragma once

#include <optional>

#include "base/position.h"
#include "runtime/channel/host_limits.h"

namespace understudy::runtime {

// `granted` is the server's limit, or what it already held when that fell. A machine that cannot
// give it this much has been crowded, and the server is not to blame for what follows.
constexpr bool is_beyond_grant(uint64_t bytes, uint64_t granted) {
  return bytes - bytes / 5 > granted;
}

struct ServerUse {
  Index entry = 0;  // It was measured after this one had run. Zero if it has not been.
  MeasuredMemory memory;
  // Shared memory counts only beyond the limit, or after Vitals::seeks_largest.
  int32_t largest_process = 0;
  uint64_t processes = 0;
  HostLimits limits;  // In force, like the next.
  uint64_t granted = 0;
  // While the server is beyond its grant and still grows: the moment of the measurement.
  std::optional<uint64_t> swelling;
};

}  // namespace understudy::runtime
