#include "gateway/lease.h"

#include <algorithm>

#include "base/error.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {

uint64_t Lease::ask(Instant now) {
  asked_[++serial_ % asked_.size()] = now;
  return serial_;
}

std::optional<Instant> Lease::asked_at(uint64_t serial) const {
  if (serial == 0 || serial > serial_ || serial_ - serial >= asked_.size()) return std::nullopt;
  return asked_[serial % asked_.size()];
}

void Lease::grant(Slot slot, uint64_t serial) {
  const std::optional<Instant> asked = asked_at(serial);
  if (!asked) return;
  granted_until_.at(slot) = std::max(granted_until_.at(slot), *asked + link::kLease);
  std::array ends = granted_until_;
  std::sort(ends.begin(), ends.end());
  INVARIANT(ends[1] >= end_);
  end_ = ends[1];
}

void Lease::revoke() {
  end_ = Instant::min();
  granted_until_.fill(end_);
}

}  // namespace understudy::gateway
