#include "replica/server/lifecycle.h"

#include <algorithm>

#include "base/overloaded.h"

namespace understudy::replica {
namespace {

// A replica that the next replay will end must first be heard, together with another.
constexpr Duration kTestimony = 5s;
// For a Kill that gets the server past a lost block. None can if another copy had the block cached,
// and has answered clients since.
constexpr Duration kLongestWaitAtALoss = 5s;
// An earlier runtime can open only a committed checkpoint.
constexpr uint32_t kFirstToRunAhead = 8;

}  // namespace

ServerLifecycle::ServerLifecycle(const GroupView& group, log::Node& node, LagMeter& lag,
                                 const Environment& environment, Handlers handlers)
    : settings_(group.settings),
      node_(node),
      lag_(lag),
      storage_(environment.storage),
      runtime_(environment.runtime),
      host_(environment.host),
      handlers_(std::move(handlers)),
      feed_(node),
      memory_(group),
      checkpointer_(group, environment, memory_),
      transfers_(group),
      incidents_(environment.host),
      losses_(group, environment) {}

void ServerLifecycle::set_checkpoint(const CheckpointNote& checkpoint) {
  checkpoint_ = checkpoint;
  feed_.start_from(checkpoint);
  memory_.adopt(checkpoint);
}

void ServerLifecycle::inherit_deaths(Instant now) {
  testament_ = runtime_.inherited_testament();
  if (!checkpoint_) return;
  Testament testament = testament_.group == node_.group() ? testament_ : Testament();
  probation_ = {testament.ends, node_.last().index, now};
  testament.deaths.insert(testament.deaths.end(), probation_.deaths(), testament.ends.last);
  if (probation_.is_strict()) {
    feed_.read_ahead();
    host_.report(Severity::kWarning,
                 fmt::format("this replica has ended {} times in a row as it replayed its log, so "
                             "it waits for {} s before it tries again",
                             testament.ends.count, (probation_.waits_until() - now) / 1s));
  }
  for (const Death& death : testament.deaths) {
    if (death.at.entry > *checkpoint()) deaths_.died(death, true);
  }
  if (!deaths_.is_retrying()) return;
  incidents_.failed({.message = deaths_.last()->message});
  feed_.read_ahead();
  if (deaths_.stuck()) testifies_until_ = now + kTestimony;
}

// All three change programs at about the same time, which is no reason to hand over.
Health ServerLifecycle::health() const {
  CheckpointNews news{.latest = checkpoint(),
                      .cutting = checkpointer_.cutting(),
                      .wish = transfers_.wish(),
                      .sweep = checkpointer_.sweeps().own()};
  news.tell({memory_.doubts(), memory_.specimen(), contradicted_});
  return {.sound = sound() || (follows_switch_ && !execution()),
          .checkpoints = news,
          .stuck = deaths_.stuck(),
          .last_death = deaths_.last(),
          .cannot_cut = deaths_.cannot_cut(),
          .unfit = deaths_.is_unfit(),
          .last_divergence = record().last_divergence};
}

std::optional<Index> ServerLifecycle::checkpoint() const {
  if (!checkpoint_ || transferring()) return std::nullopt;
  return checkpoint_->base.position.index;
}

LogPlace ServerLifecycle::run() const {
  if (!execution()) return started_from_;
  return {execution_->executed(), started_from_.bytes + execution_->bytes_run()};
}

std::optional<Index> ServerLifecycle::diverged_at() const {
  return execution() ? execution_->digests().diverged_at() : std::nullopt;
}

Duration ServerLifecycle::server_silence(Instant now) const {
  return execution() && !runtime_.server_reads_disk() ? spin_.silence(now) : 0ns;
}

Duration ServerLifecycle::read_wait(Instant now) const {
  return std::max(
      {present_read_wait(now), abandoned_read_.overdue(now), storage_.folder_wait(now)});
}

Duration ServerLifecycle::present_read_wait(Instant now) const {
  if (!execution()) return {};
  return execution_->loads().overdue(runtime_.server_reads_disk() ? spin_.silence(now) : 0ns, now);
}

void ServerLifecycle::turn(Instant now) {
  abandoned_read_.look(present_read_wait(now), now);
  if (ahead_ && !head_start_stands()) drop_head_start();
  if (feed_.is_void()) forget_dropped_entries();
  if (!node_.has_state()) stop();
  if (sound()) review_memory(now);
  if (execution()) notice_divergence();
  if (uncounted_ && !runtime_.runtime_lingers()) count_death(now);
  if (execution()) probation_.reached(execution_->done());
  if (!transferring()) {
    consider_transfer(now);
  } else if (!transfers_.may_go_on(storage_.time_left_to_copy(), now) && !granted_) {
    storage_.stop_fetching_checkpoint();
  }
  if (volume_is_free()) {
    if (const auto wish = std::exchange(granted_, std::nullopt)) {
      storage_.fetch_checkpoint(wish->from, wish->at_least);
    }
    if (phase_ == Phase::kStopped && node_.has_state() && feed_.has_read_ahead() &&
        now >= std::max(restarts_.next_attempt(), probation_.waits_until()) &&
        (now >= testifies_until_ || !deaths_.stuck())) {
      start(now);
    }
  }
  if (staged_ || ahead_) return tend_head_start(now);
  deliver(now);
  if (execution_ && probation_.is_strict()) {
    const Index next = execution_->executed() + 1;
    probation_.watch(next <= execution_->delivered() ? next : 0, runtime_.server_growth(), now);
  }
  revise_testament();
  if (!execution_) return;
  if (!feed_.obstacle().empty() && execution_->executed() == execution_->delivered()) {
    return failed({runtime::Failed::Cause::kUnfit, feed_.obstacle()}, now);
  }
  losses_.turn(execution_->loads(), now);
  if (losses_.obstacle() && now - losses_.obstacle()->since > kLongestWaitAtALoss) {
    return failed({runtime::Failed::Cause::kLost,
                   "the server needs a block that is damaged on every replica"},
                  now);
  }
  follow_commit(now);
  if (lag(now) < kInStep && node_.commit().index > *checkpoint()) transfers_.caught_up();
  spin_.turn(runtime_.server_calls(), execution_->executed() < execution_->delivered(), now);
  tend_checkpoints(now);
}

// Deaths and losses are for a replica with a checkpoint to judge, so it takes no risk of those.
void ServerLifecycle::tend_head_start(Instant now) {
  INVARIANT(transferring());
  if (staged_ && (staged_->group != node_.group() || staged_->program.version < kFirstToRunAhead ||
                  deaths_.is_retrying() || deaths_.stuck() || probation_.is_strict())) {
    staged_.reset();
  }
  if (staged_ && node_.holds(staged_->base) && !runtime_.runtime_lingers() &&
      staged_->base.position.index <= node_.commit().index) {
    ahead_ = std::exchange(staged_, std::nullopt);
    node_.run_ahead(ahead_->base);
    feed_.rewind(ahead_);
    feed_.stop_reading_ahead();
    runtime_.start_runtime_ahead(ahead_->program);
  }
  deliver(now);
  if (!execution_) return;
  execution_->effects().commit_through(node_.commit().index, now);
  transfers_.ran_ahead({execution_->executed(), ahead_->base.bytes + execution_->bytes_run()});
}

bool ServerLifecycle::head_start_stands() const {
  return node_.holds(ahead_->base) && node_.holds(survey().end()) && !node_.delivered_is_void();
}

void ServerLifecycle::drop_head_start() {
  ahead_.reset();
  end_runtime();
  node_.run_ahead(std::nullopt);
  feed_.rewind(checkpoint_);
}

bool ServerLifecycle::is_steady() const {
  return sound() && !probation_.is_on() && !deaths_.is_retrying() && !feed_.was_cut_short() &&
         !feed_.is_void();
}

void ServerLifecycle::take_short_turn(Instant now) {
  deliver(now);
  if (!execution_) return;
  follow_commit(now);
  if (feed_.was_cut_short()) tend_checkpoints(now);
}

void ServerLifecycle::deliver(Instant now) {
  lag_.logged(node_.replicated(), now);
  feed_.begin_turn();
  while (execution_ ? may_deliver(now) : feed_.reads_ahead()) {
    if (execution_ && checkpointer_.acts_after(execution_->delivered())) tend_checkpoints(now);
    const std::optional<LogFeed::Item> item = feed_.next();
    if (!item) break;
    take(*item);
  }
}

void ServerLifecycle::follow_commit(Instant now) {
  execution_->effects().commit_through(node_.commit().index, now);
  lag_.ran(execution_->executed());
}

void ServerLifecycle::tend_checkpoints(Instant now) {
  if (sound()) checkpointer_.turn({*execution_, deaths_, *checkpoint(), lag(now)}, now);
}

void ServerLifecycle::forget_dropped_entries() {
  if (node_.delivered_is_void()) {
    host_.report(Severity::kWarning,
                 "the group went on without entries that this replica ran and no client "
                 "saw; starting again from the checkpoint");
  }
  stop();
  feed_.rewind(checkpoint_);
  deaths_ = {};
  uncounted_.reset();
  replayed_exit_ = 0;
  lag_ = {};
}

void ServerLifecycle::notice_divergence() {
  const std::optional<Divergence> divergence = execution_->digests().take_divergence();
  if (!divergence) return;
  if (!divergence->outvoted && !memory_.specimen().is_copy())
    contradicted_ = execution_->digests().at(divergence->index);
  handlers_.diverged(*divergence);
  incidents_.diverged(divergence->index);
}

void ServerLifecycle::review_memory(Instant now) {
  DigestBook& digests = execution_->digests();
  checkpointer_.take_verdict();
  memory_.turn({execution_->note().starts, digests.overruled_at()}, now);
  if (const std::optional<Index> entry = checkpointer_.sweeps().outvoted_at()) {
    digests.outvote(*entry);
  } else if (memory_.should_replay(now)) {
    host_.report(Severity::kWarning,
                 "the server's memory is in doubt, and no third copy can show which is right; "
                 "starting again from the checkpoint");
    start_over();
  }
}

void ServerLifecycle::consider_transfer(Instant now) {
  const TransferPolicy::Copy copy{.checkpoint = checkpoint(),
                                  .run = run(),
                                  .lag = lag(now),
                                  .diverged_at = diverged_at(),
                                  .stuck = deaths_.stuck(),
                                  .cannot_cut = deaths_.cannot_cut(),
                                  .last_kill = survey().last_kill(),
                                  .is_restoring = !execution_,
                                  .log_room = storage_.utmost_log_room(),
                                  .to_replay = execution_ ? memory_.wish(now) : std::nullopt};
  transfers_.review(copy, now);
  if (transfers_.should_mend(volume_is_free(), now) && storage_.mend_checkpoint()) {
    transfers_.mending_began();
    phase_ = Phase::kTransferring;
  } else if (const std::optional<CheckpointWish> wish = transfers_.should_fetch(copy, now)) {
    const bool makes_room = lacks_room_for_a_copy() && transfers_.may_give_up_checkpoint(now);
    if (lacks_room_for_a_copy() && !makes_room && wish->is_shortcut) return;
    host_.report(Severity::kInfo,
                 fmt::format("copying a checkpoint from {}", settings_.names.at(wish->from)));
    stop();
    phase_ = Phase::kTransferring;
    granted_ = wish;
    if (makes_room) storage_.vet_checkpoint();
  }
}

void ServerLifecycle::give_up_checkpoint() {
  host_.report(Severity::kWarning,
               "deleting the old checkpoint to make room for the copy, since both peers are sound");
  storage_.give_up_checkpoint();
  checkpoint_.reset();
  node_.forget_checkpoint();
}

void ServerLifecycle::transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now) {
  staged_.reset();
  if (ahead_ && !(checkpoint && head_start_stands())) drop_head_start();
  const std::optional<CheckpointWish> wish = transfers_.wish();
  if (wish && storage_.checkpoint_is_dispensable() && transfers_.may_give_up_checkpoint(now)) {
    granted_ = wish;
    return give_up_checkpoint();
  }
  transfers_.ended(checkpoint.has_value(), now);
  phase_ = Phase::kStopped;
  if (!checkpoint) return;
  if (deaths_.stuck()) restarts_.forgive();
  deaths_.copied_checkpoint(checkpoint->base.position.index);
  adopt(*checkpoint, now);
  if (wish) memory_.adopt(*checkpoint, wish->from, now);
  if (!std::exchange(ahead_, std::nullopt)) return;
  runtime_.end_head_start();
  phase_ = Phase::kRestoring;
  lag_.assume_behind(node_.commit().index, now);
  if (execution_) begin_life(now);
}

void ServerLifecycle::adopt(const CheckpointNote& checkpoint, Instant now) {
  set_checkpoint(checkpoint);
  feed_.stop_reading_ahead();
  started_from_ = {checkpoint.base.position.index, checkpoint.base.bytes};
  if (checkpoint.group != node_.group()) {
    return checkpoint_is_damaged("the checkpoint copied belongs to another group", now);
  }
  node_.install(checkpoint.base);
  node_.recall_epochs(checkpoint.epochs);
}

void ServerLifecycle::checkpoint_is_damaged(const std::string& message, Instant now) {
  if (!checkpoint()) return;
  incidents_.checkpoint_is_damaged(message);
  stop();
  restarts_.failed(now);
  checkpoint_.reset();
  node_.forget_checkpoint();
}

void ServerLifecycle::start(Instant now) {
  // A runtime or a transfer may have died between committing a checkpoint and saying so.
  const std::optional<CheckpointNote> stored = storage_.stored_checkpoint();
  if (!stored) return checkpoint_is_damaged("the stored checkpoint is damaged or missing", now);
  if (stored->base != checkpoint_->base) return adopt(*stored, now);
  phase_ = Phase::kRestoring;
  started_from_ = {stored->base.position.index, stored->base.bytes};
  lag_.assume_behind(node_.commit().index, now);
  runtime_.start_runtime(stored->program, survey().needs_memory());
  runtime_.set_seeks_largest(deaths_.cannot_cut().has_value());
}

void ServerLifecycle::stop() {
  follows_switch_ = false;
  if (phase_ != Phase::kRestoring && phase_ != Phase::kRunning) return;
  end_runtime();
  phase_ = Phase::kStopped;
}

void ServerLifecycle::end_runtime() {
  handlers_.stopping();
  execution_.reset();
  runtime_.stop_runtime();
  checkpointer_.runtime_stopped();
  abandoned_read_.runtime_stopped();
  losses_.runtime_stopped();
}

void ServerLifecycle::start_over() {
  stop();
  feed_.read_ahead();
}

void ServerLifecycle::replay_exit() {
  replayed_exit_ = execution_->exited_at();
  host_.report(Severity::kWarning,
               fmt::format("the server ended in log entry {}, which no other replica can "
                           "reach; starting again from the checkpoint to confirm it",
                           replayed_exit_));
  start_over();
}

bool ServerLifecycle::exit_is_explained() const {
  const Index exit = execution_->exited_at();
  return exit <= replayed_exit_ ||
         std::ranges::count(survey().kills_in(exit), runtime::kWholeServer,
                            &runtime::Kill::process) != 0;
}

void ServerLifecycle::runtime_said(const runtime::Outcome& outcome, Instant now) {
  std::visit(
      Overloaded{
          [&](const runtime::Restored& said) { restored(said.state, now); },
          [&](const runtime::Ran& said) { ran(said, now); },
          [&](const runtime::CheckpointWritten& said) { checkpointer_.written(said, now); },
          [&](const runtime::CheckpointCommitted& said) { committed(said, now); },
          [&](const runtime::Swept& said) { checkpointer_.swept(said); },
          [&](const runtime::Loaded& said) {
            execution_->loads().loaded(said, now);
            if (!said.portions.empty()) abandoned_read_.a_read_finished();
          },
          [&](const runtime::Unsound& said) { losses_.runtime_said(said, execution_->loads()); },
          [&](const runtime::Failed& said) { failed(said, now); },
      },
      outcome);
}

void ServerLifecycle::restored(const runtime::Ran& state, Instant now) {
  const CheckpointNote& from = ahead_ ? *ahead_ : *checkpoint_;
  incidents_.restored();
  feed_.stop_reading_ahead();
  feed_.retry();
  node_.rewind();
  for (const auto& [index, abandon] : survey().abandons()) runtime_.abandon(abandon.after_calls);
  const tcp::Stack::Options stack{.address = settings_.virtual_address,
                                  .seed = host_.random(),
                                  .version = from.program.version};
  execution_ = std::make_unique<Execution>(runtime_, stack, from, state, now);
  if (!ahead_) begin_life(now);
}

void ServerLifecycle::begin_life(Instant now) {
  phase_ = Phase::kRunning;
  restored_ = *checkpoint();
  worked_at_checkpoint_ = {};
  deaths_.ran(execution_->executed());
  memory_.runtime_restored(*checkpoint_, now);
  checkpointer_.runtime_restored(now);
}

void ServerLifecycle::ran(const runtime::Ran& ran, Instant now) {
  execution_->ran(ran, now);
  if (!ahead_) deaths_.ran(ran.digest.index);
  spin_.ran(now);
  incidents_.ran(ran);
}

void ServerLifecycle::committed(const runtime::CheckpointCommitted& said, Instant now) {
  const bool has_switched = said.index == survey().switch_at();
  checkpoint_ = checkpointer_.committed(said, now);
  memory_.committed(*checkpoint_);
  worked_at_checkpoint_ = execution_->worked();
  feed_.start_from(*checkpoint_);
  deaths_.checkpoint_committed();
  runtime_.set_seeks_largest(false);
  node_.discard_through(said.index);
  if (!has_switched) return;
  stop();
  follows_switch_ = true;
  restarts_.forgive();
  incidents_.switched(checkpoint_->program);
}

void ServerLifecycle::failed(const runtime::Failed& failure, Instant now) {
  if (ahead_) return drop_head_start();
  if (failure.cause == runtime::Failed::Cause::kDamaged) {
    return checkpoint_is_damaged(failure.message, now);
  }
  if (failure.is_death() || failure.cause == runtime::Failed::Cause::kCrowded ||
      failure.cause == runtime::Failed::Cause::kLost) {
    note_death(failure);
  } else if (failure.cause != runtime::Failed::Cause::kOverrun) {
    deaths_.failed((execution_ ? execution_->executed() : *checkpoint()) + 1);
  }
  incidents_.failed(failure);
  start_over();
  restarts_.failed(now);
}

// A checkpoint is of a server that ran, so a machine that cannot restore it has less to give.
Death ServerLifecycle::describe_death(const runtime::Failed& failure) const {
  const Index executed = execution_ ? execution_->executed() : *checkpoint();
  return {.at = {executed + 1, failure.moment},
          .process = failure.process,
          .restoring = !execution_,
          .blameless = !execution_ || !failure.is_death(),
          .message = failure.message,
          .since = node_.commit().index,
          .surveyed = survey().end().position.index,
          .checkpoint_time = checkpoint_->times.real};
}

void ServerLifecycle::note_death(const runtime::Failed& failure) {
  uncounted_ = {.death = describe_death(failure)};
  if (!execution_) return;
  uncounted_->in_entry = execution_->delivered() > execution_->executed();
  const std::optional<Index> cut = checkpointer_.in_progress();
  if (cut <= execution_->executed()) uncounted_->cut = cut;
  if (failure.cause == runtime::Failed::Cause::kKilled) {
    // A higher grant is so near to all that is free that noise would excuse every death.
    const runtime::ServerUse use = runtime_.server_use();
    uncounted_->granted = std::min(use.granted, use.limits.machine_memory);
  }
}

void ServerLifecycle::count_death(Instant now) {
  auto [death, in_entry, cut, granted] = *std::exchange(uncounted_, std::nullopt);
  if (granted != 0 && !runtime::is_beyond_grant(host_.free_memory(), granted)) {
    death.blameless = true;
    death.message += ", and other programs leave too little memory for it";
  }
  deaths_.died(death, in_entry);
  if (!cut) return;
  death.at = {*cut};
  deaths_.died_while_cutting(std::move(death), now);
}

UnexplainedEnds ServerLifecycle::feared_ends() const {
  const bool is_in_entry = execution_ && execution_->done() < execution_->delivered();
  if (!probation_.is_on() || (!is_in_entry && phase_ != Phase::kRestoring)) return {};
  if (is_in_entry && probation_.server_is_harmless()) return {};
  Death death = describe_death({.message = "the whole replica ends there, for no known reason"});
  if (is_in_entry && execution_->done() < execution_->executed()) {
    death.at = {execution_->done() + 1};
  } else if (is_in_entry && probation_.is_strict()) {
    const runtime::Standstill where = runtime_.standstill();
    death.at.moment = where.moment;
    death.process = where.process;
  }
  return probation_.with_one_more(std::move(death));
}

// An end that takes this process too looks like any crash. It counts as a death at once only if the
// server was just then outgrowing the machine.
void ServerLifecycle::revise_testament() {
  std::optional<Death> feared;
  if (execution_ && execution_->delivered() > execution_->executed()) {
    if (const runtime::ServerUse use = runtime_.server_use(); use.swelling) {
      feared = describe_death(
          {.message = "the whole replica was ended as the server outgrew the machine's memory",
           .moment = *use.swelling,
           .process = use.largest_process});
    }
  }
  Testament next{.group = testament_.group};
  if (feared || !testament_.deaths.empty()) next.deaths = deaths_.latest();
  if (feared) {
    next.deaths.push_back(*feared);
  } else {
    next.ends = feared_ends();
  }
  if (next == testament_) return;
  testament_ = std::move(next);
  testament_.group = node_.group();
  runtime_.leave_testament(testament_, probation_.is_strict());
}

// Entries that wait take memory, and a replay must not have less than the run that died. But a
// server that spins needs the Abandon that lies ahead.
bool ServerLifecycle::may_deliver(Instant now) const {
  if (probation_.runs_alone(execution_->delivered()) && server_silence(now) < kSpinning) {
    return execution_->done() == execution_->delivered();
  }
  const bool is_frugal = deaths_.is_retrying() && server_silence(now) < kSpinning;
  return is_frugal ? execution_->waiting_bytes() < LogFeed::kBytesPerTurn : execution_->has_room();
}

void ServerLifecycle::take(const LogFeed::Item& item) {
  if (item.kill && ahead_) return drop_head_start();
  if (item.kill) take_kill(*item.kill);
  if (!execution_) return;
  const Index index = item.entry.position.index;
  if (probation_.watches_afresh(index, survey().vouched())) runtime_.mark_server_size();
  execution_->deliver(item.entry, item.content, survey().kills_to_pass(index));
}

void ServerLifecycle::take_kill(const runtime::Kill& kill) {
  incidents_.killed(kill);
  const bool lacks_room = needs_room(kill) && deaths_.is_retrying();
  if (execution_ && (kill.rewrites(execution_->delivered()) || lacks_room)) start_over();
  if (deaths_.kill_logged(kill.until)) restarts_.forgive();
  transfers_.kill_logged();
}

}  // namespace understudy::replica
