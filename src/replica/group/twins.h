// Twins are a replica and its unchecked copy. Wrong memory would be in both, so they have one vote.
#pragma once

#include <optional>

#include "replica/group/view.h"

namespace understudy::replica {

// Whether that backup's memory is an unchecked copy of the other backup's.
inline bool copies_a_backup(const GroupView& group, Slot slot, const Condition& peer) {
  const auto& [origin] = peer.health.checkpoints.unchecked;
  return origin && slot != group.node.leader() && origin->slot != group.node.leader();
}

inline std::optional<Slot> unchecked_peer(const GroupView& group, Instant now) {
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (peer.health.checkpoints.unchecked.value) found = slot;
  });
  return found;
}

// This replica's. `own` is set if it is the copy.
inline std::optional<Slot> twin_of(const GroupView& group, const std::optional<MemoryOrigin>& own,
                                   Instant now) {
  if (own) return own->slot;
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const auto& [origin] = peer.health.checkpoints.unchecked;
    if (origin && origin->slot == group.settings.slot) found = slot;
  });
  return found;
}

}  // namespace understudy::replica
