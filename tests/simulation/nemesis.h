// Injects random faults. It keeps to what the promises assume: one replica at a time is without
// its disk's latest contents. Every fault ends by itself.
#pragma once

#include "tests/simulation/poisoner.h"

namespace understudy::simulation {

class Nemesis {
 public:
  using Fault = std::function<void(ReplicaMachine&)>;

  explicit Nemesis(Cluster& cluster);

  // In every run from now on, each copy of it keeps diverging.
  void make_the_server_vary() { server_varies_ = true; }
  // Each run leaves out some kinds of fault, so that the others meet more often.
  void run(bool with_deadly_cuts = false);
  // Mixes those with faults of the machines and the network, and leaves the server alone.
  void run_with(std::vector<Fault> faults);
  // Returns once every fault has ended.
  void wait_out();
  void restart(Machine& machine);
  void restart_cleanly(ReplicaMachine& replica);
  // Does nothing if the promises would not cover it.
  void lose_disk(ReplicaMachine& replica);
  bool may_lose_disk(ReplicaMachine& replica);
  // Another disk may be lost once the last one has been made up for.
  void notice_repair();
  // To the promises, a seat's new machine is one that has lost its disk.
  void note_newcomer(ReplicaMachine& replica);
  void back_up(const ReplicaMachine& replica);
  void spare_the_gateways() { spares_gateways_ = true; }
  // How long a fault lasts. wait_out() waits for it.
  Duration any_span();
  void tell_job(runtime::JobId job, size_t bytes = 0);
  // Only the first call has any effect.
  void flood();
  void lose_a_block();
  // Call it once the machines and the network are calm.
  void relent() {
    if (!poisoner_) return;
    poisoner_->wait_out();
    poisoner_->cure_machines();
  }
  bool cure_cuts() { return poisoner_ && poisoner_->cure_cuts(); }

  bool has_lost_a_disk() const { return lost_ != nullptr; }
  bool has_caused_divergence() const { return diverged_; }
  void forget_divergence() { diverged_ = false; }
  // A replica whose cuts were deadly puts the next off, even once the poison is gone.
  bool has_poisoned() const { return poisoner_.has_value(); }
  bool replays_need_luck() const { return poisoner_ && poisoner_->needs_luck(); }
  bool has_ended_the_server() const {
    return ended_ || (poisoner_ && poisoner_->has_excused_resets());
  }

 private:
  struct Backup {
    DiskImage image;
    std::optional<Checkpoint> checkpoint;
  };

  std::vector<Fault> choose_machine_faults();
  std::vector<Fault> choose_faults(bool with_deadly_cuts);
  void inject(const std::vector<Fault>& faults, uint64_t count);
  void add_divergence(std::vector<Fault>& faults);
  void watch_lone_crash();
  void add_exits(std::vector<Fault>& faults);
  void add_poison(std::vector<Fault>& faults, bool in_cuts);
  Machine& any_machine();
  void await_a_telling_moment();
  void isolate(const Machine& machine, bool gateways_too);
  void lose_a_side(GatewayMachine& gateway);
  void leave_a_laggard_and_a_lost_disk(ReplicaMachine& absent);
  void forget_unseen_commits(ReplicaMachine& absent);
  void lose_an_entry_that_has_run();

  Cluster& cluster_;
  World& world_;
  Random& random_;
  std::array<std::optional<Backup>, kReplicas> backups_;
  ReplicaMachine* lost_ = nullptr;  // The one that has not yet made up for its disk.
  std::optional<Poisoner> poisoner_;
  bool server_varies_ = false;
  bool diverged_ = false;
  bool ended_ = false;
  bool spares_gateways_ = false;  // From restarts.
  bool flooded_ = false;
  bool job_spins_ = false;
  Duration quiet_at_{};
};

}  // namespace understudy::simulation
