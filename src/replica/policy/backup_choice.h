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

// A cut stops this copy of the server, and slows it until the checkpoint is written. Only a backup
// that is in step, beside another that is too, can afford that unnoticed. So they take turns:
// the one with the older checkpoint goes first.
inline bool may_pause(const GroupView& group, Index checkpoint, Duration lag, Instant now) {
  const std::optional<Slot> other = ready_backup(group, now);
  if (group.node.role() == log::Role::kLeader || !other || lag >= kInStep) return false;
  const Condition& peer = *group.peers.find(*other, now);
  return peer.load.lag < kInStep && std::pair(std::optional(checkpoint), group.settings.slot) <
                                        std::pair(peer.health.checkpoints.latest, *other);
}

}  // namespace understudy::replica
