// What the server really takes on this machine. It differs between replicas, so it has no effect
// until the primary has logged what follows from it.
#pragma once

#include <array>
#include <atomic>

#include "base/position.h"
#include "runtime/channel/host_limits.h"

namespace understudy::runtime {

struct ServerUse {
  Index entry = 0;  // It was measured after this one had run. Zero if it has not been.
  MeasuredMemory memory;
  int32_t largest_process = 0;
  uint64_t processes = 0;
  HostLimits limits;  // In force.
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
