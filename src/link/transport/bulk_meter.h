// Whether one direction of a link carries enough to be worth a lane.
//
// A lane adds a wake-up to each message's way. That pays only when the bytes would otherwise take a
// good share of the loop's time, or keep it from its other work for long at a stretch.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::link {

// A leaky bucket, whose level is kept as the time at which it will be empty.
class BulkMeter {
 public:
  static constexpr size_t kBytesPerMillisecond = 64 * kKiB;
  static constexpr size_t kBurst = 256 * kKiB;
  // Bulk comes in waves, and each trip back to the loop costs it a burst.
  static constexpr Duration kLongestMemory = 30ms;

  void add(size_t bytes, Instant now) {
    if (now >= empty_at_) bulk_ = false;
    empty_at_ = std::min(std::max(empty_at_, now) + time_for(bytes), now + kLongestMemory);
    if (empty_at_ - now >= time_for(kBurst)) bulk_ = true;
  }

  // From when a burst has gathered until it has all leaked away.
  bool is_bulk(Instant now) const { return bulk_ && now < empty_at_; }

 private:
  static Duration time_for(size_t bytes) {
    return Duration(1ms) * static_cast<int64_t>(bytes) / static_cast<int64_t>(kBytesPerMillisecond);
  }

  Instant empty_at_;
  bool bulk_ = false;
};

}  // namespace understudy::link
