// The clock of TCP timestamps, which must not go back when the leader changes (RFC 7323, 5).
//
// It starts at the last logged ceiling, and stands still whenever it reaches the committed one. So
// a new leader may send at once, and no length of idleness makes it leap.
#pragma once

#include <optional>

#include "tcp/event_queue.h"
#include "tcp/record.h"

namespace understudy::tcp {

class TimestampClock {
 public:
  TimestampClock(const Commons& commons, Instant now)
      : commons_(commons),
        start_(commons.timestamp_ceiling),
        requested_(start_),
        elapsed_(std::chrono::milliseconds(start_)),
        read_at_(now) {}

  // Each connection has its own origin, so that timestamps tell nothing about the group's age.
  uint32_t value(const Handshake& handshake) const {
    return static_cast<uint32_t>(milliseconds()) + handshake.local_isn;
  }

  // Moves the clock on, and asks for a higher ceiling well before it is needed.
  void advance(EventQueue& events, Instant now) {
    constexpr uint64_t kHeadroomMs = 10'000;
    if (now > read_at_) {
      elapsed_ = std::min<Duration>(elapsed_ + (now - read_at_),
                                    std::chrono::milliseconds(commons_.timestamp_ceiling));
      read_at_ = now;
    }
    if (milliseconds() + kHeadroomMs / 2 < requested_) return;
    requested_ = milliseconds() + kHeadroomMs;
    events.add({0, event::Ceiling{requested_}}, now + EventQueue::kLongestDelay);
  }

  // How long ago the clock showed `echo`, unless another leader may have sent that.
  std::optional<Duration> age_of(uint32_t echo, const Handshake& handshake) const {
    constexpr uint32_t kOldestMs = 120'000;
    const uint32_t age = value(handshake) - echo;
    if (age > kOldestMs || age >= milliseconds() - start_) return {};
    return std::chrono::milliseconds(age);
  }

 private:
  uint64_t milliseconds() const { return elapsed_ / 1ms; }

  const Commons& commons_;
  uint64_t start_;
  uint64_t requested_;
  Duration elapsed_;
  Instant read_at_;
};

}  // namespace understudy::tcp
