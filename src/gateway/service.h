// How one group has lately served one gateway.
#pragma once

#include <algorithm>

#include "base/ip_address.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {

struct Service {
  // While all is well, the primary is heard twice in this long.
  static constexpr Duration kGap = 2 * link::kLeaseRenewal;

  // A primary was heard, under a lease, with no gap from `began` to `last`. At rest, that is the
  // time of the next report, which is yet to come.
  Instant began = Instant::min();
  Instant last = Instant::min();
  Instant confirmed = Instant::min();  // As in Refusal.
  Instant heard_majority = Instant::min();
  Instant slow = Instant::min();     // When clients last waited for this gateway itself.
  Instant carried = Instant::min();  // When its thread last had a client's packet.
  IpAddress client;                  // Of this group's last segment.
  Instant client_heard = Instant::min();

  bool has_begun() const { return last != Instant::min(); }
  bool goes_on(Instant now) const { return now <= last + kGap; }
  bool rests(Instant now) const { return last > now; }
  void note(Instant now) {
    if (!goes_on(now)) began = now;
    last = std::max(last, now);
  }
};

}  // namespace understudy::gateway
