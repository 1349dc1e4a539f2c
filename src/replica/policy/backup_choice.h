// Which backup takes on the work that would be noticed on the primary.
#pragma once

#include <optional>
#include <tuple>

#include "replica/group/view.h"
#include "replica/policy/verdict.h"

namespace understudy::replica {

// A busy backup's own cut can put it this far behind, which is no reason to stop the primary.
inline constexpr Duration kLagAfterCut = 10s;

inline bool has_good_memory(const GroupView& group, Slot slot, const Condition& peer) {
  return (group.peers.doubts().all() & peer.health.checkpoints.specimen(slot).hands()) == 0;
}

// The peers that are in doubt and must not lead, since their release would answer on its own word.
inline Slots would_forget_doubt(const GroupView& group) {
  Slots slots = 0;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (group.is_in_doubt(slot) && group.peers.predates_doubts(slot)) slots |= only(slot);
  }
  return slots;
}

inline bool is_ready_to_be_copied(const GroupView& group, Slot slot, const Condition& peer, bool is_asked = false) {
  return can_be_source(peer, is_asked) && !peer.health.cannot_cut && peer.load.lag < kLagAfterCut &&
         has_good_memory(group, slot, peer);
}

// A peer that is a backup, and ready to be copied.
inline std::optional<Slot> ready_backup(const GroupView& group, Instant now, std::optional<Slot> asked = {}) {
  std::optional<Slot> found;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool is_backup = group.node.leader() && slot != group.node.leader();
    if (is_backup && is_ready_to_be_copied(group, slot, peer, slot == asked)) found = slot;
  });
  return found;
}

// For a leader: the backups whose checkpoint the other may take in place of its own and the log. In
// a doubt, that other one's own replay is the specimen that the group lacks.
inline Slots sources_for_a_skip(const GroupView& group, Instant now) {
  Slots slots = 0;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (is_ready_to_be_copied(group, slot, peer)) slots |= only(slot);
  });
  return group.peers.doubts().all() == 0 ? slots : 0;
}

struct ImageMaker {
  std::optional<Slot> slot;
  bool is_in_sight = false;  // If it is not ready yet.
};

// For a leader: whose turn it is to make a memory image. One that is in doubt has no turn, and
// nor has one that has ever diverged.
inline ImageMaker image_maker(const GroupView& group, Duration lag, std::optional<Slot> failed,
                              Instant now) {
  ImageMaker found;
  std::tuple<bool, bool, std::optional<Index>> best;
  group.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const Health& health = peer.health;
    if (!can_be_source(peer) || health.cannot_cut || health.last_divergence ||
        !has_good_memory(group, slot, peer)) {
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
