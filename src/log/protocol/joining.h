// Which group, and which of its histories, an empty replica joins.
//
// A peer may have come back with a disk from before a restore, or one that `trust` left out. An
// empty replica that joined it would make a majority for it, and the gateways would follow.
#pragma once

#include <algorithm>
#include <array>

#include "log/protocol/message.h"

namespace understudy::log {

// What a node says that it belongs to.
struct Allegiance {
  GroupId group = 0;  // Zero: nothing.
  Lineage lineage;

  bool operator==(const Allegiance&) const = default;
};

class Joining {
 public:
  // Whether to join what that peer names, in that epoch.
  bool should_join(Slot from, const Allegiance& named, Epoch epoch,
                   const std::vector<Allegiance>& of_gateways, Instant now);
  void lost(Slot peer) { of_peers_.at(peer) = {}; }
  // Whether it has heard of a group, and has not joined it for want of agreement.
  bool is_in_doubt() const { return std::ranges::any_of(of_peers_, &Allegiance::group); }

 private:
  std::array<Allegiance, kReplicas> of_peers_;
  Instant heard_since_;
};

}  // namespace understudy::log
