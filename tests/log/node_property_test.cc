// Random faults against three Nodes. LOG_SEEDS=first-last chooses the seeds; one alone is traced.
#include <gtest/gtest.h>

#include "tests/log/cluster.h"

namespace understudy::log::testing {
namespace {

class Trial {
 public:
  Trial(uint64_t seed, bool traced) : cluster_(seed, 1 + seed % 2, traced) {
    Options& options = cluster_.options;
    options.window_bytes = random_.spread(4000, 100'000);
    options.batch_bytes = random_.spread(3000, 10'000);
    options.cache_bytes = random_.spread(1, 50'000);
    options.retain_bytes = random_.spread(1, 4'000'000);
    cluster_.workload.interval = random_.between(2ms, 30ms);
    cluster_.workload.checkpoint_odds = random_.between(3, 100);
    cluster_.workload.longest_write_delay = random_.one_of<Duration>({0ms, 2ms, 20ms});
    cluster_.network.link_timeout = random_.between(100ms, 2s);
    const Duration farthest = random_.one_of<Duration>({200us, 2ms, 30ms});
    for (Machine* from : cluster_.machines()) {
      from->set_largest_drift(20'000);
      for (Machine* to : cluster_.machines()) {
        cluster_.network.between(*from, *to) = {random_.spread(20us, farthest),
                                                random_.spread(1us, farthest),
                                                random_.one_of<uint64_t>({0, 0, 500})};
      }
    }
    for (Replica& replica : cluster_.replicas) replica.disk.latency = random_.spread(50us, 20ms);
  }

  World& world() { return cluster_.world; }

  void run() {
    cluster_.start();
    // With several disks lost at once the group may stall for good, but must still not lie.
    const bool reckless = random_.one_in(10);
    inflict([&] { any_fault(reckless); });
    for (Machine* machine : cluster_.machines()) machine->start();
    if (!cluster_.settles(20s)) {
      if (reckless) return;
      if (!operator_steps_in()) throw Violation("the group does not recover: {}", obstacles());
    }
    Replica& dead = any_replica();
    dead.crash();
    inflict([&] { restart(cluster_.after(dead, static_cast<int>(random_.between(1, 2)))); });
    if (!cluster_.settles(20s)) throw Violation("two replicas do not recover: {}", obstacles());
  }

 private:
  struct Backup {
    simulation::DiskImage image;
    std::optional<Base> checkpoint;
  };

  Replica& any_replica() { return cluster_.replicas[random_.below(kReplicas)]; }
  Machine& any_machine() { return *cluster_.machines()[random_.below(cluster_.machines().size())]; }
  Duration any_span() { return random_.spread(5ms, 3s); }

  std::string obstacles() {
    std::string text;
    for (Replica& replica : cluster_.replicas) {
      if (replica.is_up())
        text += fmt::format("\n{}: {}", replica.name(), replica.node().obstacle());
    }
    return text;
  }

  // A lost disk may take with it an entry that only it had. Unless the gateways can say that no
  // client saw the entry, the group rightly waits.
  bool operator_steps_in() {
    const auto& gateways = cluster_.gateways;
    if (!lost_ ||
        std::all_of(gateways.begin(), gateways.end(), std::mem_fn(&Gateway::is_witness)) ||
        obstacles().find("understudy trust") == std::string::npos) {
      return false;
    }
    world().count("operator's trust needed");
    const Trust trust = cluster_.survey();
    for (Replica& replica : cluster_.replicas) replica.trust(trust);
    return cluster_.settles(20s);
  }

  void inflict(const std::function<void()>& fault) {
    for (uint64_t left = random_.spread(1, 60); left > 0; --left) {
      fault();
      // Faults that land inside an election find the most.
      if (random_.one_in(3)) {
        const Epoch before = highest_epoch();
        world().run_until([&] { return highest_epoch() > before; }, 600ms);
        world().run_for(random_.spread(1us, 20ms));
      } else {
        world().run_for(random_.spread(10us, 1s));
      }
    }
    world().run_for(3s);
  }

  Epoch highest_epoch() {
    Epoch highest = 0;
    for (Replica& replica : cluster_.replicas) {
      if (replica.is_up()) highest = std::max(highest, replica.node().epoch());
    }
    return highest;
  }

  void restart(Machine& machine) {
    if (!machine.is_up()) return;
    machine.crash();
    if (random_.one_in(2)) cluster_.network.sever_links_of(machine);
    world().after(any_span(), [&machine] { machine.start(); });
  }

  // Its disk may later go back to this moment.
  void restart_cleanly(Replica& replica) {
    if (!replica.is_up()) return;
    replica.stop();
    world().run_for(random_.spread(1ms, 200ms));
    restart(replica);
    backups_[replica.slot()] = {replica.disk.image, replica.checkpoint};
  }

  void lose_disk(Replica& replica, bool reckless) {
    const bool another_is_lost = lost_ && lost_ != &replica;
    if (!replica.is_up() || (another_is_lost && !reckless)) return;
    // Its checkpoint could be the only copy of the state.
    const auto has_state = [](Replica& other) { return other.is_up() && other.node().has_state(); };
    if (!reckless &&
        !(has_state(cluster_.after(replica)) && has_state(cluster_.after(replica, 2)))) {
      return;
    }
    restart(replica);
    lost_ = &replica;
    cluster_.note_lost_disk(replica);
    const std::optional<Backup>& backup = backups_[replica.slot()];
    if (backup && !reckless && random_.one_in(2)) {
      world().trace("{} gets an old disk", replica.name());
      world().count("old disk");
      replica.disk.image = backup->image;
      replica.checkpoint = backup->checkpoint;
    } else if (random_.one_in(2)) {
      world().trace("{} is damaged", replica.name());
      replica.disk.damage();
    } else {
      world().trace("{} is wiped", replica.name());
      replica.wipe();
    }
  }

  // Two replicas go on where no gateway hears them. Then one is away, and the other has forgotten.
  void forget_unseen_commits(Replica& absent, bool reckless) {
    Replica& forgetful = cluster_.after(absent, static_cast<int>(random_.between(1, 2)));
    const Duration span = random_.between(100ms, 900ms);
    backups_[forgetful.slot()] = {forgetful.disk.image, forgetful.checkpoint};
    for (Machine* other : cluster_.machines()) {
      if (other == &absent || other == &forgetful) continue;
      for (Machine* inside : {&absent, &forgetful}) cluster_.network.cut(*inside, *other, span);
    }
    world().run_for(span - 1ms);
    cluster_.network.sever_links_of(absent);
    cluster_.network.sever_links_of(forgetful);
    const Duration away = random_.between(1s, 3s);
    for (Machine* other : cluster_.machines()) cluster_.network.cut(absent, *other, away);
    lose_disk(forgetful, reckless);
  }

  // Only the leader and one follower hold it, and one of them restarts before its disk does too.
  void lose_an_entry_that_has_run() {
    Replica* leader = cluster_.leader();
    if (!leader) return;
    const auto step = static_cast<int>(random_.between(1, 2));
    Replica* forgetful = &cluster_.after(*leader, step);
    Replica* runner = leader;
    if (random_.one_in(2)) std::swap(forgetful, runner);
    cluster_.network.cut(*leader, cluster_.after(*leader, kReplicas - step), 1s);
    forgetful->disk.stick(100ms);
    world().run_for(random_.between(1ms, 100ms));
    restart(*forgetful);
    const Duration away = random_.between(1s, 3s);
    for (Machine* other : cluster_.machines()) cluster_.network.cut(*runner, *other, away);
  }

  void any_fault(bool reckless) {
    if (lost_ && lost_->is_whole()) lost_ = nullptr;
    Replica* leader = cluster_.leader();
    Replica& replica = leader && random_.one_in(3) ? *leader : any_replica();
    Machine& machine = any_machine();
    const Duration span = any_span();
    switch (random_.below(17)) {
      case 0:
        return restart(replica);
      case 1:
        return restart(machine);
      case 2:
        return machine.pause(span);
      case 3:
        return cluster_.network.cut(machine, any_machine(), span);
      case 4:
        return cluster_.cut_both_ways(replica, machine, span);
      case 5:
        for (Machine* other : cluster_.machines()) cluster_.cut_both_ways(replica, *other, span);
        return;
      case 6:
        return cluster_.network.sever_any_link();
      case 7:
        return replica.disk.stick(span);
      case 8:
        backups_[replica.slot()] = {replica.disk.image, replica.checkpoint};
        return;
      case 9:
        return replica.order(
            [to = any_replica().slot()](Node& node, Instant now) { node.hand_over(to, now); });
      case 10:
        if (!random_.one_in(3)) return;
        for (Replica& each : cluster_.replicas) restart(each);
        return;
      case 11:
        return forget_unseen_commits(replica, reckless);
      case 12:
        return lose_an_entry_that_has_run();
      case 13:
      case 14:
        return restart_cleanly(replica);
      default:
        return lose_disk(replica, reckless);
    }
  }

  Cluster cluster_;
  simulation::Random& random_ = cluster_.world.random;
  std::array<std::optional<Backup>, kReplicas> backups_;
  Replica* lost_ = nullptr;  // The one that has not yet made up for its disk.
};

TEST(NodeProperty, NothingSeenIsLostAndTheGroupRecovers) {
  uint64_t first = 1;
  uint64_t last = 100;
  const char* chosen = std::getenv("LOG_SEEDS");
  if (chosen && std::sscanf(chosen, "%lu-%lu", &first, &last) == 1) last = first;
  simulation::Tally tally;
  for (uint64_t seed = first; seed <= last; ++seed) {
    Trial trial(seed, first == last);
    try {
      trial.run();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
    for (const auto& [what, count] : trial.world().tally()) tally[what] += count;
  }
  if (first == last) return;
  for (const char* what : {"old disk", "write torn", "unsynced writes lost", "checkpoint installed",
                           "log read back from disk", "delivered entries replaced",
                           "entry lost that had run before its commit"}) {
    EXPECT_GT(tally[what], 0) << what;
  }
  for (const auto& [what, count] : tally) fmt::print("{:10} {}\n", count, what);
}

TEST(NodeProperty, ASeedReplaysExactly) {
  Trial first(5, false);
  Trial second(5, false);
  first.run();
  second.run();
  EXPECT_EQ(first.world().fingerprint(), second.world().fingerprint());
}

}  // namespace
}  // namespace understudy::log::testing
