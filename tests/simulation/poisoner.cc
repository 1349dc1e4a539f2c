#include "tests/simulation/poisoner.h"

namespace understudy::simulation {

Poisoner::Poisoner(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.world.random),
      kind_(static_cast<Kind>(random_.between(0, static_cast<uint64_t>(Kind::kInRestores)))),
      special_(cluster.replicas[random_.below(kReplicas)]) {}

void Poisoner::strike() {
  using enum Kind;
  if (std::exchange(has_struck_, true) && kind_ == kTwoByCoincidence) return;
  cluster_.world.count("poisoned connection");
  Poison poison{.port = cluster_.clients.open_eager(),
                .offset = random_.below(10 * kEagerRequest),
                .hides = kind_ == kBlameIsWrong};
  cluster_.world.trace("port {} is poisoned, in way {}", poison.port, static_cast<int>(kind_));
  if (kind_ == kTwoByCoincidence) poison.times = 1;
  if (kind_ == kInCuts) poison.strikes = Poison::Strikes::kCut;
  if (kind_ == kInRestores) poison.strikes = Poison::Strikes::kRestore;
  if (kind_ >= kEverywhere) cluster_.clients.forgive_reset(poison.port);

  const bool spares_one =
      kind_ == kTwoByCoincidence || kind_ == kTwoReplicas || kind_ == kInRestores;
  for (ReplicaMachine& replica : cluster_.replicas) {
    if (&replica == &special_ ? spares_one : kind_ == kOneReplica) continue;
    if (kind_ == kAtDifferentPoints) poison.offset = random_.below(10 * kEagerRequest);
    replica.runtime.poisons.push_back(poison);
  }
}

}  // namespace understudy::simulation
