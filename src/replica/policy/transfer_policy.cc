#include "replica/policy/transfer_policy.h"

#include <algorithm>

#include "replica/policy/backup_choice.h"
#include "replica/policy/checkpoint_schedule.h"

namespace understudy::replica {
namespace {

// A peer with a sound checkpoint offers it well within this.
constexpr Duration kStranded = 1s;
// A backlog of this age or more has this long to halve.
constexpr Duration kLongBacklog = 2s;
constexpr Duration kTimeToHalve = 5s;

}  // namespace

void TransferPolicy::review(const Copy& copy, Instant now) {
  if (!copy.is_restoring) {
    if (restoring_since_) restore_took_ = now - *std::exchange(restoring_since_, std::nullopt);
  } else if (!restoring_since_) {
    restoring_since_ = now;
  }
  if (copy.is_restoring || copy.lag < kLongBacklog + 2 * restore_took_) chase_.reset();
  // A backup whose last cuts were deadly may put the next one off for a minute.
  const Condition* asked = wish_ ? group_.peers.find(wish_->from, now) : nullptr;
  if (!asked || asked->health.checkpoints.cutting || wish_->from == group_.node.leader()) {
    unanswered_since_ = now;
  } else if (now > unanswered_since_ + kLagAfterCut) {
    failed_source_ = wish_->from;
  }
  wish_ = make_wish(copy, now);
  if (copy.checkpoint || group_.node.group() == 0) {
    stranded_since_.reset();
  } else if (!stranded_since_) {
    stranded_since_ = now;
  }
}

// Copying from the other backup spares the primary's clients.
Slot TransferPolicy::backup_or(Slot primary, Instant now) const {
  const std::optional<Slot> backup = ready_backup(group_, now);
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
    if (!can_be_source(peer) || !suits(slot, peer) || (wish && merit < best)) return;
    wish = {slot, at_least};
    best = merit;
  });
  return wish;
}

std::optional<CheckpointWish> TransferPolicy::make_wish(const Copy& copy, Instant now) {
  wants_fresh_ = false;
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
    wants_fresh_ = newer && newer->at_least > wish.at_least;
    return wants_fresh_ ? *newer : wish;
  }
  if (!copy.stuck && !copy.diverged_at) {
    if (copy.to_replay) return copy.to_replay;
    std::optional<CheckpointWish> wish = wish_to_skip_ahead(copy, now);
    if (!wish && copy.cannot_cut) wish = wish_to_get_past(*copy.cannot_cut, copy.last_kill, now);
    if (wish) wish->is_shortcut = wants_fresh_ = true;
    return wish;
  }
  if (now < rebuilds_.next_attempt()) return std::nullopt;
  if (copy.stuck) return wish_to_get_past(*copy.stuck, copy.last_kill, now);
  // A diverged copy keeps running until a better one is on offer: if none ever is, the operator may
  // have to settle for it. After an overrule, a checkpoint of that very entry differs everywhere.
  return best_source(std::max(*copy.diverged_at, copy.checkpoint.value_or(0) + 1), true, now,
                     [](Slot, const Condition&) { return true; });
}

// A busy server gains little on the log, so a new checkpoint from a peer is the quicker way to
// close a wide gap. Each copy leaves a gap of its own, so the next one comes only if that widens.
std::optional<CheckpointWish> TransferPolicy::wish_to_skip_ahead(const Copy& copy, Instant now) {
  const log::Node& node = group_.node;
  const std::optional<Slot> leader = node.leader();
  const Condition* primary = leader ? group_.peers.find(*leader, now) : nullptr;
  // Until the primary has released output, the group may yet need this copy of the server.
  if (!primary || primary->output.released.epoch != node.epoch()) return std::nullopt;
  const Slot from = backup_or(*leader, now);
  const Condition& source = *group_.peers.find(from, now);
  const LogPlace ahead = source.catch_up.run;
  const LogPlace own = copy.run;
  if (!can_be_source(source) || !has_good_memory(group_, from, source) ||
      source.epoch != node.epoch() || (copy.checkpoint && copy.lag < kReadyLag) ||
      source.load.executed <= own.index || ahead.bytes < own.bytes) {
    return std::nullopt;
  }
  const uint64_t gap = log_weight(ahead.index - own.index, ahead.bytes - own.bytes);
  if (!least_gap_ && copy.is_restoring) return std::nullopt;
  least_gap_ = std::min(gap, least_gap_.value_or(gap));
  // The log keeps what it can if another restore would leave a backlog as long as this one, or if
  // clients would wait for the cut.
  const bool is_futile =
      copy.is_restoring ? now > *restoring_since_ + kLongBacklog : copy.lag < 2 * restore_took_;
  const uint64_t room = (is_futile && !wish_) || from == leader ? copy.log_room : 0;
  const bool is_wide = gap >= *least_gap_ + (group_.settings.log_size + room) / 2;
  if (!is_wide && !gains_too_slowly(own.index, gap, now)) return std::nullopt;
  // A wish that moved on with the log would never be met.
  const bool stands = wish_ && wish_->at_least > own.index;
  return CheckpointWish{from, stands ? wish_->at_least : source.load.executed};
}

// Few entries can be much work. One copy is worth trying before the server has next caught up.
bool TransferPolicy::gains_too_slowly(Index executed, uint64_t gap, Instant now) {
  if (has_skipped_) return false;
  if (!chase_) chase_ = {now, executed, gap};
  if (now < chase_->began + kTimeToHalve) return false;
  if (executed > chase_->executed && gap > chase_->gap / 2) return true;
  chase_.reset();
  return false;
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
  if (source->health.checkpoints.latest < std::optional(wish_->at_least)) return std::nullopt;
  if (copy.diverged_at || copy.stuck) rebuilds_.failed(now);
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

void TransferPolicy::caught_up() {
  least_gap_ = 0;
  has_skipped_ = false;
}

void TransferPolicy::ended(bool succeeded, Instant now) {
  if (std::exchange(mending_, false)) {
    mendings_.failed(now);
    stranded_since_.reset();
  } else if (wish_) {
    failed_source_ = succeeded ? std::nullopt : std::optional(wish_->from);
  }
  has_skipped_ |= wish_ && wants_fresh_;
  wish_.reset();
  if (!succeeded) return transfers_.failed(now);
  least_gap_.reset();
  restoring_since_.reset();
}

}  // namespace understudy::replica
