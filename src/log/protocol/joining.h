// Which group an empty replica joins.
//
// A peer may have come back with a disk from before a restore. An empty replica that joined it
// would make a majority for that group, and the gateways would follow.
#pragma once

#include <array>
#include <optional>

#include "log/protocol/message.h"

namespace understudy::log {

class Joining {
 public:
  // Whether to join the group that the message names. `of_gateways` has what each of those names.
  bool should_join(Slot from, const Message& message, const std::vector<GroupId>& of_gateways,
                   Instant now);
  void lost(Slot peer) { of_peers_.at(peer) = 0; }
  // Whether it has heard of a group, and has not joined it for want of agreement.
  bool is_in_doubt() const { return of_peers_ != decltype(of_peers_){}; }

 private:
  std::array<GroupId, kReplicas> of_peers_{};
  Instant heard_since_;
};

}  // namespace understudy::log
