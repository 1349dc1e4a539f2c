#include "gateway/lease.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {

bool Lease::Majority::raise(Slot slot, Instant to) {
  each.at(slot) = std::max(each.at(slot), to);
  std::array sorted = each;
  std::ranges::sort(sorted);
  return std::exchange(by_two, sorted[1]) < sorted[1];
}

Duration Lease::term_for(Duration distance) const {
  return std::min(link::kShortestLease + 2 * std::max(distance, delay_), link::kLease);
}

uint64_t Lease::ask(Duration term, Instant now) {
  INVARIANT(term <= link::kLease);
  rests_until_ = std::min(rests_until_, now);
  asked_[++serial_ % asked_.size()] = {now, term};
  return serial_;
}

std::optional<Instant> Lease::asked_at(uint64_t serial) const {
  if (serial == 0 || serial > serial_ || serial_ - serial >= asked_.size()) return std::nullopt;
  return asked_[serial % asked_.size()].at;
}

void Lease::grant(Slot slot, uint64_t serial, Instant now) {
  if (!asked_at(serial)) return;
  const auto [asked, term] = asked_[serial % asked_.size()];
  granted_.raise(slot, asked + term);
  if (answered_.raise(slot, asked)) {
    delay_ = std::max(delay_ - delay_ / 4, std::min(now - asked, link::kLease));
  }
}

Instant Lease::contact_end() const {
  return std::max(answered_.by_two, rests_until_) + link::kLease;
}

}  // namespace understudy::gateway
