// The largest segment that reaches a client: path MTU discovery (RFC 1191, 8201), with a fallback
// for paths that drop large packets and say nothing (RFC 4821, 7.7).
#pragma once

#include <algorithm>

#include "base/time.h"
#include "tcp/packet.h"

namespace understudy::tcp {

// Sizes are as in the MSS option: TCP options come out of them (RFC 6691).
class SegmentSize {
 public:
  static constexpr uint16_t kDefault = 536;
  static constexpr uint16_t kSmallest = 88;  // Leaves room for data beside every option.

  SegmentSize(uint16_t negotiated, uint16_t last_known, Instant now)
      : negotiated_(negotiated), value_(negotiated) {
    lower_to(last_known, now + kShortestTrial);
  }

  uint16_t value() const { return value_; }

  // Returns whether the size fell. One forged report cannot make segments tiny, but a path that
  // really is that narrow reports again, and is believed.
  bool report(int largest, Instant now) {
    constexpr int kFirstFloor = 512;
    const int floor = value_ > kFirstFloor ? kFirstFloor : kSmallest;
    return lower_to(std::max(largest, floor), now + kLongestTrial);
  }

  // For when a stretch of `size` bytes is lost again and again. An outage looks the same, so the
  // smaller size is kept only briefly at first.
  void suspect_black_hole(size_t size, Instant now) {
    constexpr uint16_t kBase = 1024;
    for (const uint16_t smaller : {kBase, kDefault}) {
      if (size + kMaxOptionsSize <= smaller || !lower_to(smaller, now + trial_)) continue;
      trial_ = std::min(2 * trial_, kLongestTrial);
      return;
    }
  }

  // Paths change, so a lowered size is not kept for ever.
  void age(Instant now) {
    if (now >= raise_at_) value_ = negotiated_;
  }

 private:
  static constexpr Duration kShortestTrial = 30s;
  static constexpr Duration kLongestTrial = 10min;

  bool lower_to(uint16_t size, Instant until) {
    if (size >= value_) return false;
    value_ = size;
    raise_at_ = until;
    return true;
  }

  uint16_t negotiated_;
  uint16_t value_;
  Duration trial_ = kShortestTrial;
  Instant raise_at_ = kNever;
};

}  // namespace understudy::tcp
