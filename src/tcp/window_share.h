// What one connection takes of the budget for windows, and of the room for unread input.
//
// A window cannot be taken back from a client that has fallen idle. So one beyond a full floor is
// large only as long as its client sends quickly, and each may take a part of what the others
// leave. A smaller one counts only once it is filled, or a crowd of idle clients would leave none
// to give.
#pragma once

#include "tcp/record.h"

namespace understudy::tcp {

// Of all connections.
struct Shares {
  size_t budget = kLargestBudget;
  size_t lent = 0;  // Windows, beyond a full floor.
  size_t room = SIZE_MAX;
  size_t claimed = 0;  // Input, beyond what each may always hold.
};

class WindowShare {
 public:
  // A new leader takes the window for a sign of how quickly the client has been sending.
  WindowShare(const Record& record, size_t floor, Instant now)
      : recent_(units_beyond(floor, record.input_buffer())),
        consumed_(record.consumed / kUnit),
        period_(period_of(now)) {}

  // The buffer that may be offered now that the server has read this far.
  size_t buffer_after(const Record& record, size_t floor, const Shares& all, Instant now) {
    const uint16_t periods = period_of(now) - std::exchange(period_, period_of(now));
    const bool client_is_ahead =
        record.input.next() - record.consumed >= window_step(record.input_buffer());
    if (!client_is_ahead) recent_ >>= std::min<int>(periods, 16);
    const uint16_t consumed = record.consumed / kUnit;
    const uint16_t read = consumed - std::exchange(consumed_, consumed);
    recent_ = std::min<size_t>(recent_ + read, 2 * kLargestBuffer / kUnit);
    return std::min({floor + recent_ * kUnit, kLargestBuffer,
                     kFullFloor + left_of(all.budget, all.lent, lent_) / kParts,
                     floor + left_of(all.room, all.claimed, claimed_) / kPartsOfRoom});
  }

  // Unread input may come to this much.
  void hold(size_t buffer, Shares& all) { set(lent_, units_beyond(kFullFloor, buffer), all.lent); }

  // Takes room for input up to `least`, and up to `most` if there is any. Returns how far it
  // reaches.
  Offset claim(const Record& record, Offset least, Offset most, Shares& all) {
    const Offset assured = record.consumed + std::max(record.handshake.floor(), record.awaited());
    const size_t free =
        std::max<size_t>(claimed_, left_of(all.room, all.claimed, claimed_) / kUnit);
    set(claimed_,
        std::clamp<size_t>(free, units_beyond(assured, least), units_beyond(assured, most)),
        all.claimed);
    return assured + claimed_ * kUnit;
  }

  void release(Shares& all) {
    set(lent_, 0, all.lent);
    set(claimed_, 0, all.claimed);
  }

 private:
  static constexpr Duration kHalfLife = 250ms;
  static constexpr size_t kParts = 32;
  static constexpr size_t kPartsOfRoom = 16;
  static constexpr size_t kUnit = 256;  // Every connection has one of these, so it is kept small.

  static uint16_t period_of(Instant now) { return now.time_since_epoch() / kHalfLife; }
  static uint16_t units_beyond(size_t floor, size_t buffer) {
    return (buffer - std::min(buffer, floor) + kUnit - 1) / kUnit;
  }
  static size_t left_of(size_t whole, size_t sum, uint16_t own) {
    return whole - std::min(whole, sum - own * kUnit);
  }
  static void set(uint16_t& own, uint16_t units, size_t& sum) {
    sum = sum - std::exchange(own, units) * kUnit + units * kUnit;
  }

  uint16_t lent_ = 0;
  uint16_t claimed_ = 0;
  uint16_t recent_;  // What the server has read, fading while it keeps up.
  // Both wrap.
  uint16_t consumed_;
  uint16_t period_;
};

}  // namespace understudy::tcp
