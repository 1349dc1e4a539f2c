// Which backup takes on the work that would be noticed on the primary.
#pragma once

#include <optional>
#include <tuple>

#include "replica/group/twins.h"
#include "replica/policy/verdict.h"

namespace understudy::replica {

// A busy backup's own cut can put it this far behind, which is no reason to stop the primary.
inline constexpr Duration kLagAfterCut = 10s;

inline bool has_good_memory(const GroupView& group, Slot slot, const Condition& peer) {
  const auto& [origin] = peer.health.checkpoints.unchecked;
  return !group.is_in_doubt(slot) && !(origin && group.is_in_doubt(origin->slot));
}

// A peer that is a backup, and ready to be copied.
inline std::optional<Slot> ready_backup(const GroupView& group, Instant now) {
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool ready = can_be_source(peer) && !peer.health.cannot_cut &&
                       peer.load.lag < kLagAfterCut && has_good_memory(group, slot, peer);
    if (group.node.leader() && slot != group.node.leader() && ready) found = slot;
  });
  return found;
}

struct ImageMaker {
  std::optional<Slot> slot;
  bool is_in_sight = false;  // If it is not ready yet.
};

// For a leader: whose turn it is to make a memory image. One whose memory has differed sits out a
// checkpoint, and one that has ever diverged all of them.
inline ImageMaker image_maker(const GroupView& group, const CheckpointNews& own, Duration lag,
                              std::optional<Slot> failed, Instant now) {
  ImageMaker found;
  std::tuple<bool, bool, std::optional<Index>> best;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const Health& health = peer.health;
    const Comparison& last = own.compared.at(slot);
    if (!can_be_source(peer) || health.cannot_cut || health.last_divergence ||
        copies_a_backup(group, slot, peer) || (last.differed && last.ended_after > own.latest)) {
      return;
    }
    found.is_in_sight = true;
    const std::tuple rank(slot == failed, peer.load.lag >= lag + kReadyLag,
                          health.checkpoints.latest);
    if (peer.load.lag >= lag + kLagAfterCut || health.checkpoints.wish) return;
    if (!found.slot || rank < best) std::tie(found.slot, best) = std::pair(slot, rank);
  });
  return found;
}

}  // namespace understudy::replica
