// Which replicas have lately been asked for a checkpoint.
//
// Writing one in a hurry leaves a busy source behind. If it then skipped its backlog, its joiner
// would become the source and fall behind in turn, and the group would never be whole.
#pragma once

#include <array>

#include "replica/policy/backup_choice.h"

namespace understudy::replica {

class RecentSources {
 public:
  void look(const Peers& peers, Instant now) {
    peers.for_each(now, [&](Slot, const Condition& peer) {
      const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
      if (wish && wish->from < kReplicas) until_.at(wish->from) = now + kLagAfterCut;
    });
  }

  bool has(Slot slot, Instant now) const { return now < until_.at(slot); }

 private:
  std::array<Instant, kReplicas> until_{};
};

}  // namespace understudy::replica
