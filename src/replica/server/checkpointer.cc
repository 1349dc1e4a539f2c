#include "replica/server/checkpointer.h"

#include "base/codec.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {

using Need = CheckpointSchedule::Need;
using Task = Appointment::Task;

// A new leader first serves what has piled up in the failover.
constexpr Duration kTakingOver = 1s;
// A replica waits for the sweep of its source, so that has next to no room in which to linger.
constexpr uint64_t kRoomOfAHurriedSweep = 100;
constexpr Duration kTimeBetweenChecks = 200ms;
// Once a copy has had to cut, the log may be filling faster than any sweep ends.
constexpr Duration kLeastWaitForCheck = 10s;

void Checkpointer::adopt(const CheckpointNote& checkpoint) {
  unchecked_.reset();
  has_waited_enough_ = false;
  if (checkpoint.origin && checkpoint.origin->slot == group_.settings.slot) return;
  unchecked_ = checkpoint.origin;
  const Position made_at = unchecked_ ? unchecked_->at : checkpoint.base.position;
  has_cut_since_copy_ = made_at != checkpoint.base.position;
  if (unchecked_ && compared().at(unchecked_->slot).differed) return;
  // An earlier one is what this replica was running when it was found to differ.
  if (made_at >= compared().at(group_.settings.slot).position()) {
    compared_ = after_copy(compared(), group_.settings.slot);
  }
}

void Checkpointer::runtime_restored(const CheckpointNote& checkpoint, Instant now) {
  schedule_ = {now, took_, group_.settings.slot};
  restored_at_ = now;
  if (replay_would_decide(checkpoint)) compared_ = after_replay(compared(), group_.settings.slot);
}

bool Checkpointer::replay_would_decide(const CheckpointNote& checkpoint) const {
  const std::optional<Dispute> dispute = dispute_in(compared());
  return dispute && dispute->judge == group_.settings.slot &&
         (!checkpoint.origin || has_passed(compared(), *checkpoint.origin));
}

bool Checkpointer::has_arbiter(Instant now) const {
  int running = 0;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) { running += peer.health.sound; });
  return running == kReplicas - 1 && !has_twins(now);
}

std::optional<Slot> Checkpointer::twin(Instant now) const {
  return twin_of(group_, unchecked_, now);
}

bool Checkpointer::awaits_check() const {
  if (!unchecked_) return false;
  const Slot third = kReplicas - group_.settings.slot - unchecked_->slot;
  if (group_.is_in_doubt(unchecked_->slot)) return true;
  return !has_waited_enough_ && group_.node.leader().value_or(third) == third &&
         !group_.is_in_doubt(third);
}

void Checkpointer::give_up() {
  if (is_fetching_) environment_.storage.stop_fetching_image();
  loan_.reset();
  next_.reset();
  sweep_.reset();
  check_.reset();
  phase_ = Phase::kIdle;
}

void Checkpointer::written(const runtime::CheckpointWritten& said, Instant now) {
  phase_ = Phase::kWritten;
  figures_.pause = std::max(figures_.pause, said.pause);
  if (loan_) {
    loan_->files_hash = said.files_hash;
  } else {
    figures_.bytes = said.bytes;
    took_ = now - cut_at_;
  }
}

CheckpointNote Checkpointer::committed(const runtime::CheckpointCommitted& said, Instant now) {
  phase_ = Phase::kIdle;
  ++figures_.count;
  if (std::exchange(loan_, std::nullopt)) {
    ++figures_.borrowed;
    figures_.bytes = said.bytes;
    took_ = now - cut_at_;
    loans_.forgive();
  }
  if (is_rewriting_) rewrite_is_wanted_ = false;
  failed_maker_.reset();
  schedule_ = {now, took_, group_.settings.slot};
  return note_;
}

void Checkpointer::leader_said(const Appointment& said) {
  if (loan_) return;
  check_.reset();
  next_ = said;
}

void Checkpointer::swept(const runtime::Swept& said) {
  if (!sweep_ || sweep_->began_after != said.began_after) return;
  sweep_->hash = said.hash;
  swept_until_ = said.ended_after;
}

void Checkpointer::image_fetched(Bytes image) {
  is_fetching_ = false;
  if (loan_) loan_->image = std::move(image);
}

Checkpointer::Wishes Checkpointer::wishes(Index checkpoint, Instant now) const {
  Wishes all;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    if (!wish || wish->from != group_.settings.slot) return;
    all.at_least = std::max(all.at_least, wish->at_least);
    all.for_present |= wish->at_least <= checkpoint;
  });
  return all;
}

void Checkpointer::turn(const Copy& copy, Instant now) {
  const Storage& storage = environment_.storage;
  const Index delivered = copy.execution.delivered();
  want(copy.execution.note().retired_at);
  has_waited_enough_ = has_cut_since_copy_ && now >= restored_at_ + kLeastWaitForCheck;
  starts_ = copy.execution.note().starts;
  if (check_) compare_sweeps(now);
  if (unchecked_) review_origin(now);
  const auto can_meet = [&](Index wish) { return wish > copy.checkpoint && wish <= delivered; };
  const Wishes wished = wishes(copy.checkpoint, now);
  const bool is_wished = can_meet(wished.at_least);
  const bool leads = group_.node.role() == log::Role::kLeader;
  if (!leads) settled_at_ = now + kTakingOver;
  // A fetch knows only the committed checkpoint's blocks, and could overwrite one that is kept.
  const auto [maker, has_maker_in_sight] =
      leads && storage.checkpoints_being_copied().empty()
          ? image_maker(group_, {.latest = copy.checkpoint, .compared = compared_}, copy.lag,
                        failed_maker_, now)
          : ImageMaker{};
  const bool can_wait = has_maker_in_sight || copy.lag >= kReadyLag;
  const uint64_t logged = log_weight(group_.node, copy.checkpoint, delivered);
  const uint64_t room = group_.settings.log_size + storage.spare_log_room();
  const Need need = schedule_.need(logged, room, now, can_wait);
  room_left_ = CheckpointSchedule::room_left(logged, room);
  environment_.runtime.hurry_checkpoints(is_wished || logged > room);
  const bool must_cut = need == Need::kOverdue || copy.execution.is_switching() ||
                        can_meet(wanted_) || (is_wished && (!maker || failed_maker_));

  if (loan_) {
    follow_loan(must_cut || !leads, now);
  } else if (check_ && (!leads || check_has_failed(now))) {
    give_up();
  }
  if (phase_ == Phase::kWritten && (!loan_ || loan_->is_complete())) {
    const Index verified = copy.execution.digests().verified();
    INVARIANT(copy.execution.digests().verified() <= group_.node.commit().index);
    // Unless its checkpoint is kept, a peer that is copying would have to start another round.
    const bool disturbs = wished.for_present && storage.checkpoints_being_copied().empty();
    if (verified >= index() && (!disturbs || must_cut || is_wished)) commit();
  }

  const bool is_free = phase_ == Phase::kIdle && !is_fetching_;
  if (is_free && !loan_ && !must_cut && maker && (need == Need::kDue || is_wished) &&
      (is_wished || now >= std::max(settled_at_, loans_.next_attempt()))) {
    give_turn(*maker, now);
  }
  if (leads && is_free && !loan_ && !check_ && !must_cut && now >= next_check_) {
    if (const std::optional<Slot> source = unchecked_source(now)) {
      begin_check(*source, kRoomOfAHurriedSweep, now);
    } else if (const std::optional<Slot> witness = third_witness(now)) {
      begin_check(*witness, room_left_, now);
    }
    if (check_) next_check_ = now + kTimeBetweenChecks;
  }
  const bool has_turn = acts_after(delivered) && next_->task == Task::kCut;
  if (acts_after(delivered) && next_->task == Task::kSweep && !cutting()) begin_sweep();
  if (next_ && next_->entry <= delivered) next_.reset();
  if (!is_free || delivered == copy.checkpoint) return;
  const bool may_cut =
      copy.execution.is_switching() || copy.deaths.may_cut(delivered, copy.lag < kReadyLag, now);
  if (loan_ ? has_turn : (has_turn || must_cut) && may_cut) cut(copy.execution, now);
}

void Checkpointer::give_turn(Slot maker, Instant now) {
  if (group_.peers.find(maker, now)->health.checkpoints.cutting) return;
  give_up();
  loan_ = {maker, appoint(maker, Task::kCut)};
}

Index Checkpointer::appoint(Slot maker, Task task, uint64_t log_room) {
  next_ = {group_.node.last().index, task, {log_room}};
  environment_.links.send_to_peer(maker, log::Channel::kData, *next_);
  return next_->entry;
}

// A leader of 0.5.0 checks no source.
void Checkpointer::review_origin(Instant now) {
  const std::optional<Slot> leader = group_.node.leader();
  if (!leader) return;
  const Condition* judge = group_.peers.find(*leader, now);
  const Condition* third =
      group_.peers.find(kReplicas - group_.settings.slot - unchecked_->slot, now);
  const auto thirds = third ? third->health.checkpoints.unchecked.value : std::nullopt;
  const bool is_all_there_is = thirds && thirds->slot == unchecked_->slot;
  if (has_passed(compared(), *unchecked_) || is_all_there_is ||
      (judge && judge->host.installed.version < 6)) {
    unchecked_.reset();
  }
}

bool Checkpointer::has_twins(Instant now) const {
  return unchecked_ || unchecked_peer(group_, now);
}

// The sweep need not wait for the end of the copy.
std::optional<Slot> Checkpointer::unchecked_source(Instant now) const {
  std::optional<Slot> found;
  const Comparisons all = compared();
  if (all.at(group_.settings.slot).differed) return found;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const Slot other = kReplicas - group_.settings.slot - slot;
    const Condition* source = group_.peers.find(other, now);
    if (!source || !can_be_source(*source) || source->health.checkpoints.cutting) return;
    const auto& [unchecked] = peer.health.checkpoints.unchecked;
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    const std::optional<Index> offered = source->health.checkpoints.latest;
    const Comparison& last = all.at(other);
    const bool has_copied = unchecked && unchecked->slot == other && !has_passed(all, *unchecked);
    const bool copies = wish && wish->from == other && offered >= wish->at_least &&
                        offered > std::max(last.ended_after, kFoundingEntry);
    if (!last.differed && (has_copied || copies)) found = other;
  });
  return found;
}

// For a dispute, or for the memory that this replica has in common with its twin.
std::optional<Slot> Checkpointer::third_witness(Instant now) const {
  const Slot own = group_.settings.slot;
  std::optional<Slot> known = twin(now);
  if (const std::optional<Dispute> dispute = dispute_in(compared())) {
    // With no third, only a new start of the server is likely to end it.
    if (has_twins(now) && compared_in_start_ == starts_) return std::nullopt;
    if (!known) known = unchecked_peer(group_, now);
    if (!known) known = dispute->judge == own ? dispute->doubted : dispute->judge;
  }
  if (!known || known == own) return std::nullopt;
  const Slot slot = kReplicas - own - *known;
  const Condition* peer = group_.peers.find(slot, now);
  if (!peer || !can_be_source(*peer) || peer->load.lag >= kReadyLag) return std::nullopt;
  const CheckpointNews& news = peer->health.checkpoints;
  return news.cutting || news.wish ? std::nullopt : std::optional(slot);
}

void Checkpointer::begin_check(Slot backup, uint64_t log_room, Instant now) {
  check_ = {backup, appoint(backup, Task::kSweep, log_room), backup == twin(now), starts_};
}

std::optional<SweepNews> Checkpointer::backups_sweep(Instant now) const {
  const Condition* backup = group_.peers.find(check_->backup, now);
  if (!backup || (loan_ && backup->health.checkpoints.latest != loan_->entry)) return std::nullopt;
  const std::optional<SweepNews>& sweep = backup->health.checkpoints.sweep;
  return sweep && sweep->began_after == check_->after ? sweep : std::nullopt;
}

bool Checkpointer::check_has_failed(Instant now) const {
  const Condition* backup = group_.peers.find(check_->backup, now);
  return !backup || !can_be_source(*backup) ||
         (backup->load.executed > check_->after && !backups_sweep(now));
}

// A wrong byte of the image that the sweep no longer found is overwritten in every replay too,
// provided that the entries until then stay in the log.
void Checkpointer::compare_sweeps(Instant now) {
  const std::optional<SweepNews> theirs = backups_sweep(now);
  if (!theirs || !theirs->hash || !sweep_ || !sweep_->hash) return;
  if (sweep_->began_after != check_->after || swept_until_ > group_.node.commit().index) return;
  const auto [backup, after, of_twin, starts] = *std::exchange(check_, std::nullopt);
  compared_in_start_ = starts;
  const bool agree = theirs == sweep_;
  const bool is_news = of_twin ? !agree : agree || !dispute_in(compared()) || !has_twins(now);
  if (is_news && agree) unchecked_.reset();
  if (is_news && group_.node.role() == log::Role::kLeader) {
    compared_ = after_sweep(compared(), backup, {swept_until_, !agree, {group_.node.epoch()}});
  }
  if (loan_) loan_->is_checked = agree;
  if (agree) return;
  environment_.host.report(
      Severity::kWarning,
      fmt::format("not using a memory image from {}: the server's memory there differs from "
                  "this replica's. If that recurs, test both machines' memory",
                  group_.settings.names.at(backup)));
  ++figures_.refused;
  if (loan_) fail_loan(now);
}

void Checkpointer::fail_loan(Instant now) {
  failed_maker_ = loan_->maker;
  loans_.failed(now);
  give_up();
}

bool Checkpointer::loan_has_failed(Instant now) const {
  if (loan_->image && (loan_->image->empty() || loan_->is_checked)) return loan_->image->empty();
  const Condition* maker = group_.peers.find(loan_->maker, now);
  if (maker == nullptr || !can_be_source(*maker)) return true;
  if (!is_fetching_ && maker->load.lag >= kLagAfterCut) return true;
  const CheckpointNews& news = maker->health.checkpoints;
  if (loan_->is_swept) return check_ && check_has_failed(now);
  return maker->load.executed > loan_->entry && news.cutting != loan_->entry &&
         news.latest != loan_->entry;
}

void Checkpointer::follow_loan(bool must_end, Instant now) {
  if (phase_ == Phase::kWriting || phase_ == Phase::kCommitting) return;
  if (loan_has_failed(now) || (must_end && !loan_->is_complete())) {
    fail_loan(now);
  } else if (phase_ == Phase::kWritten && !loan_->is_swept &&
             group_.peers.find(loan_->maker, now)->health.checkpoints.latest == loan_->entry) {
    is_fetching_ = true;
    environment_.storage.fetch_image(loan_->maker, loan_->files_hash);
    loan_->is_swept = true;
    begin_check(loan_->maker, room_left_, now);
  }
}

void Checkpointer::begin_sweep() {
  sweep_ = SweepNews{next_->entry};
  environment_.runtime.command(runtime::BeginSweep{next_->log_room});
}

void Checkpointer::cut(const Execution& execution, Instant now) {
  sweep_.reset();
  if (std::exchange(check_, std::nullopt)) next_.reset();
  note_ = execution.note();
  note_.base = group_.node.base_at(execution.delivered());
  note_.epochs = group_.node.epochs_through(execution.delivered());
  note_.origin = unchecked_.value_or(MemoryOrigin{group_.settings.slot, note_.base.position});
  if (loan_ && loan_->maker != twin(now)) note_.origin.reset();
  has_cut_since_copy_ = true;
  is_rewriting_ = rewrite_is_wanted_ && !loan_;
  environment_.runtime.command(
      runtime::CutCheckpoint{encode(note_), is_rewriting_, loan_.has_value()});
  phase_ = Phase::kWriting;
  cut_at_ = now;
}

void Checkpointer::commit() {
  phase_ = Phase::kCommitting;
  runtime::CommitCheckpoint command{.image = loan_ ? *loan_->image : Bytes()};
  if (const auto copied = environment_.storage.checkpoints_being_copied(); !copied.empty()) {
    command.keep = copied.front();
    command.keep_too.value.assign(copied.begin() + 1, copied.end());
  }
  environment_.runtime.command(command);
}

}  // namespace understudy::replica
