// The runtime process that a replica runs at present, if any, and the one that it last killed.
#pragma once

#include <memory>

#include "replica/process/file_report.h"
#include "replica/process/local_storage.h"
#include "replica/process/testament_file.h"
#include "runtime/driver/launcher.h"
#include "runtime/driver/weighing.h"

namespace understudy::replica {

class LocalRuntime final : public Runtime {
 public:
  LocalRuntime(EventLoop& loop, Core& core, LocalStorage& storage, Path state)
      : loop_(loop), core_(core), storage_(storage), state_(std::move(state)) {}

  // Before the core's turn. Returns the time after it.
  Instant hand_in_outcomes();
  void flush();
  bool may_sleep() { return launcher_ ? launcher_->may_sleep() : !unlaunched_; }
  void set_polling(bool polls) { polls_ = polls; }
  // It and the replica poll while the server deals with clients.
  Instant polls_until() const { return polls_until_; }

  // Null unless one runs.
  runtime::Launcher* launcher() { return launcher_.get(); }
  std::optional<pid_t> pid() const;
  // Changes with each start.
  uint64_t life() const { return life_; }
  // Of the last one started.
  uint32_t version() const { return version_; }
  bool is_checkpointing() const { return is_checkpointing_; }
  const FileReport& files() const { return files_; }

  void start_runtime(const runtime::ProgramId& program, bool with_memory) override {
    launch(program, with_memory, false);
  }
  void start_runtime_ahead(const runtime::ProgramId& program) override {
    launch(program, true, true);
  }
  void end_head_start() override {
    if (launcher_) launcher_->end_head_start();
  }
  void stop_runtime() override;
  bool runtime_lingers() const override { return killed_ != nullptr; }
  void command(const runtime::Command& command) override;
  void abandon(uint64_t after_calls) override { launcher_->abandon(after_calls); }
  void hurry_checkpoints(bool hurries) override {
    if (launcher_) launcher_->hurry_checkpoints(hurries);
  }
  void give_up_cut(Index index) override { launcher_->give_up_cut(index); }
  void set_seeks_largest(bool seeks) override {
    if (launcher_) launcher_->set_seeks_largest(seeks);
  }
  uint64_t server_calls() const override { return launcher_->calls(); }
  runtime::Standstill standstill() const override { return launcher_->standstill(); }
  const runtime::ProposedPoints& proposed_points() const override {
    return launcher_->vitals().proposed_points;
  }
  runtime::ServerUse server_use() const override;
  void mark_server_size() override { growth_.emplace(launcher_->pid()); }
  uint64_t server_growth() override;
  bool server_reads_disk() const override { return launcher_ && launcher_->vitals().reads_disk; }
  Duration wait_for_turn() const override {
    return launcher_ ? launcher_->vitals().wait_for_turn.load(std::memory_order_relaxed) : 0ns;
  }
  void leave_testament(const Testament& testament, bool at_once) override {
    testament_.write_soon(testament);
    if (at_once) testament_.finish();
  }
  Testament inherited_testament() const override { return testament_.found(); }

 private:
  void launch(const runtime::ProgramId& program, bool with_memory, bool runs_ahead);

  EventLoop& loop_;
  Core& core_;
  LocalStorage& storage_;
  Path state_;
  TestamentFile testament_{state_ / "testament"};
  runtime::PinnedProgram program_;
  std::optional<runtime::Failed> unlaunched_;  // Why, until the core has heard.
  std::unique_ptr<runtime::Launcher> launcher_;
  std::unique_ptr<runtime::Launcher> killed_;
  std::optional<runtime::GrowthGauge> growth_;
  uint64_t life_ = 0;
  uint32_t version_ = runtime::kRuntimeVersion;
  bool is_checkpointing_ = false;
  bool polls_ = false;
  Instant polls_until_;
  FileReport files_;
};

}  // namespace understudy::replica
