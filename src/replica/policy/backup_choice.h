// Which backup takes on the work that would be noticed on the primary.
#pragma once

#include <optional>
#include <tuple>

#include "replica/policy/verdict.h"

namespace understudy::replica {

// A busy backup's own cut can put it this far behind, which is no reason to stop the primary.
inline constexpr Duration kLagAfterCut = 10s;

// A peer that is a backup, and ready to be copied.
inline std::optional<Slot> ready_backup(const GroupView& group, Instant now) {
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool ready =
        can_be_source(peer) && !peer.health.cannot_cut && peer.load.lag < kLagAfterCut;
    if (group.node.leader() && slot != group.node.leader() && ready) found = slot;
  });
  return found;
}

// For a leader whose own server has that lag: who is to make the next memory image. The backups
// take turns. One that has ever diverged may differ again in ways that no digest has yet shown.
inline std::optional<Slot> image_maker(const GroupView& group, Duration lag,
                                       std::optional<Slot> failed, Instant now) {
  std::optional<Slot> found;
  std::tuple<bool, bool, std::optional<Index>> best;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const Health& health = peer.health;
    const std::tuple rank(slot == failed, peer.load.lag >= lag + kReadyLag,
                          health.checkpoints.latest);
    if (!can_be_source(peer) || peer.load.lag >= lag + kLagAfterCut || health.checkpoints.wish ||
        health.cannot_cut || health.last_divergence || (found && best <= rank)) {
      return;
    }
    found = slot;
    best = rank;
  });
  return found;
}

}  // namespace understudy::replica
