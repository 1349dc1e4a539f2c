// Which backup takes on the work that would be noticed on the primary.
#pragma once

#include <optional>

#include "replica/group/view.h"
#include "replica/policy/lag_meter.h"

namespace understudy::replica {

// Whether it could write a checkpoint and hand it out. A replica runs entries from memory, so its
// server's lag says nothing of its disk.
inline bool can_be_source(const Condition& peer) {
  return peer.health.sound && peer.load.disk_wait < kReadyLag;
}

// A peer that is a backup, and ready.
inline std::optional<Slot> ready_backup(const GroupView& group, Instant now) {
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool ready = can_be_source(peer) && peer.load.lag < kReadyLag;
    if (group.node.leader() && slot != group.node.leader() && ready) found = slot;
  });
  return found;
}

// For a leader whose own server has that lag: who is to make the next memory image. The backups
// take turns. One that has ever diverged may differ again in ways that no digest has yet shown.
inline std::optional<Slot> image_maker(const GroupView& group, Duration lag,
                                       std::optional<Slot> failed, Instant now) {
  std::optional<Slot> found;
  std::pair<bool, std::optional<Index>> best;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const Health& health = peer.health;
    const std::pair rank(slot == failed, health.checkpoints.latest);
    if (!can_be_source(peer) || peer.load.lag >= lag + kReadyLag || health.checkpoints.wish ||
        health.cannot_cut || health.last_divergence || (found && best <= rank)) {
      return;
    }
    found = slot;
    best = rank;
  });
  return found;
}

}  // namespace understudy::replica
