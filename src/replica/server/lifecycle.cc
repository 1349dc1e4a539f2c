#include "replica/server/lifecycle.h"

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"

namespace understudy::replica {
namespace {

constexpr size_t kMostNotices = 32;
// Replaying a backlog must leave time for beats.
constexpr uint64_t kDeliveryPerTurn = 2 * kMiB;
// A peer with a sound checkpoint offers it well within this.
constexpr Duration kStranded = 1s;
// The primary does not slow down for a backup that lags by less.
constexpr Duration kInStep = 25ms;

}  // namespace

ServerLifecycle::ServerLifecycle(const Settings& settings, const Environment& environment,
                                 log::Node& node, const Peers& peers,
                                 std::optional<CheckpointNote> checkpoint,
                                 std::function<void()> stopping)
    : settings_(settings),
      environment_(environment),
      node_(node),
      peers_(peers),
      stopping_(std::move(stopping)) {
  if (checkpoint) set_checkpoint(*checkpoint);
}

void ServerLifecycle::set_checkpoint(const CheckpointNote& checkpoint) {
  checkpoint_ = checkpoint;
  survey_.start_from(checkpoint);
}

Health ServerLifecycle::health() const {
  return {.sound = sound(),
          .checkpoint = checkpoint(),
          .wish = wish_,
          .stuck = deaths_.stuck(),
          .last_death = deaths_.last(),
          .cannot_cut = deaths_.cannot_cut()};
}

std::optional<Index> ServerLifecycle::checkpoint() const {
  if (!checkpoint_ || transferring()) return std::nullopt;
  return checkpoint_->base.position.index;
}

std::optional<Index> ServerLifecycle::diverged_at() const {
  if (!execution_) return std::nullopt;
  return outvoted_at_ ? outvoted_at_ : execution_->digests().diverged_at();
}

void ServerLifecycle::overrule() {
  outvoted_at_.reset();
  divergence_noticed_ = false;
  execution_->digests().overrule();
}

void ServerLifecycle::forget_dropped_entries() {
  const log::Base& read = survey_.end();
  const bool stands = !node_.has_state() || (read.position.index <= node_.last().index &&
                                             node_.base_at(read.position.index) == read);
  if (stands && !node_.delivered_is_void()) return;
  if (node_.delivered_is_void()) {
    environment_.host.report(
        Severity::kWarning,
        "the group went on without entries that this replica ran and no client "
        "saw; starting again from the checkpoint");
  }
  stop();
  survey_ = checkpoint_ ? LogSurvey(*checkpoint_) : LogSurvey();
  deaths_ = {};
  replayed_exit_ = 0;
  lag_ = {};
  node_.rewind();
}

void ServerLifecycle::turn(Instant now) {
  forget_dropped_entries();
  if (!node_.has_state()) stop();
  notice_divergence();
  if (!transferring()) {
    wish_ = make_wish(now);
    mend_if_stranded(now);
    if (!transferring()) fetch_if_offered(now);
  }
  if (!environment_.runtime.runtime_lingers()) {
    if (const auto wish = std::exchange(granted_, std::nullopt)) {
      environment_.storage.fetch_checkpoint(wish->from, wish->at_least);
    }
    const bool has_read =
        survey_.end().position.index >= std::min(read_ahead_to_.value_or(0), node_.commit().index);
    if (phase_ == Phase::kStopped && node_.has_state() && has_read &&
        now >= restarts_.next_attempt()) {
      start(now);
    }
  }
  lag_.logged(node_.replicated(), now);
  read_log(now);
  if (!execution_) return;
  execution_->effects().commit_through(node_.commit().index, now);
  lag_.ran(execution_->executed());
  if (lag(now) < kInStep && node_.commit().index > *checkpoint()) copies_while_behind_ = 0;
  claims_.verified(execution_->digests().verified());
  const uint64_t calls = environment_.runtime.server_calls();
  if (std::exchange(server_calls_, calls) != calls ||
      execution_->executed() == execution_->delivered()) {
    server_moved_ = now;
  }
  tend_checkpoints(now);
}

void ServerLifecycle::start(Instant now) {
  // A runtime or a transfer may have died between committing a checkpoint and saying so.
  const std::optional<CheckpointNote> stored = environment_.storage.stored_checkpoint();
  if (!stored) return checkpoint_is_damaged("the stored checkpoint is damaged or missing", now);
  if (stored->base != checkpoint_->base) return adopt(*stored, now);
  phase_ = Phase::kRestoring;
  delivered_ = {stored->base.position.index, stored->base.bytes};
  lag_.assume_behind(node_.commit().index, now);
  environment_.runtime.start_runtime(survey_.needs_memory());
}

void ServerLifecycle::start_over() {
  stop();
  read_ahead_to_ = node_.commit().index;
}

void ServerLifecycle::replay_exit() {
  replayed_exit_ = execution_->exited_at();
  environment_.host.report(
      Severity::kWarning,
      fmt::format("the server ended in log entry {}, which no other replica can "
                  "reach; starting again from the checkpoint to confirm it",
                  replayed_exit_));
  start_over();
}

bool ServerLifecycle::exit_is_explained() const {
  const Index exit = execution_->exited_at();
  return exit <= replayed_exit_ || std::ranges::count(survey_.kills_in(exit), runtime::kWholeServer,
                                                      &runtime::Kill::process) != 0;
}

void ServerLifecycle::stop() {
  if (phase_ != Phase::kRestoring && phase_ != Phase::kRunning) return;
  stopping_();
  claims_.end_life();
  execution_.reset();
  environment_.runtime.stop_runtime();
  outvoted_at_.reset();
  divergence_noticed_ = false;
  phase_ = Phase::kStopped;
}

void ServerLifecycle::runtime_said(const runtime::Outcome& outcome, Instant now) {
  std::visit(Overloaded{
                 [&](const runtime::Restored& said) { restored(said.state, now); },
                 [&](const runtime::Ran& said) { ran(said, now); },
                 [&](const runtime::CheckpointWritten& said) { schedule_.written(said, now); },
                 [&](const runtime::CheckpointCommitted& said) {
                   set_checkpoint(schedule_.committed(now));
                   deaths_.checkpoint_committed();
                   node_.discard_through(said.index);
                 },
                 [&](const runtime::Failed& said) { failed(said, now); },
             },
             outcome);
}

void ServerLifecycle::restored(const runtime::Ran& state, Instant now) {
  phase_ = Phase::kRunning;
  record_.trouble.clear();
  read_ahead_to_.reset();
  node_.rewind();
  for (const auto& [index, abandon] : survey_.abandons())
    environment_.runtime.abandon(abandon.after_calls);
  const tcp::Stack::Options stack{.address = settings_.virtual_address,
                                  .seed = environment_.host.random()};
  execution_ = std::make_unique<Execution>(environment_.runtime, stack, *checkpoint_, state);
  deaths_.ran(execution_->executed());
  schedule_.restart(settings_.log_size, environment_.host.random(), now);
}

void ServerLifecycle::ran(const runtime::Ran& ran, Instant now) {
  execution_->ran(ran, now);
  deaths_.ran(ran.digest.index);
  server_moved_ = now;
  if (ran.exit_status) record_.last_exit = ran.exit_status;
  for (const std::string& notice : ran.notices) {
    if (std::count(record_.notices.begin(), record_.notices.end(), notice) != 0) continue;
    environment_.host.report(Severity::kWarning, notice);
    record_.notices.push_back(notice);
    if (record_.notices.size() > kMostNotices) record_.notices.pop_front();
  }
}

void ServerLifecycle::failed(const runtime::Failed& failure, Instant now) {
  using Cause = runtime::Failed::Cause;
  if (failure.cause == Cause::kDamaged) return checkpoint_is_damaged(failure.message, now);
  if (failure.cause == Cause::kOverrun) claims_.retract();
  if (failure.is_death()) note_death(failure, now);
  record_.trouble = failure.message;
  environment_.host.report(Severity::kError,
                           failure.message + "; starting again from the checkpoint");
  start_over();
  restarts_.failed(now);
}

void ServerLifecycle::note_death(const runtime::Failed& failure, Instant now) {
  ++record_.deaths;
  const Index executed = execution_ ? execution_->executed() : *checkpoint();
  Death death{.at = {executed + 1, failure.moment},
              .process = failure.process,
              .restoring = !execution_,
              .message = failure.message,
              .since = node_.commit().index,
              .surveyed = survey_.end().position.index};
  deaths_.died(death, execution_ && execution_->delivered() > executed);
  const std::optional<Index> cut = schedule_.in_progress();
  if (!execution_ || !cut || *cut > executed) return;
  death.at = {*cut};
  deaths_.died_while_cutting(std::move(death), now);
}

void ServerLifecycle::checkpoint_is_damaged(const std::string& message, Instant now) {
  if (!checkpoint()) return;
  record_.trouble = message;
  environment_.host.report(Severity::kError, message + "; rebuilding from a peer");
  stop();
  restarts_.failed(now);
  checkpoint_.reset();
  node_.forget_checkpoint();
}

void ServerLifecycle::heard_of_commit(Index index, bool after_gap, Instant now) {
  after_gap ? lag_.assume_behind(index, now) : lag_.logged(index, now);
}

// After a failure it goes on without a runtime, since what gets the next one past may lie far
// ahead.
void ServerLifecycle::read_log(Instant now) {
  delivery_cut_short_ = false;
  for (uint64_t bytes = 0; !delivery_cut_short_;) {
    const bool reads_ahead = read_ahead_to_ && survey_.end().position.index < node_.commit().index;
    if (!(execution_ ? may_deliver(now) : reads_ahead)) return;
    const log::Entry* next = node_.next_entry();
    if (!next) return;
    const log::Entry entry = *next;
    const Index index = entry.position.index;
    const runtime::Entry content = content_of(entry);
    if (index > node_.commit().index && reaches_back(content)) return;
    node_.mark_delivered();
    if (index > survey_.end().position.index) {
      if (const auto* kill = survey_.read(node_.base_at(index), content)) take_kill(*kill);
    }
    if (execution_) deliver(entry, content);
    bytes += entry.payload.size() + kKiB;
    // A checkpoint is cut just after a Kill.
    delivery_cut_short_ = bytes >= kDeliveryPerTurn || index == survey_.last_kill();
  }
}

// Entries that wait take memory, and a replay must not have less than the run that died. But a
// server that spins needs the Abandon that lies ahead.
bool ServerLifecycle::may_deliver(Instant now) const {
  const bool is_frugal = deaths_.is_retrying() && server_silence(now) < kSpinning;
  return is_frugal ? execution_->waiting_bytes() < kDeliveryPerTurn : execution_->has_room();
}

void ServerLifecycle::deliver(const log::Entry& entry, const runtime::Entry& content) {
  const Index index = entry.position.index;
  execution_->deliver(entry, content, survey_.kills_in(index));
  delivered_ = {index, delivered_.bytes + entry.payload.size()};
  schedule_.count_entry(entry.payload.size());
}

// A checkpoint after it spares every later start the deadly entry.
void ServerLifecycle::take_kill(const runtime::Kill& kill) {
  if (!record_.last_kill || record_.last_kill->until < kill.until) {
    ++record_.kills;
    record_.last_kill = kill;
    environment_.host.report(Severity::kError, describe_kill(kill));
  }
  if (execution_ && kill.rewrites(execution_->delivered())) start_over();
  deaths_.kill_logged(kill.until);
  restarts_.forgive();
  rebuilds_.forgive();
  schedule_.wanted_at(kill.until);
}

void ServerLifecycle::notice_divergence() {
  const std::optional<Index> index = diverged_at();
  if (!index || std::exchange(divergence_noticed_, true)) return;
  outvoted_at_ ? claims_.end_life() : claims_.retract();
  ++record_.divergences;
  record_.last_divergence = index;
  environment_.host.report(
      Severity::kError,
      fmt::format("this copy of the server diverged from the group's by log entry "
                  "{}; it sends nothing, and will be rebuilt from a peer",
                  *index));
}

// Copying from the other backup spares the primary's clients.
std::optional<Slot> ServerLifecycle::current_backup(Instant now) const {
  std::optional<Slot> found;
  peers_.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool current = peer.health.sound && peer.lag < kReadyLag;
    if (node_.leader() && slot != node_.leader() && current) found = slot;
  });
  return found;
}

// A diverged copy keeps running until a better one is on offer: if none ever is, the operator may
// have to settle for it.
std::optional<CheckpointWish> ServerLifecycle::make_wish(Instant now) const {
  if (const auto need = node_.needs_checkpoint()) {
    CheckpointWish wish{current_backup(now).value_or(need->from), need->at_least};
    if (const auto newer = wish_to_skip_ahead(now); newer && newer->at_least > wish.at_least) {
      return newer;
    }
    return wish;
  }
  if (const std::optional<Death> death = deaths_.stuck()) return wish_to_get_past(*death, now);
  const std::optional<Index> diverged = diverged_at();
  if (!diverged) return wish_to_skip_ahead(now);
  if (now < rebuilds_.next_attempt()) return std::nullopt;
  // After an overrule, the primary's checkpoint of that very entry differs from the log too.
  const Index at_least = std::max(*diverged, checkpoint().value_or(0) + 1);
  std::optional<CheckpointWish> wish;
  peers_.for_each(now, [&](Slot slot, const Condition& peer) {
    if (peer.health.sound && (!wish || slot == node_.leader())) wish = {slot, at_least};
  });
  return wish;
}

// A busy server gains little on the log, so a new checkpoint from a peer is the quicker way to
// close a wide gap. Each copy leaves a gap of its own, so the next one needs twice as wide a one.
std::optional<CheckpointWish> ServerLifecycle::wish_to_skip_ahead(Instant now) const {
  const std::optional<Slot> leader = node_.leader();
  const Condition* primary = leader ? peers_.find(*leader, now) : nullptr;
  // Until the primary has released output, the group may yet need this copy of the server.
  if (!primary || primary->released.epoch != node_.epoch()) return std::nullopt;
  const Slot from = current_backup(now).value_or(*leader);
  const Condition& source = *peers_.find(from, now);
  const LogPlace ahead = source.delivered;
  if (!source.health.sound || source.epoch != node_.epoch() || lag(now) < kReadyLag ||
      ahead.index <= delivered_.index || ahead.bytes < delivered_.bytes) {
    return std::nullopt;
  }
  const uint64_t gap = log_weight(ahead.index - delivered_.index, ahead.bytes - delivered_.bytes);
  if (gap >> std::min(copies_while_behind_, 32) < settings_.log_size / 2) return std::nullopt;
  // A wish that moved on with the log would never be met.
  const bool stands = wish_ && wish_->from == from && wish_->at_least > delivered_.index;
  return stands ? *wish_ : CheckpointWish{from, source.executed};
}

// What this machine cannot run or restore, another may have got past.
std::optional<CheckpointWish> ServerLifecycle::wish_to_get_past(const Death& death,
                                                                Instant now) const {
  if (now < rebuilds_.next_attempt()) return std::nullopt;
  const Index at_least = std::max({death.at.entry, death.since, survey_.last_kill()});
  std::optional<CheckpointWish> wish;
  peers_.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool is_past = peer.health.sound && !peer.health.stuck && peer.executed >= at_least;
    if (is_past && (!wish || slot != node_.leader())) wish = {slot, at_least};
  });
  return wish;
}

void ServerLifecycle::fetch_if_offered(Instant now) {
  if (!wish_ || now < transfers_.next_attempt()) return;
  const Condition* source = peers_.find(wish_->from, now);
  if (source == nullptr || source->epoch != node_.epoch()) return;
  if (source->health.checkpoint < std::optional(wish_->at_least)) return;
  if (diverged_at() || deaths_.stuck()) rebuilds_.failed(now);
  environment_.host.report(Severity::kInfo, fmt::format("copying a checkpoint from {}",
                                                        settings_.names.at(wish_->from)));
  stop();
  phase_ = Phase::kTransferring;
  granted_ = wish_;
}

// The peers' checkpoints may be damaged too, in other places.
void ServerLifecycle::mend_if_stranded(Instant now) {
  if (checkpoint_ || node_.group() == 0) return stranded_since_.reset();
  if (!stranded_since_) stranded_since_ = now;
  if (now < *stranded_since_ + kStranded || now < mendings_.next_attempt()) return;
  if (environment_.runtime.runtime_lingers()) return;
  stranded_since_ = now;
  mending_ = environment_.storage.mend_checkpoint();
  if (mending_) phase_ = Phase::kTransferring;
}

void ServerLifecycle::transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now) {
  if (std::exchange(mending_, false)) {
    mendings_.failed(now);
    stranded_since_.reset();
  }
  phase_ = Phase::kStopped;
  wish_.reset();
  if (!checkpoint) return transfers_.failed(now);
  ++copies_while_behind_;
  if (deaths_.stuck()) restarts_.forgive();
  deaths_.copied_checkpoint(checkpoint->base.position.index);
  adopt(*checkpoint, now);
}

void ServerLifecycle::adopt(const CheckpointNote& checkpoint, Instant now) {
  set_checkpoint(checkpoint);
  read_ahead_to_.reset();
  delivered_ = {checkpoint.base.position.index, checkpoint.base.bytes};
  if (checkpoint.group != node_.group()) {
    return checkpoint_is_damaged("the checkpoint copied belongs to another group", now);
  }
  node_.install(checkpoint.base);
}

// A cut stops this copy of the server, and slows it until the checkpoint is written. Only a backup
// that is in step, beside another that is too, can afford that unnoticed. So they take turns:
// the one with the older checkpoint goes first.
bool ServerLifecycle::is_awaited(Instant now) const {
  const std::optional<Slot> other = current_backup(now);
  if (node_.role() == log::Role::kLeader || !other || lag(now) >= kInStep) return true;
  const Condition& peer = *peers_.find(*other, now);
  const bool has_turn =
      std::pair(checkpoint(), settings_.slot) < std::pair(peer.health.checkpoint, *other);
  return !has_turn || peer.lag >= kInStep;
}

void ServerLifecycle::tend_checkpoints(Instant now) {
  if (!sound()) return;
  schedule_.set_log_size(settings_.log_size);
  schedule_.set_spare_room(environment_.storage.spare_log_room());
  const Index committed = checkpoint_->base.position.index;
  bool being_copied = false;
  peers_.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<CheckpointWish>& wish = peer.health.wish;
    if (!wish || wish->from != settings_.slot) return;
    schedule_.wanted_at(wish->at_least);
    being_copied |= wish->at_least <= committed;
  });
  if (schedule_.commit_is_due(execution_->digests().verified(), being_copied)) {
    INVARIANT(execution_->digests().verified() <= node_.commit().index);
    schedule_.commit();
    environment_.runtime.command(
        runtime::CommitCheckpoint{environment_.storage.checkpoint_being_copied()});
  }
  if (deaths_.may_cut(execution_->delivered(), lag(now) < kReadyLag, now) &&
      schedule_.cut_is_due(committed, execution_->delivered(), is_awaited(now), now)) {
    CheckpointNote note = execution_->note();
    note.base = node_.base_at(execution_->delivered());
    environment_.runtime.command(runtime::CutCheckpoint{encode(note)});
    schedule_.cut(std::move(note), environment_.host.random(), now);
  }
}

}  // namespace understudy::replica
