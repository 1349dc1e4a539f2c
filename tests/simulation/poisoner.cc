#include "tests/simulation/poisoner.h"

namespace understudy::simulation {

namespace {

// Eight Kills in a row rightly end the whole server, and each poison may take two.
constexpr size_t kMostMildPoisons = 3;

}  // namespace

Poisoner::Poisoner(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.world.random),
      kind_(static_cast<Kind>(random_.between(0, static_cast<uint64_t>(Kind::kInRestores)))),
      special_(cluster.replicas[random_.below(kReplicas)]) {}

void Poisoner::strike() {
  using enum Kind;
  if (!dealt_.empty() && kind_ == kTwoByCoincidence) return;
  if (dealt_.size() == kMostMildPoisons && !ends_the_server()) return;
  cluster_.world.count("poisoned connection");
  Poison poison{.port = cluster_.clients.open_eager(),
                .offset = random_.below(10 * kEagerRequest),
                .hides = kind_ == kBlameIsWrong};
  cluster_.world.trace("port {} is poisoned, in way {}", poison.port, static_cast<int>(kind_));
  if (kind_ == kTwoByCoincidence) poison.times = 1;
  if (kind_ == kAtChangingPoints) poison.jitter = 3 * kEagerRequest;
  if (kind_ == kInCuts) poison.strikes = Poison::Strikes::kCut;
  if (kind_ == kInRestores) poison.strikes = Poison::Strikes::kRestore;
  if (kind_ >= kEverywhere) cluster_.clients.forgive_reset(poison.port);

  const bool spares_one =
      kind_ == kTwoByCoincidence || kind_ == kTwoReplicas || kind_ == kInRestores;
  for (ReplicaMachine& replica : cluster_.replicas) {
    if (&replica == &special_ ? spares_one : kind_ == kOneReplica) continue;
    if (kind_ == kAtDifferentPoints) poison.offset = random_.below(10 * kEagerRequest);
    if (!replica.runtime.poisons.empty()) poison.luck = replica.runtime.poisons.front().luck;
    replica.runtime.poisons.push_back(poison);
  }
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

// That is killed only once while two replicas keep dying, even if the next server is poisoned too.
bool Poisoner::has_outlasted_the_whole_server() const {
  const std::optional<runtime::Kill> kill = special_.status().record.last_kill;
  if (!kill || kill->process != runtime::kWholeServer) return false;
  bool dying_since_before = false;
  special_.core().peers().for_each(special_.now(), [&](Slot, const replica::Condition& peer) {
    dying_since_before |= peer.health.last_death && peer.health.last_death->since < kill->until;
  });
  if (dying_since_before) cluster_.world.count("poison outlasted a Kill of the whole server");
  return dying_since_before;
}

void Poisoner::cure_a_lone_victim() {
  if (kind_ != Kind::kInRestores) return;
  cluster_.world.run_for(20s);
  ReplicaMachine& one = cluster_.after(special_, 1);
  ReplicaMachine& other = cluster_.after(special_, 2);
  if (!one.status().why_not_ready.empty() && !other.status().why_not_ready.empty()) {
    cluster_.world.run_for(40s);
    const bool both = !one.status().why_not_ready.empty() && !other.status().why_not_ready.empty();
    if (both && !has_outlasted_the_whole_server()) return;
  }
  one.runtime.poisons.clear();
  other.runtime.poisons.clear();
}

}  // namespace understudy::simulation
