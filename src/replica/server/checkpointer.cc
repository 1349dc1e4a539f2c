#include "replica/server/checkpointer.h"

#include "base/codec.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {

using Need = CheckpointSchedule::Need;

void Checkpointer::give_up() {
  if (is_fetching_) environment_.storage.stop_fetching_image();
  loan_.reset();
  cut_after_.reset();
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

void Checkpointer::leader_said(const CutAfter& turn) {
  if (!loan_) cut_after_ = turn.entry;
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
  const auto can_meet = [&](Index wish) { return wish > copy.checkpoint && wish <= delivered; };
  const Need need = schedule_.need(log_weight(group_.node, copy.checkpoint, delivered),
                                   group_.settings.log_size + storage.spare_log_room(), now);
  const Wishes wished = wishes(copy.checkpoint, now);
  const bool is_wished = can_meet(wished.at_least);
  const bool leads = group_.node.role() == log::Role::kLeader;
  // A fetch knows only the committed checkpoint's blocks, and could overwrite one that is kept.
  const bool may_borrow = leads && !storage.checkpoint_being_copied();
  const auto maker = may_borrow ? image_maker(group_, copy.lag, failed_maker_, now) : std::nullopt;
  const bool must_cut = need == Need::kOverdue || copy.execution.is_switching() ||
                        can_meet(wanted_) || (is_wished && (!maker || failed_maker_));

  if (loan_) follow_loan(must_cut || !leads, now);
  if (phase_ == Phase::kWritten && (!loan_ || loan_->image)) {
    const Index verified = copy.execution.digests().verified();
    INVARIANT(copy.execution.digests().verified() <= group_.node.commit().index);
    // Unless its checkpoint is kept, a peer that is copying would have to start another round.
    const bool disturbs = wished.for_present && !storage.checkpoint_being_copied();
    if (verified >= index() && (!disturbs || must_cut || is_wished)) commit();
  }

  const bool is_free = phase_ == Phase::kIdle && !is_fetching_;
  if (is_free && !loan_ && !must_cut && maker && (need == Need::kDue || is_wished) &&
      (is_wished || now >= loans_.next_attempt())) {
    give_turn(*maker, now);
  }
  const bool has_turn = cuts_after(delivered);
  if (cut_after_ <= delivered) cut_after_.reset();
  if (!is_free || delivered == copy.checkpoint) return;
  const bool may_cut =
      copy.execution.is_switching() || copy.deaths.may_cut(delivered, copy.lag < kReadyLag, now);
  if (loan_ ? has_turn : (has_turn || must_cut) && may_cut) cut(copy.execution, now);
}

void Checkpointer::give_turn(Slot maker, Instant now) {
  if (group_.peers.find(maker, now)->health.checkpoints.cutting) return;
  const Index entry = group_.node.last().index;
  environment_.links.send_to_peer(maker, log::Channel::kData, CutAfter{entry});
  loan_ = {maker, entry};
  cut_after_ = entry;
}

bool Checkpointer::loan_has_failed(Instant now) const {
  if (loan_->image) return loan_->image->empty();
  const Condition* maker = group_.peers.find(loan_->maker, now);
  if (maker == nullptr || !can_be_source(*maker)) return true;
  const CheckpointNews& news = maker->health.checkpoints;
  return !is_fetching_ && maker->load.executed > loan_->entry && news.cutting != loan_->entry &&
         news.latest != loan_->entry;
}

void Checkpointer::follow_loan(bool must_end, Instant now) {
  if (phase_ == Phase::kWriting || phase_ == Phase::kCommitting) return;
  if (loan_has_failed(now) || (must_end && !loan_->image)) {
    failed_maker_ = loan_->maker;
    loans_.failed(now);
    give_up();
  } else if (phase_ == Phase::kWritten && !is_fetching_ && !loan_->image &&
             group_.peers.find(loan_->maker, now)->health.checkpoints.latest == loan_->entry) {
    is_fetching_ = true;
    environment_.storage.fetch_image(loan_->maker, loan_->files_hash);
  }
}

void Checkpointer::cut(const Execution& execution, Instant now) {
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
  environment_.runtime.command(
      runtime::CommitCheckpoint{.keep = environment_.storage.checkpoint_being_copied(),
                                .image = loan_ ? *loan_->image : Bytes()});
}

}  // namespace understudy::replica
