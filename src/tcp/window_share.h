// What one connection's window takes of the budget for unread input.
//
// A window is never taken back: a client whose data is refused backs off for up to minutes, and no
// later update wakes it. So the budget bounds what is offered, and a window is large only as long
// as its client sends quickly. Each may take a part of what the others leave.
//
// Idle clients may keep it all, and a small window costs a far client most. So there is a reserve
// beyond the budget, into which a client reaches as deep as it is far. No nearer crowd can empty
// it.
#pragma once

#include "tcp/record.h"

namespace understudy::tcp {

// `lent` is the sum of all shares.
class WindowShare {
 public:
  // A new leader takes the window for a sign of how quickly the client has been sending.
  WindowShare(const Record& record, size_t floor, Instant now)
      : recent_(units_beyond(floor, record.input_buffer())),
        consumed_(record.consumed / kUnit),
        period_(period_of(now)) {}

  // The buffer that may be offered now that the server has read this far.
  size_t buffer_after(const Record& record, size_t floor, size_t budget, size_t lent,
                      Duration distance, Instant now) {
    const uint16_t periods = period_of(now) - std::exchange(period_, period_of(now));
    const bool client_is_ahead =
        record.input.next() - record.consumed >= window_step(record.input_buffer());
    if (!client_is_ahead) recent_ >>= std::min<int>(periods, 16);
    const uint16_t consumed = record.consumed / kUnit;
    const uint16_t read = consumed - std::exchange(consumed_, consumed);
    recent_ = std::min<size_t>(recent_ + read, 2 * kLargestBuffer / kUnit);
    const auto buffer_within = [&](size_t limit, size_t largest) {
      const size_t left = limit - std::min(limit, lent - share_ * kUnit);
      return std::min(floor + std::min(recent_ * kUnit, left / kParts), largest);
    };
    const size_t reserve = budget / 4 * std::min(distance, kFar).count() / kFar.count();
    return std::max(buffer_within(budget, kLargestBuffer),
                    buffer_within(budget + reserve, kFullFloor));
  }

  // Unread input may come to this much.
  void hold(size_t buffer, size_t floor, size_t& lent) {
    lent -= share_ * kUnit;
    share_ = units_beyond(floor, buffer);
    lent += share_ * kUnit;
  }

 private:
  static constexpr Duration kHalfLife = 250ms;
  static constexpr Duration kFar = 32ms;
  static constexpr size_t kParts = 32;
  static constexpr size_t kUnit = 256;  // Every connection has one of these, so it is kept small.

  static uint16_t period_of(Instant now) { return now.time_since_epoch() / kHalfLife; }
  static uint16_t units_beyond(size_t floor, size_t buffer) {
    return (buffer - std::min(buffer, floor) + kUnit - 1) / kUnit;
  }

  uint16_t share_ = 0;
  uint16_t recent_;  // What the server has read, fading while it keeps up.
  // Both wrap.
  uint16_t consumed_;
  uint16_t period_;
};

}  // namespace understudy::tcp
