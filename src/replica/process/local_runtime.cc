#include "replica/process/local_runtime.h"

#include "base/polling.h"

namespace understudy::replica {
namespace {

// A burst of output must leave time for beats.
constexpr Duration kLongestTurn = 1ms;

}  // namespace

Instant LocalRuntime::hand_in_outcomes() {
  if (killed_ && killed_->has_ended()) killed_.reset();
  Instant now = Clock::now();
  if (const auto failure = std::exchange(unlaunched_, std::nullopt))
    core_.runtime_said(*failure, now);
  for (const Instant limit = now + kLongestTurn; launcher_ && now < limit;) {
    const std::optional<runtime::Outcome> outcome = launcher_->receive();
    if (!outcome) break;
    const auto* ran = std::get_if<runtime::Ran>(&*outcome);
    if (polls_ && ran && !ran->actions.empty())
      launcher_->poll_until(polls_until_ = now + kPollingLinger);
    files_.runtime_said(*outcome);
    core_.runtime_said(*outcome, now);
    now = Clock::now();
  }
  return now;
}

void LocalRuntime::flush() {
  if (!launcher_) return;
  if (auto bad = storage_.take_bad_blocks(); !bad.empty()) {
    launcher_->send(runtime::Mend{std::move(bad)});
  }
  launcher_->set_log_progress(LocalStorage::log_progress());
  launcher_->flush();
}

void LocalRuntime::launch(const runtime::ProgramId& program, bool with_memory, bool runs_ahead) {
  using enum runtime::Failed::Cause;
  ++life_;
  version_ = program.version;
  is_checkpointing_ = false;
  const runtime::Program* loaded = nullptr;
  try {
    loaded = &program_.load(state_ / "volume", program, runs_ahead);
  } catch (const volume::Damaged& damage) {
    unlaunched_ = {kDamaged, damage.what()};
  } catch (const Error& error) {
    unlaunched_ = {kUnfit, error.what()};
  }
  if (!loaded) return;
  launcher_ = std::make_unique<runtime::Launcher>(loop_, state_, *loaded, with_memory, runs_ahead);
}

void LocalRuntime::stop_runtime() {
  unlaunched_.reset();
  growth_.reset();
  if (launcher_) launcher_->kill_all();
  killed_ = std::move(launcher_);
  storage_.hang_up_on_readers();
}

void LocalRuntime::command(const runtime::Command& command) {
  if (std::holds_alternative<runtime::CutCheckpoint>(command)) is_checkpointing_ = true;
  const auto* commit = std::get_if<runtime::CommitCheckpoint>(&command);
  if (commit == nullptr) return launcher_->send(command);
  is_checkpointing_ = false;
  // The core knows nothing of those who read the files from outside.
  runtime::CommitCheckpoint keeping = *commit;
  keeping.read = storage_.checkpoints_being_read();
  files_.commit_began();
  launcher_->send(keeping);
}

std::optional<pid_t> LocalRuntime::pid() const {
  return launcher_ ? std::optional(launcher_->pid()) : std::nullopt;
}

uint64_t LocalRuntime::server_growth() {
  return growth_ ? growth_->look(launcher_->vitals().host_pid) : 0;
}

runtime::ServerUse LocalRuntime::server_use() const {
  return launcher_ ? launcher_->use() : runtime::ServerUse();
}

}  // namespace understudy::replica
