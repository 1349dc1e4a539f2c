// A value that the runtime writes and the replica reads. Neither ever waits for the other.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace understudy::runtime {

template <class Value>
class Gauge {
 public:
  void write(const Value& value) {
    copies_[(writes_ + 1) % copies_.size()] = value;
    ++writes_;
  }

  Value read() const {
    for (;;) {
      const uint64_t writes = writes_;
      const Value value = copies_[writes % copies_.size()];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (writes_ == writes) return value;
    }
  }

 private:
  std::atomic<uint64_t> writes_ = 0;
  std::array<Value, 2> copies_{};
};

}  // namespace understudy::runtime
