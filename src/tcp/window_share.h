// What one connection's window takes of the budget for unread input.
//
// A window is never taken back: a client whose data is refused backs off for up to minutes, and no
// later update wakes it. So the budget bounds what is offered, and a window is large only as long
// as its client sends quickly. Each may take a part of what the others leave.
#pragma once

#include "tcp/record.h"

namespace understudy::tcp {

// `lent` is the sum of all shares.
class WindowShare {
 public:
  // A new leader takes the window for a sign of how quickly the client has been sending.
  WindowShare(const Record& record, Instant now)
      : recent_(beyond_smallest(record.edge - record.consumed)),
        consumed_(record.consumed),
        period_(period_of(now)) {}

  // The buffer that may be offered now that the server has read this far.
  size_t buffer_after(const Record& record, size_t budget, size_t lent, Instant now) {
    const uint32_t period = period_of(now);
    const uint32_t halvings = std::min(period - std::exchange(period_, period), 31U);
    const bool client_is_ahead = record.input.next() - record.consumed >= kWindowStep;
    if (!client_is_ahead) recent_ >>= halvings;
    const uint32_t read = record.consumed - std::exchange(consumed_, record.consumed);
    recent_ = std::min<size_t>(size_t{recent_} + read, 2 * kLargestBuffer);
    const size_t left = budget - std::min(budget, lent - share_);
    return buffer_size_after(std::min<size_t>(recent_, left / kParts));
  }

  // Unread input may come to this much.
  void hold(size_t buffer, size_t& lent) {
    lent -= share_;
    share_ = beyond_smallest(buffer);
    lent += share_;
  }

 private:
  static constexpr Duration kHalfLife = 250ms;
  static constexpr size_t kParts = 32;

  static uint32_t period_of(Instant now) { return now.time_since_epoch() / kHalfLife; }
  static size_t beyond_smallest(size_t buffer) {
    return buffer - std::min(buffer, kSmallestBuffer);
  }

  uint32_t share_ = 0;
  uint32_t recent_;  // What the server has read, fading while it keeps up.
  // Both wrap.
  uint32_t consumed_;
  uint32_t period_;
};

}  // namespace understudy::tcp
