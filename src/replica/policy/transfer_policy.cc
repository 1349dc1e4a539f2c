#include "replica/policy/transfer_policy.h"

#include <algorithm>

#include "replica/policy/backup_choice.h"
#include "replica/policy/checkpoint_schedule.h"

namespace understudy::replica {
namespace {

// A peer with a sound checkpoint offers it well within this.
constexpr Duration kStranded = 1s;

}  // namespace

void TransferPolicy::review(const Copy& copy, Instant now) {
  rejoin_.look({!copy.is_restoring, wish_.has_value(), copy.run, copy.lag}, lead(now), now);
  // A backup whose last cuts were deadly may put the next one off for a minute.
  const Condition* peer = wish_ ? group_.peers.find(wish_->from, now) : nullptr;
  if (!peer || peer->health.checkpoints.cutting || wish_->from == group_.node.leader()) {
    unanswered_since_ = now;
  } else if (now > unanswered_since_ + kLagAfterCut) {
    failed_source_ = wish_->from;
  }
  wish_ = make_wish(copy, now);
  coming_.reset();
  if (const Condition* source = wish_ ? group_.peers.find(wish_->from, now) : nullptr) {
    const CheckpointNews& news = source->health.checkpoints;
    if (news.cutting >= wish_->at_least) coming_ = news.cutting;
    if (news.latest >= wish_->at_least) coming_ = news.latest;
    is_cut_for_it_ |= news.latest < wish_->at_least;
  }
  is_cut_for_it_ &= wish_.has_value();
  if (copy.checkpoint || group_.node.group() == 0) {
    stranded_since_.reset();
  } else if (!stranded_since_) {
    stranded_since_ = now;
  }
}

// In a doubt, that commit may need this replica's word, and another checkpoint may be the better.
bool TransferPolicy::is_being_written(Instant now) const {
  const Condition* source = group_.peers.find(wish_->from, now);
  return source && source->health.checkpoints.cutting >= wish_->at_least &&
         is_ready_to_be_copied(group_, wish_->from, *source, true) &&
         group_.peers.doubts().all() == 0;
}

bool TransferPolicy::may_go_on(std::optional<Duration> left, Instant now) {
  if (mending_) return true;
  rejoin_.look_while_copying(left, lead(now), now);
  const Condition* source = group_.peers.find(wish_->from, now);
  const std::optional<Index> latest = source ? source->health.checkpoints.latest : std::nullopt;
  if (latest >= wish_->at_least) is_early_ = false;
  if (is_early_) return is_being_written(now);
  // It may have come back on an old disk.
  return !latest || latest >= wish_->at_least;
}

std::optional<Rejoin::Lead> TransferPolicy::lead(Instant now) const {
  const std::optional<Slot> leader = group_.node.leader();
  const Condition* primary = leader ? group_.peers.find(*leader, now) : nullptr;
  if (!primary || !primary->health.sound) return std::nullopt;
  return Rejoin::Lead{primary->catch_up.run, primary->load.worked.value,
                      primary->host.room.server.value.bytes};
}

bool TransferPolicy::is_asked_for_one(Instant now) const {
  bool is_asked = false;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    is_asked |= wish && wish->from == group_.settings.slot;
  });
  return is_asked;
}

// Copying from the other backup spares the primary's clients.
Slot TransferPolicy::backup_or(Slot primary, Instant now) const {
  const std::optional<Slot> backup = ready_backup(group_, now, asked());
  return backup && backup != failed_source_ ? *backup : primary;
}

std::optional<CheckpointWish> TransferPolicy::best_source(Index at_least, bool prefers_leader,
                                                          Instant now, const auto& suits) const {
  std::optional<CheckpointWish> wish;
  std::tuple<bool, bool, bool, bool> best;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const std::tuple merit(has_good_memory(group_, slot, peer), slot != failed_source_,
                           !peer.health.cannot_cut,
                           (slot == group_.node.leader()) == prefers_leader);
    if (!can_be_source(peer, slot == asked()) || !suits(slot, peer) || (wish && merit < best))
      return;
    wish = {slot, at_least};
    best = merit;
  });
  return wish;
}

std::optional<CheckpointWish> TransferPolicy::make_wish(const Copy& copy, Instant now) {
  if (const auto need = group_.node.needs_checkpoint()) {
    CheckpointWish wish{backup_or(need->from, now), need->at_least};
    group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
      const CheckpointNews& news = peer.health.checkpoints;
      if (group_.is_in_doubt(wish.from) && slot != failed_source_ && can_be_source(peer) &&
          news.is_agreed() && news.latest >= wish.at_least) {
        wish.from = slot;
      }
    });
    // The start of the log may move on faster than the source can write a checkpoint.
    if (wish_ && !group_.node.has_state()) wish.at_least = std::min(wish.at_least, wish_->at_least);
    const std::optional<CheckpointWish> newer = wish_to_skip_ahead(copy, now);
    return newer && newer->at_least > wish.at_least ? *newer : wish;
  }
  if (!copy.stuck && !copy.diverged_at) {
    if (copy.to_replay) return copy.to_replay;
    std::optional<CheckpointWish> wish = wish_to_skip_ahead(copy, now);
    if (!wish && copy.cannot_cut) wish = wish_to_get_past(*copy.cannot_cut, copy.last_kill, now);
    if (wish) wish->is_shortcut = true;
    return wish;
  }
  if (now < rebuilds_.next_attempt()) return std::nullopt;
  if (copy.stuck) return wish_to_get_past(*copy.stuck, copy.last_kill, now);
  // A diverged copy keeps running until a better one is on offer: if none ever is, the operator may
  // have to settle for it. After an overrule, a checkpoint of that very entry differs everywhere.
  return best_source(std::max(*copy.diverged_at, copy.checkpoint.value_or(0) + 1), true, now,
                     [](Slot, const Condition&) { return true; });
}

// A busy server gains little on the log, so a new checkpoint from a peer may be the quicker way.
std::optional<CheckpointWish> TransferPolicy::wish_to_skip_ahead(const Copy& copy, Instant now) {
  const log::Node& node = group_.node;
  const std::optional<Slot> leader = node.leader();
  const Condition* primary = leader ? group_.peers.find(*leader, now) : nullptr;
  // Until the primary has released output, the group may yet need this copy of the server.
  if (!primary || primary->output.released.epoch != node.epoch()) return std::nullopt;
  // A copy would end any cut that the other backup waits for, and leave the group no successor.
  if (is_asked_for_one(now)) return std::nullopt;
  const Slot from = backup_or(*leader, now);
  const Condition& source = *group_.peers.find(from, now);
  const LogPlace ahead = source.catch_up.run;
  const LogPlace own = copy.run;
  if (!can_be_source(source, from == asked()) || !has_good_memory(group_, from, source) ||
      source.epoch != node.epoch() || (copy.checkpoint && copy.lag < kReadyLag) ||
      source.load.executed <= own.index || ahead.bytes < own.bytes) {
    return std::nullopt;
  }
  const uint64_t gap = log_weight(ahead.index - own.index, ahead.bytes - own.bytes);
  if (!rejoin_.should_take({gap, from == leader, group_.settings.log_size, copy.log_room}, now)) {
    return std::nullopt;
  }
  // A wish that moved on with the log would never be met.
  const bool stands = wish_ && wish_->at_least > own.index;
  return CheckpointWish{from, stands ? wish_->at_least : source.load.executed};
}

// What this machine cannot run, restore or write, another may have got past.
std::optional<CheckpointWish> TransferPolicy::wish_to_get_past(const Death& death, Index last_kill,
                                                               Instant now) const {
  const bool in_cut = death.cuts > 0;
  // Only a later checkpoint ends a run of deadly cuts.
  const Index at_least = std::max({death.at.entry, death.since + (in_cut ? 1 : 0), last_kill});
  // The other backup's cuts may be deadly too, and tried only once a minute.
  return best_source(at_least, in_cut, now, [&](Slot, const Condition& peer) {
    return !peer.health.stuck && peer.load.executed >= at_least;
  });
}

// The peers' checkpoints may be damaged too, in other places.
bool TransferPolicy::should_mend(bool may_mend, Instant now) {
  if (!stranded_since_ || now < *stranded_since_ + kStranded) return false;
  if (now < mendings_.next_attempt() || !may_mend) return false;
  stranded_since_ = now;
  return true;
}

std::optional<CheckpointWish> TransferPolicy::should_fetch(const Copy& copy, Instant now) {
  if (!wish_ || now < transfers_.next_attempt()) return std::nullopt;
  const Condition* source = group_.peers.find(wish_->from, now);
  if (source == nullptr || source->epoch != group_.node.epoch()) return std::nullopt;
  // Its condition may come before its control link, without which a copy is given up at once.
  if (!group_.node.peer(wish_->from).connected) return std::nullopt;
  if (!coming_) return std::nullopt;
  // A server that the group may yet need runs on until the checkpoint is certain.
  const bool is_dispensable = !group_.node.has_state() || (wish_->is_shortcut && !copy.cannot_cut);
  is_early_ = source->health.checkpoints.latest != coming_;
  if (is_early_ && !(is_dispensable && is_being_written(now))) return std::nullopt;
  if (copy.diverged_at || copy.stuck) rebuilds_.failed(now);
  // It may lie outside this replica's log, but is only for the estimate.
  const log::Node& node = group_.node;
  const Index index = std::clamp(*coming_, node.first_index(), node.last().index);
  rejoin_.copy_began({index, node.base_at(index).bytes});
  return wish_;
}

bool TransferPolicy::may_give_up_checkpoint(Instant now) const {
  int copies = 0;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    const CheckpointNews& news = peer.health.checkpoints;
    copies += can_be_source(peer) && peer.epoch == group_.node.epoch() && news.latest && !news.wish;
  });
  return copies == kReplicas - 1;
}

void TransferPolicy::ended(bool succeeded, Instant now) {
  if (std::exchange(mending_, false)) {
    mendings_.failed(now);
    stranded_since_.reset();
  } else if (wish_) {
    failed_source_ = succeeded ? std::nullopt : std::optional(wish_->from);
  }
  rejoin_.copy_ended(succeeded, std::exchange(is_cut_for_it_, false));
  wish_.reset();
  coming_.reset();
  if (!succeeded) transfers_.failed(now);
}

}  // namespace understudy::replica
