// A gateway's right to pass packets. Each request has a serial and a term, and a grant that names
// it runs from the moment of that request, however late it arrives.
#pragma once

#include <array>
#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::gateway {

class Lease {
 public:
  // Long enough to be renewed in time by replicas that are up to `distance` away, there and back.
  Duration term_for(Duration distance) const;
  // Returns the request's serial.
  uint64_t ask(Duration term, Instant now);
  // Empty for a serial that is not one of the latest.
  std::optional<Instant> asked_at(uint64_t serial) const;
  void grant(Slot slot, uint64_t serial, Instant now);
  // Counts the latest request's answers as fresh until then, or until the next request.
  void rest_until(Instant time) { rests_until_ = time; }
  void revoke() {
    granted_ = answered_ = {};
    rests_until_ = Instant::min();
  }
  uint64_t latest() const { return serial_; }

  // It lasts while the grants of two replicas do.
  Instant end() const { return granted_.by_two; }
  // Until then two replicas have answered lately, so a lease can be had for the asking.
  Instant contact_end() const;

 private:
  struct Request {
    Instant at;
    Duration term;
  };

  struct Majority {
    std::array<Instant, kReplicas> each{Instant::min(), Instant::min(), Instant::min()};
    Instant by_two = Instant::min();

    // Returns whether `by_two` rose.
    bool raise(Slot slot, Instant to);
  };

  uint64_t serial_ = 0;
  std::array<Request, 128> asked_{};
  Majority granted_;
  Majority answered_;
  Instant rests_until_ = Instant::min();
  Duration delay_{};  // The longest that two answers have lately taken.
};

}  // namespace understudy::gateway
