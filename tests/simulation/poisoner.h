// The fault of a client that kills runtimes. Each run has one kind of it, and the
// group must get past it alone, and may reset no more connections than that kind calls for.
#pragma once

#include "tests/simulation/cluster.h"

namespace understudy::simulation {

class Poisoner {
 public:
  // `in_cuts`: in those of two replicas, instead of in any way.
  Poisoner(Cluster& cluster, bool in_cuts);

  // Opens a connection, which turns deadly after a while.
  void strike();
  // Whether the whole server may have to be killed.
  bool ends_the_server() const { return kind_ == Kind::kBlameIsWrong || kind_ == Kind::kInCuts; }
  // Whether one replica may be alone in being able to run the log.
  bool singles_one_out() const {
    return kind_ == Kind::kTwoReplicas || kind_ == Kind::kAtDifferentPoints ||
           kind_ == Kind::kInRestores;
  }
  // Whether it takes luck for a replay to get as far as an earlier life did.
  bool needs_luck() const { return kind_ == Kind::kAtChangingPoints; }
  // The server is not killed for replicas that lack what another has, so in the end they are cured.
  void cure_machines();
  // Those that can only copy checkpoints are cured later. Returns whether there were any.
  bool cure_cuts();
  bool has_excused_resets() const { return excused_; }
  // Until every poisoned connection has done its harm.
  void wait_out();

 private:
  enum class Kind : uint8_t {
    // Nothing may be killed.
    kOneReplica,
    kTwoByCoincidence,
    // Only the poisoned session may be.
    kEverywhere,
    kWholeReplicas,
    kTwoReplicas,
    kAtDifferentPoints,
    kAtChangingPoints,
    // Anything may be.
    kBlameIsWrong,
    kInCuts,
    // Again nothing.
    kInRestores,
    kInTwoReplicasCuts,
    kOnCrowdedMachines,
  };

  void cure();
  void watch_the_spared(Duration sound_at);

  Cluster& cluster_;
  Random& random_;
  Kind kind_;
  ReplicaMachine& special_;  // The only one that dies, or the only one that is spared.
  std::vector<Poison> dealt_;
  bool excused_ = false;
};

}  // namespace understudy::simulation
