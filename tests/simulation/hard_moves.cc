#include "tests/simulation/hard_moves.h"

namespace understudy::simulation {
namespace {

class HardMove {
 public:
  HardMove(Cluster& cluster, Nemesis& nemesis, uint16_t port)
      : cluster_(cluster), nemesis_(nemesis), port_(port) {
    newcomer_.file = cluster_.places();
    newcomer_.file[slot_] = place_;
    newcomer_.address = place_.address;
    newcomer_.start();
    world_.run_for(1s);  // The replicas tell each other how they are.
  }

  void run() {
    if (cluster_.gateways.size() > 1 && random_.one_in(6)) return move_beside_new_gateways();
    if (random_.one_in(6)) return lose_the_primary_with_its_draft();
    random_.one_in(4) ? move_beside_a_weak_stayer() : cut_power();
  }

  void lose_a_stayer() {
    ask();
    expect("a move begins", 2s, 10us,
           [&] { return stayer_.core().seating().seats().of[slot_].moves > 0; });
    primary_.crash();
    expect_service("a live majority waits amid a move", 10s);
  }

 private:
  const Seat& seat() const { return primary_.core().seating().seats().of[slot_]; }

  void ask(bool is_dead = false) {
    for (ReplicaMachine* each : {&primary_, &stayer_}) {
      each->order([slot = slot_, to = place_, is_dead](replica::Core& core, Instant now) {
        if (core.node().leader()) core.requests().move(slot, to, is_dead, now);
      });
    }
  }

  void expect(std::string_view what, Duration limit, Duration poll, const auto& condition) {
    for (const Duration end = world_.now() + limit; !condition(); world_.run_for(poll)) {
      if (world_.now() >= end) throw Violation("{}: not in time{}", what, cluster_.describe());
    }
  }

  void expect_service(std::string_view what, Duration limit) {
    const size_t target = cluster_.clients.received(port_) + 3 * kEagerRequest * kReplyBytesPerByte;
    expect(what, limit, 10ms, [&] { return cluster_.clients.received(port_) >= target; });
  }

  void part(const std::vector<const Machine*>& inside) {
    for (const Machine* other : cluster_.machines()) {
      if (std::ranges::count(inside, other) != 0) continue;
      for (const Machine* one : inside) {
        cluster_.network.cut(*one, *other, 1h);
        cluster_.network.cut(*other, *one, 1h);
      }
    }
  }

  // At any step, everywhere or on one machine that stays and runs a gateway.
  void cut_power() {
    ask();
    const uint64_t step = random_.below(3);
    expect("a move goes on", 2s, 10us, [&] {
      if (seat().moves == 0) return false;
      return step == 0 || seat().settled || (step == 1 && seat().ruling() == Ruling::kApproved);
    });
    world_.run_for(random_.spread(1us, 5ms));
    if (random_.one_in(2)) {
      for (Machine* machine : cluster_.machines()) nemesis_.restart(*machine);
    } else {
      nemesis_.restart(random_.one_in(2) ? primary_ : stayer_);
      nemesis_.restart(cluster_.gateways.front());
    }
    nemesis_.wait_out();
    expect_service("promise 6: connections resume after a power loss amid a move", 90s);
    expect("a move ends by itself", 5s, 10ms, [&] { return primary_.is_up() && seat().settled; });
    world_.count(seat().place == place_ ? "move outlasted a power loss"
                 : seat().moves > 0     ? "move withdrawn"
                                        : "move forgotten");
    if (seat().place == place_) cluster_.swap_with_spare(slot_);
  }

  // The group goes on without it, and the operator takes the newcomer away.
  void lose_the_primary_with_its_draft() {
    ask();
    expect("a move begins", 2s, 1us, [&] { return seat().moves > 0; });
    part({&primary_});
    cluster_.network.sever_links_of(primary_);
    world_.run_for(random_.spread(10ms, 2s));
    const bool restarts = random_.one_in(2);
    if (restarts) primary_.crash();
    newcomer_.crash();
    expect_service("promise 4: two replicas serve", 1500ms);
    world_.run_for(1s);
    cluster_.network.heal();
    if (restarts) primary_.start();
    world_.run_for(3s);
    if (seat().moves > 0) throw Violation("a move that was given up has come back");
    world_.count("move given up");
  }

  void move_beside_a_weak_stayer() {
    constexpr Duration kFault = 8s;
    if (random_.one_in(2)) {
      stayer_.disk.stick(kFault);
      world_.run_for(random_.spread(1us, 2s));
    } else {
      for (const GatewayMachine& gateway : cluster_.gateways)
        cluster_.network.cut(gateway, stayer_, kFault);
      world_.run_for(2s);
    }
    for (int left = 8; left > 0; --left) {
      ask();
      world_.run_for(500ms);
      expect_service("promise 4: a move stops no group that serves", 1500ms);
    }
    world_.run_for(kFault);
    world_.count("move beside a weak replica tested");
  }

  // The old holder and the earlier gateway could vouch for a replica that has lost its disk.
  void move_beside_new_gateways() {
    const GatewayMachine& earlier = cluster_.gateways.front();
    for (ReplicaMachine& replica : cluster_.replicas) replica.list_gateways(1);
    world_.run_for(1s);
    part({&earlier, &holder_});
    for (ReplicaMachine* each : {&primary_, &stayer_})
      each->list_gateways(cluster_.gateways.size());
    for (int left = 10; left > 0; --left) {
      ask();
      world_.run_for(500ms);
    }
    if (seat().settled && seat().moves > 0)
      throw Violation("a seat has moved, and only new gateways know of it");
    holder_.is_destroyed = true;
    holder_.crash();
    expect("the operator's word moves a seat", 10s, 100ms, [&] {
      ask(true);
      return seat().settled && seat().place == place_;
    });
    cluster_.swap_with_spare(slot_);
    cluster_.network.heal();
    world_.count("move beside new gateways tested");
  }

  Cluster& cluster_;
  Nemesis& nemesis_;
  const uint16_t port_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random;
  ReplicaMachine& primary_ = *cluster_.primary();
  ReplicaMachine& holder_ = cluster_.after(primary_, random_.between(1, 2));
  const Slot slot_ = holder_.slot();
  ReplicaMachine& stayer_ = cluster_.replicas[replica::third_of(slot_, primary_.slot())];
  ReplicaMachine& newcomer_ = cluster_.spares[slot_];
  const Place place_{holder_.place().name, {0x0a000101U, 7400}};
};

}  // namespace

void move_amid_a_fault(Cluster& cluster, Nemesis& nemesis, uint16_t port) {
  HardMove(cluster, nemesis, port).run();
}

void move_beside_a_death(Cluster& cluster, Nemesis& nemesis, uint16_t port) {
  HardMove(cluster, nemesis, port).lose_a_stayer();
}

}  // namespace understudy::simulation
