// One group, its gateways and its clients, in a world drawn from one seed.
#pragma once

#include <boost/ptr_container/ptr_vector.hpp>

#include "tests/simulation/clients.h"

namespace understudy::simulation {

// Limits that last through faults and calm alike. A seed has none, or some of them.
struct Strain {
  static Strain draw(Random& random);

  std::string describe() const;
  bool is_none() const { return disk_bytes_per_second == 0; }

  uint64_t link_bytes_per_second = 0;
  Duration longest_queue{};
  uint64_t loss_odds = 0;
  std::optional<Slot> lossy_replica;  // Otherwise every path loses.
  uint64_t disk_bytes_per_second = 0;
  Duration time_per_kib{};
  Duration cut{};
  uint64_t image_bytes = 0;
};

class Cluster {
 public:
  explicit Cluster(World& world);

  // Gives each seat a spare machine. Call it before the network's conditions are drawn.
  void add_spares();
  // From now on that seat's spare is meant to hold it, and the other machine is the spare.
  void swap_with_spare(Slot slot) { std::swap(replicas.base()[slot], spares.base()[slot]); }
  // The file as the operator means it to be.
  Places places() const;

  // Starts every machine that is down.
  void start();
  // Draws delays, losses and speeds.
  void make_rough();
  // As in a healthy data centre.
  void make_calm();

  // Replicas, then gateways, then spares.
  std::vector<Machine*> machines();
  ReplicaMachine& after(const ReplicaMachine& replica, uint64_t steps = 1);
  // The one that serves the highest epoch.
  ReplicaMachine* primary();
  // Whether one replica serves, every running one is ready, and every gateway carries packets.
  bool is_healthy();
  Epoch highest_epoch() const;
  bool every_gateway_is_witness() const;
  // What `understudy status` would say.
  bool is_protected();
  std::string describe();

  World& world;
  Strain strain;  // It takes effect with the next make_rough() or make_calm().
  Network network{world};
  Auditor auditor{world};
  boost::ptr_vector<ReplicaMachine> replicas;
  boost::ptr_vector<ReplicaMachine> spares;  // None, or one for each seat.
  std::deque<GatewayMachine> gateways;
  Clients clients{world, auditor, gateways};

 private:
  void add_replica(boost::ptr_vector<ReplicaMachine>& list, Slot slot);
  void set_path(const Machine& from, const Machine& to, Conditions conditions);
  void set_speeds(ReplicaMachine& replica, Duration disk_latency, Duration time_per_entry) const;

  replica::Settings settings_;
};

}  // namespace understudy::simulation
