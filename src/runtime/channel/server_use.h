// What the server really takes on this machine. It differs between replicas, so it has no effect
// until the primary has logged what follows from it.
#pragma once

#include <array>
#include <atomic>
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

// Written by the runtime, and read by the replica. Neither ever waits for the other.
class ServerUseGauge {
 public:
  void write(const ServerUse& use) {
    copies_[(writes_ + 1) % copies_.size()] = use;
    ++writes_;
  }

  ServerUse read() const {
    for (;;) {
      const uint64_t writes = writes_;
      const ServerUse use = copies_[writes % copies_.size()];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (writes_ == writes) return use;
    }
  }

 private:
  std::atomic<uint64_t> writes_ = 0;
  std::array<ServerUse, 2> copies_;
};

}  // namespace understudy::runtime
