#include "replica/process/local_runtime.h"

namespace understudy::replica {
namespace {

// A burst of output must leave time for beats.
constexpr Duration kLongestTurn = 1ms;

}  // namespace

Instant LocalRuntime::hand_in_outcomes() {
  if (killed_ && killed_->has_ended()) killed_.reset();
  Instant now = Clock::now();
  for (const Instant limit = now + kLongestTurn; launcher_ && now < limit;) {
    const std::optional<runtime::Outcome> outcome = launcher_->receive();
    if (!outcome) break;
    files_.runtime_said(*outcome);
    core_.runtime_said(*outcome, now);
    now = Clock::now();
  }
  return now;
}

void LocalRuntime::flush() {
  if (launcher_) launcher_->flush();
}

void LocalRuntime::start_runtime(bool with_memory) {
  ++life_;
  is_checkpointing_ = false;
  launcher_ = std::make_unique<runtime::Launcher>(loop_, state_, runtime::default_runtime_program(),
                                                  with_memory);
}

void LocalRuntime::stop_runtime() {
  launcher_->kill_all();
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

std::optional<std::pair<uint64_t, int32_t>> LocalRuntime::running_job() const {
  const runtime::Vitals& vitals = launcher_->vitals();
  if (!vitals.in_job) return std::nullopt;
  return std::pair(vitals.moment.load(), vitals.running_process.load());
}

runtime::ServerUse LocalRuntime::server_use() const {
  return launcher_ ? launcher_->use() : runtime::ServerUse();
}

}  // namespace understudy::replica
