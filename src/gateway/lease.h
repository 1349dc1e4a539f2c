// A gateway's right to pass packets. Each request has a serial, and a grant that names it runs from
// the moment of that request, however late it arrives.
#pragma once

#include <array>
#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::gateway {

class Lease {
 public:
  Lease() { revoke(); }

  // Returns the request's serial.
  uint64_t ask(Instant now);
  // Empty for a serial that is not one of the latest.
  std::optional<Instant> asked_at(uint64_t serial) const;
  void grant(Slot slot, uint64_t serial);
  void revoke();

  // It lasts while the grants of two replicas do.
  Instant end() const { return end_; }

 private:
  uint64_t serial_ = 0;
  std::array<Instant, 32> asked_{};
  std::array<Instant, kReplicas> granted_until_;
  Instant end_;
};

}  // namespace understudy::gateway
