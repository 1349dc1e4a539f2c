#include "replica/policy/log_bound.h"

#include "replica/policy/backup_choice.h"

namespace understudy::replica {

uint64_t log_room_left(const GroupView& group, const Storage& storage,
                       std::optional<Index> checkpoint) {
  const uint64_t limit = group.settings.log_size * 3 / 2 + storage.utmost_log_room();
  return limit -
         std::min(limit, log_weight(group.node, checkpoint.value_or(0), group.node.last().index));
}

// A peer that is far behind may itself be told to drop its state, in the belief that this has one.
std::optional<Index> LogBound::safe_on_both_peers(Instant now) const {
  Index safe = std::min(node_.commit().index, node_.durable());
  int holders = 0;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    // A leader in doubt may get no digest confirmed, and so no cut committed, without this copy.
    const bool can_cut =
        can_be_source(peer) && !peer.health.cannot_cut && !group_.is_in_doubt(slot);
    holders += can_cut && peer.epoch == node_.epoch() ? 1 : 0;
    safe = std::min(safe, peer.catch_up.kept);
  });
  if (holders < kReplicas - 1 || weight_after(safe) > group_.settings.log_size / 2) {
    return std::nullopt;
  }
  return safe;
}

// The one that a doubt could send this replica back to. Any may be agreed at the next sweep.
std::optional<Index> LogBound::peers_checkpoint(const Copy& copy, uint64_t room, uint64_t utmost,
                                                Instant now) const {
  if (group_.peers.doubts().server_varies()) return std::nullopt;
  const std::optional<Slot> leader = node_.leader();
  const Condition* primary = leader ? group_.peers.find(*leader, now) : nullptr;
  // A newer one may go with its disk before the primary has borrowed it.
  const Index agreed = primary && primary->health.checkpoints.is_agreed()
                           ? *primary->health.checkpoints.latest
                           : group_.peers.agreed_checkpoint();
  std::optional<Index> newest;
  // One that is away may never return, so its checkpoint is worth only the log's usual room.
  bool holder_is_here = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    newest = std::max(newest, peer.health.checkpoints.latest);
    holder_is_here |= group_.peers.agreed_checkpoint_of(slot) == agreed;
  });
  if (copy.may_go_back && agreed != 0 && weight_after(agreed) <= (holder_is_here ? utmost : room)) {
    return agreed;
  }
  return newest && weight_after(*newest) <= room ? newest : std::nullopt;
}

// What follows the checkpoint that is on its way stays for as long as the disk has room, so that
// one copy is enough. Otherwise that copy will not join the log, and the next moves the difference.
void LogBound::turn(const Copy& copy, Instant now) {
  const uint64_t size = group_.settings.log_size;
  const uint64_t room = size + storage_.spare_log_room();
  const uint64_t own = weight_after(copy.checkpoint.value_or(0));
  // A peer's copy of a checkpoint is of no use without the log that follows it.
  bool peer_rejoins = false;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    peer_rejoins |= peer.health.checkpoints.wish || peer.load.lag >= kReadyLag;
  });
  const uint64_t left = room - std::min(room, own);
  node_.set_retain_bytes(std::min(peer_rejoins ? room : size / 2, left));
  const uint64_t utmost = size + storage_.utmost_log_room();
  node_.keep_log_from(peers_checkpoint(copy, room, utmost, now));

  room_left_ = log_room_left(group_, storage_, copy.checkpoint);
  is_full_ = false;
  // A leader's window shuts instead.
  if (node_.role() == log::Role::kLeader) return;
  if (node_.has_state() && !copy.transferring) {
    // A cut is committed only once a later entry has confirmed it.
    is_full_ = room_left_ == 0 && weight_after(copy.next_cut.value_or(0)) >= size / 4;
    return;
  }
  const uint64_t weight = weight_after(0);
  if (weight <= std::min(room, utmost)) return;
  if (const std::optional<Index> safe = safe_on_both_peers(now)) {
    const Index awaited = copy.coming.value_or(copy.wish ? copy.wish->at_least : 0);
    const bool is_pinned = copy.coming >= node_.first_index();
    const Index needless = std::min(*safe, awaited);
    const bool fits = weight_after(needless) <= (is_pinned ? utmost : std::min(room, utmost));
    return node_.drop_through(fits ? needless : *safe);
  }
  is_full_ = weight > utmost;
}

}  // namespace understudy::replica
