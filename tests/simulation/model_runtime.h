// The runtime process as a replica's core sees it, around a ModelServer.
#pragma once

#include "replica/group/messages.h"
#include "tests/simulation/model_server.h"
#include "tests/simulation/world/disk.h"

namespace understudy::simulation {

struct Checkpoint {
  replica::CheckpointNote note;
  Bytes server;
  bool damaged = false;
  Bytes program;  // A model program is the name of its release.

  Index index() const { return note.base.position.index; }
  // The least that real files could tell apart.
  uint64_t files_hash() const { return index(); }
};

class ModelRuntime {
 public:
  using Callback = std::function<void(const runtime::Outcome&)>;

  struct Costs {
    Duration per_entry = 30us;
    Duration per_kib{};  // Of input and output.
    Duration cut = 100us;
    uint64_t image_bytes = 0;  // Written for a checkpoint, read for a restore and sent for a copy.
    Duration longest_load = 1ms;
    Duration writing{};  // Of each checkpoint, beside what the disk takes.
  };

  // `committed` is the checkpoint on the machine's disk.
  ModelRuntime(Machine& machine, Disk& disk, std::optional<Checkpoint>& committed,
               Callback on_outcome);

  void start(bool with_memory);
  // The process may take a while to end, and may yet commit a checkpoint.
  void stop();
  void lose_power();
  bool lingers() const { return lingers_; }
  void set_seeks_largest(bool seeks) { seeks_largest_ = seeks; }
  void command(const runtime::Command& command);

  // It has run every entry that it was given, although its outcomes take time to arrive.
  const ModelServer& server() const { return server_; }
  // If so, the server has stopped short of those entries.
  bool is_halted() const { return halted_; }
  // Once the runtime has got as far as a job that spins, the moment at which that began.
  std::optional<uint64_t> spinning_since() const { return spinning_since_; }
  const Checkpoint& written() const { return written_; }
  // What this life began with, or has since committed.
  const Checkpoint& origin() const { return runs_ahead ? *staged : *committed_; }
  runtime::ServerUse use() const;
  // A silent poison fills a limit that the replica cannot read.
  uint64_t growth() const { return fills_hidden_limit_ ? 2 * kMiB : 0; }
  uint64_t calls() const { return calls_; }
  bool reads_disk() const { return world_.now() < reads_until_; }

  void kill();
  void stall(Duration span);
  void stick_loads(Duration span);
  // This life may yet have it in memory.
  void spoil(const volume::BlockName& block);
  void heal();
  void diverge();
  void crash_server();
  void spoil_memory(uint64_t bytes = 1) { server_.spoil_memory(bytes); }

  std::optional<Checkpoint> staged;  // A peer's, which the disk does not hold yet.
  bool runs_ahead = false;           // From that.
  Index given_up_cut = 0;
  std::vector<Poison> poisons;
  std::set<volume::BlockName> bad_blocks;  // On this machine's disk.
  Costs costs;
  Index furthest = 0;            // The last entry that any life has run.
  Index restored = 0;            // The checkpoint that this life began with.
  uint64_t divergence_odds = 0;  // For each entry.
  Index differs_at = 0;          // Copies that have the same value here differ in the same way.
  Index draws_at = 0;            // Each life that runs this entry keeps a secret of its own.

 private:
  void run(const runtime::Run& run);
  void cut(const runtime::CutCheckpoint& cut);
  void advance_sweep();
  Duration draw_end_of_load(Duration start);
  void load(const volume::Portion& portion, Duration start);
  void await_loads(const runtime::Run& run);
  void commit(const Bytes& image);
  void spin(const Spinning& spinning);
  void die(const Poisoned& poisoned);
  void take_replica_down(const Poisoned& poisoned);
  // Runs `task` on the machine after the work in hand and `work` more, unless the runtime stops.
  void then(Duration work, World::Task task);
  void meanwhile(Duration delay, World::Task task);

  Machine& machine_;
  World& world_;
  Disk& disk_;
  std::optional<Checkpoint>& committed_;
  Callback on_outcome_;
  bool running_ = false;
  bool halted_ = false;
  bool committing_ = false;
  bool lingers_ = false;
  std::optional<uint64_t> spinning_since_;
  std::optional<Poisoned> swelling_;
  bool fills_hidden_limit_ = false;
  bool seeks_largest_ = false;
  Duration writing_until_{};
  bool lacks_memory_ = false;
  uint64_t life_ = 0;
  ModelServer server_;
  std::optional<Bytes> next_program_;  // Once it has run a Switch.
  Checkpoint written_;
  std::optional<Index> sweeps_after_;
  Duration busy_until_{};
  uint64_t calls_ = 0;
  std::map<volume::Portion, Duration> load_ends_;
  Duration loads_stuck_until_{};
  Duration reads_until_{};
};

}  // namespace understudy::simulation
