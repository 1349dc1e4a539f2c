#include "replica/server/checkpointer.h"

#include "base/codec.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {

using Need = CheckpointSchedule::Need;
using Task = Appointment::Task;

// A new leader first serves what has piled up in the failover.
constexpr Duration kTakingOver = 1s;

void Checkpointer::give_up() {
  if (is_fetching_) environment_.storage.stop_fetching_image();
  loan_.reset();
  next_.reset();
  sweep_.reset();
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
  if (!loan_) next_ = said;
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
  if (loan_ && !loan_->is_checked) compare_sweeps(now);
  const auto can_meet = [&](Index wish) { return wish > copy.checkpoint && wish <= delivered; };
  const Wishes wished = wishes(copy.checkpoint, now);
  const bool is_wished = can_meet(wished.at_least);
  environment_.runtime.hurry_checkpoints(is_wished);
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
  const bool must_cut = need == Need::kOverdue || copy.execution.is_switching() ||
                        can_meet(wanted_) || (is_wished && (!maker || failed_maker_));

  if (loan_) follow_loan(must_cut || !leads, now);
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
  loan_ = {maker, appoint(maker, Task::kCut)};
}

Index Checkpointer::appoint(Slot maker, Task task) {
  next_ = {group_.node.last().index, task, {room_left_}};
  environment_.links.send_to_peer(maker, log::Channel::kData, *next_);
  return next_->entry;
}

std::optional<SweepNews> Checkpointer::makers_sweep(Instant now) const {
  const Condition* maker = group_.peers.find(loan_->maker, now);
  if (maker == nullptr || maker->health.checkpoints.latest != loan_->entry) return std::nullopt;
  const std::optional<SweepNews>& sweep = maker->health.checkpoints.sweep;
  return sweep && sweep->began_after == loan_->sweep_after ? sweep : std::nullopt;
}

// A wrong byte of the image that the sweep no longer found is overwritten in every replay too,
// provided that the entries until then stay in the log.
void Checkpointer::compare_sweeps(Instant now) {
  const std::optional<SweepNews> makers = makers_sweep(now);
  if (!makers || !makers->hash || !sweep_ || !sweep_->hash) return;
  if (swept_until_ > group_.node.commit().index) return;
  loan_->is_checked = makers == sweep_;
  compared_.at(loan_->maker) = {swept_until_, !loan_->is_checked};
  if (loan_->is_checked) return;
  environment_.host.report(
      Severity::kWarning,
      fmt::format("not borrowing a memory image from {}: the server's memory there differs from "
                  "this replica's. If that recurs, test both machines' memory",
                  group_.settings.names.at(loan_->maker)));
  ++figures_.refused;
  fail_loan(now);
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
  if (loan_->sweep_after) {
    return !loan_->is_checked && maker->load.executed > *loan_->sweep_after && !makers_sweep(now);
  }
  return maker->load.executed > loan_->entry && news.cutting != loan_->entry &&
         news.latest != loan_->entry;
}

void Checkpointer::follow_loan(bool must_end, Instant now) {
  if (phase_ == Phase::kWriting || phase_ == Phase::kCommitting) return;
  if (loan_has_failed(now) || (must_end && !loan_->is_complete())) {
    fail_loan(now);
  } else if (phase_ == Phase::kWritten && !loan_->sweep_after &&
             group_.peers.find(loan_->maker, now)->health.checkpoints.latest == loan_->entry) {
    is_fetching_ = true;
    environment_.storage.fetch_image(loan_->maker, loan_->files_hash);
    loan_->sweep_after = appoint(loan_->maker, Task::kSweep);
  }
}

void Checkpointer::begin_sweep() {
  sweep_ = SweepNews{next_->entry};
  environment_.runtime.command(runtime::BeginSweep{next_->log_room});
}

void Checkpointer::cut(const Execution& execution, Instant now) {
  sweep_.reset();
  note_ = execution.note();
  note_.base = group_.node.base_at(execution.delivered());
  note_.epochs = group_.node.epochs_through(execution.delivered());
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
