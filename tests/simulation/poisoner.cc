#include "tests/simulation/poisoner.h"

namespace understudy::simulation {

namespace {

// Eight Kills in a row rightly end the whole server, and each poison may take two.
constexpr size_t kMostMildPoisons = 3;

}  // namespace

Poisoner::Poisoner(Cluster& cluster, bool in_cuts)
    : cluster_(cluster),
      random_(cluster.world.random),
      kind_(static_cast<Kind>(random_.between(0, static_cast<uint64_t>(Kind::kOnCrowdedMachines)))),
      special_(cluster.replicas[random_.below(kReplicas)]) {
  if (in_cuts) kind_ = Kind::kInTwoReplicasCuts;
}

void Poisoner::strike() {
  using enum Kind;
  if (!dealt_.empty() && kind_ == kTwoByCoincidence) return;
  if (dealt_.size() == kMostMildPoisons && !ends_the_server()) return;
  cluster_.world.count("poisoned connection");
  Poison poison{.port = cluster_.clients.open_eager(),
                .offset = random_.below(10 * kEagerRequest),
                .hides = kind_ == kBlameIsWrong,
                .crowds = kind_ == kOnCrowdedMachines,
                .takes_replica = kind_ == kWholeReplicas};
  cluster_.world.trace("port {} is poisoned, in way {}", poison.port, static_cast<int>(kind_));
  if (kind_ == kBlameIsWrong && special_.slot() == 0)
    poison.takes_replica = poison.is_silent = true;
  if (kind_ == kTwoByCoincidence) poison.times = 1;
  if (kind_ == kAtChangingPoints) poison.jitter = 3 * kEagerRequest;
  if (kind_ == kInCuts || kind_ == kInTwoReplicasCuts) poison.strikes = Poison::Strikes::kCut;
  if (kind_ == kInRestores) poison.strikes = Poison::Strikes::kRestore;
  if (kind_ >= kEverywhere && kind_ < kInRestores) cluster_.clients.forgive_reset(poison.port);

  const bool spares_one = kind_ == kTwoByCoincidence || kind_ == kTwoReplicas ||
                          kind_ == kInRestores || kind_ == kInTwoReplicasCuts;
  for (ReplicaMachine& replica : cluster_.replicas) {
    if (&replica == &special_ ? spares_one : kind_ == kOneReplica) continue;
    if (kind_ == kAtDifferentPoints) poison.offset = random_.below(10 * kEagerRequest);
    if (!replica.runtime.poisons.empty()) poison.luck = replica.runtime.poisons.front().luck;
    replica.runtime.poisons.push_back(poison);
  }
  if (dealt_.empty() && kind_ == kInTwoReplicasCuts) watch_the_spared(cluster_.world.now());
  dealt_.push_back(poison);
}

void Poisoner::wait_out() {
  const auto is_spent = [this](const Poison& poison) {
    return !cluster_.clients.is_live(poison.port) ||
           cluster_.clients.received(poison.port) > (poison.offset + 1) * kReplyBytesPerByte;
  };
  if (!ends_the_server()) return;
  cluster_.world.run_until([&] { return std::ranges::all_of(dealt_, is_spent); }, 60s);
}

// While the only replica that can cut stays away, nothing but a Kill bounds the log.
void Poisoner::watch_the_spared(Duration sound_at) {
  const Duration now = cluster_.world.now();
  if (cluster_.after(special_, 1).runtime.poisons.empty()) return;
  if (special_.is_up() && special_.status().counts && special_.status().role != "rebuilding")
    sound_at = now;
  if (now - sound_at > 3s) {
    cluster_.world.count("the only replica that can cut stayed away");
    excused_ = true;
    return cluster_.clients.forgive_resets();
  }
  cluster_.world.after(50ms, [this, sound_at] { watch_the_spared(sound_at); });
}

void Poisoner::cure() {
  for (ReplicaMachine& replica : cluster_.replicas) replica.runtime.poisons.clear();
}

// The replica that is spared must serve meanwhile, or else `status` must say what the others lack.
void Poisoner::cure_machines() {
  if (kind_ != Kind::kInRestores && kind_ != Kind::kOnCrowdedMachines) return;
  cluster_.world.run_for(60s);
  const auto serves_or_says_why = [this, commits = cluster_.auditor.order.commits()] {
    if (cluster_.primary() && cluster_.auditor.order.commits() > commits) return true;
    const std::string said = cluster_.describe();
    const auto says = [&](const char* words) { return said.find(words) != std::string::npos; };
    if (says("restart --force") || says("understudy trust")) return true;
    const bool has_no_copy = special_.status().role == "rebuilding";
    return says("keeps dying") && (kind_ == Kind::kOnCrowdedMachines || has_no_copy);
  };
  for (int left = 300; !serves_or_says_why(); cluster_.world.run_for(100ms)) {
    if (--left == 0)
      throw Violation("machines that lack something stall the group{}", cluster_.describe());
  }
  cure();
}

bool Poisoner::cure_cuts() {
  if (kind_ == Kind::kInTwoReplicasCuts) cure();
  return kind_ == Kind::kInTwoReplicasCuts;
}

}  // namespace understudy::simulation
