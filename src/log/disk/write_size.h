// How much one of the log's writes should take, when more waits.
//
// The first records of a long write wait for the last, so writes are short. But then a disk that is
// slow to answer even the smallest carries little. That latency is learned from small writes.
#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::log {

class WriteSize {
 public:
  static constexpr uint64_t kUsual = 2 * kMiB;
  static constexpr uint64_t kLargest = 16 * kMiB;

  void wrote(uint64_t bytes, Duration took) {
    const bool is_small = bytes <= kSmall;
    large_writes_ = is_small || large_writes_ == kLargeWritesInARow ? 0 : large_writes_ + 1;
    // One long write may be a stall.
    latency_ = std::min(took, is_small ? std::exchange(last_sample_, took) : latency_);
  }

  // A write takes at least one record, and ends with the one that reaches this.
  uint64_t target() const {
    if (large_writes_ >= kLargeWritesInARow) return kSmall / 2;
    return std::clamp<uint64_t>(latency_ / kLatencyPerByte, kUsual, kLargest);
  }
  Duration latency() const { return latency_; }

 private:
  static constexpr uint64_t kSmall = 512 * kKiB;
  static constexpr int kLargeWritesInARow = 8;
  static constexpr Duration kLatencyPerByte = 3ns;

  int large_writes_ = 0;
  Duration last_sample_{};
  Duration latency_{};
};

}  // namespace understudy::log
