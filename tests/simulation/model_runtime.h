// The runtime process as a replica's core sees it, around a ModelServer.
#pragma once

#include "replica/group/messages.h"
#include "tests/simulation/model_server.h"
#include "tests/simulation/world/machine.h"

namespace understudy::simulation {

struct Checkpoint {
  replica::CheckpointNote note;
  Bytes server;
  bool damaged = false;
};

class ModelRuntime {
 public:
  using Callback = std::function<void(const runtime::Outcome&)>;

  // `committed` is the checkpoint on the machine's disk.
  ModelRuntime(Machine& machine, std::optional<Checkpoint>& committed, Callback on_outcome);

  void start(bool with_memory);
  void stop();
  void command(const runtime::Command& command);

  // It has run every entry that it was given, although its outcomes take time to arrive.
  const ModelServer& server() const { return server_; }
  // If so, the server has stopped short of those entries.
  bool is_poisoned() const { return poisoned_; }
  uint64_t calls() const { return calls_; }

  void kill();
  void stall(Duration span);
  void diverge();
  void crash_server();

  std::vector<Poison> poisons;
  Duration time_per_entry = 30us;
  uint64_t divergence_odds = 0;  // For each entry.
  Index differs_at = 0;          // Copies that have the same value here differ in the same way.

 private:
  void run(const runtime::Run& run);
  void cut(const runtime::CutCheckpoint& cut);
  void commit();
  void die(const Poisoned& poisoned);
  // Runs `task` on the machine after the work in hand and `work` more, unless the runtime stops.
  void then(Duration work, World::Task task);
  void meanwhile(Duration delay, World::Task task);

  Machine& machine_;
  World& world_;
  std::optional<Checkpoint>& committed_;
  Callback on_outcome_;
  bool running_ = false;
  bool poisoned_ = false;
  bool lacks_memory_ = false;
  uint64_t life_ = 0;
  ModelServer server_;
  Checkpoint written_;
  Duration busy_until_{};
  uint64_t calls_ = 0;
};

}  // namespace understudy::simulation
