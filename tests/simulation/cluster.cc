#include "tests/simulation/cluster.h"

#include <algorithm>

namespace understudy::simulation {
namespace {

// Two clocks then differ by up to 6%, which is all that a lease allows for.
constexpr int64_t kLargestDrift = 29'000;

Endpoint address_of(Slot number) {
  return {0x0a000001U + number, 7400};
}

}  // namespace

Strain Strain::draw(Random& random) {
  Strain strain;
  if (random.one_in(2)) {
    strain.link_bytes_per_second = random.spread(1 * kMiB, 100 * kMiB);
    strain.longest_queue = random.spread(1ms, 100ms);
  }
  if (random.one_in(2)) {
    strain.loss_odds = random.one_of<uint64_t>({1000, 100, 30, 20});
    if (random.one_in(2)) strain.lossy_replica = random.below(kReplicas);
  }
  strain.disk_bytes_per_second = random.spread(4 * kMiB, 1 * kGiB);
  if (random.one_in(2)) strain.time_per_kib = random.spread(1us, 200us);
  if (random.one_in(2)) {
    strain.cut = random.between(40ms, 350ms);
    strain.image_bytes = random.spread(100 * kKiB, strain.disk_bytes_per_second);
    if (strain.link_bytes_per_second != 0)
      strain.image_bytes = std::min(strain.image_bytes, 2 * strain.link_bytes_per_second);
  }
  return strain;
}

std::string Strain::describe() const {
  return fmt::format(
      "links {} KiB/s with {} ms of queue, losing 1 in {}{}; disks {} KiB/s; servers {} us/KiB; "
      "cuts {} ms, of {} KiB",
      link_bytes_per_second / kKiB, longest_queue / 1ms, loss_odds,
      lossy_replica ? fmt::format(" at replica {}", *lossy_replica) : "",
      disk_bytes_per_second / kKiB, time_per_kib / 1us, cut / 1ms, image_bytes / kKiB);
}

Cluster::Cluster(World& given) : world(given) {
  Random& random = world.random;
  replica::Settings settings{.names = {"a", "b", "c"},
                             .virtual_address = kServerEndpoint.address,
                             .log_size = random.spread(400 * kKiB, 40 * kMiB),
                             .first_primary = static_cast<Slot>(random.below(kReplicas))};
  if (random.one_in(3)) settings.log_window = random.spread(256 * kKiB, 4 * kMiB);
  // Its clients send too little to prove any path wide enough for the usual figure.
  if (!random.one_in(4)) settings.burst_bytes = random.spread(1, 1 * kKiB);
  for (tcp::Route route = random.between(1, 3); route > 0; --route) {
    settings.gateways.push_back({route});
    gateways.emplace_back(world, auditor, route,
                          [this](Bytes packet) { clients.carry_to_client(std::move(packet)); });
  }
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    settings.listed[slot] = {settings.names[slot], address_of(slot)};
  }
  for (GatewayMachine& gateway : gateways) {
    gateway.file = settings.listed;
    gateway.set_largest_drift(kLargestDrift);
  }
  settings_ = settings;
  for (Slot slot = 0; slot < kReplicas; ++slot) add_replica(replicas, slot);
  clients.habits = {.at_once = random.between(1, 6),
                    .largest_request = random.spread(100, 100'000),
                    .longest_thought = random.between(50ms, 500ms)};
}

void Cluster::add_replica(boost::ptr_vector<ReplicaMachine>& list, Slot slot) {
  const auto number = static_cast<Slot>(replicas.size() + spares.size());
  replica::Settings settings = settings_;
  settings.slot = slot;
  settings.machine = number;
  settings.listed[slot].address = address_of(number);
  list.push_back(std::make_unique<ReplicaMachine>(network, auditor, settings, number));
  ReplicaMachine& added = list.back();
  added.set_largest_drift(kLargestDrift);
  for (auto* others : {&replicas, &spares}) {
    for (ReplicaMachine& other : *others) {
      if (other.slot() != slot) ReplicaMachine::connect(other, added);
    }
  }
  for (GatewayMachine& gateway : gateways) gateway.connect(added);
}

void Cluster::add_spares() {
  for (Slot slot = 0; slot < kReplicas; ++slot) add_replica(spares, slot);
}

Places Cluster::places() const {
  Places meant;
  for (const ReplicaMachine& replica : replicas)
    meant[replica.slot()] = replica.file[replica.slot()];
  return meant;
}

void Cluster::start() {
  for (ReplicaMachine& replica : replicas) replica.start();
  for (GatewayMachine& gateway : gateways) gateway.start();
  clients.start();
}

void Cluster::set_path(const Machine& from, const Machine& to, Conditions conditions) {
  conditions.bytes_per_second = strain.link_bytes_per_second;
  conditions.longest_queue = strain.longest_queue;
  conditions.cuts = network.between(from, to).cuts;
  conditions.narrowings = network.between(from, to).narrowings;
  const Machine* lossy = strain.lossy_replica ? &replicas[*strain.lossy_replica] : &from;
  if (lossy == &from || lossy == &to) conditions.loss_odds = strain.loss_odds;
  network.between(from, to) = conditions;
}

void Cluster::set_speeds(ReplicaMachine& replica, Duration disk_latency,
                         Duration time_per_entry) const {
  replica.disk.latency = disk_latency;
  replica.disk.bytes_per_second = strain.disk_bytes_per_second;
  replica.runtime.costs = {time_per_entry, strain.time_per_kib, 100us + strain.cut,
                           strain.image_bytes, 4 * disk_latency};
}

void Cluster::make_rough() {
  Random& random = world.random;
  const auto farthest = random.one_of<Duration>({200us, 2ms, 2ms, 50ms});
  const auto resend_odds = random.one_of<uint64_t>({0, 0, 1000, 200});
  for (Machine* from : machines()) {
    for (Machine* to : machines()) {
      set_path(*from, *to,
               {random.spread(20us, farthest), random.spread(1us, farthest), resend_odds});
    }
  }
  network.link_timeout = random.between(500ms, 2s);
  for (ReplicaMachine& replica : replicas) {
    const Duration disk_latency = random.spread(50us, 20ms);
    set_speeds(replica, disk_latency, random.spread(10us, 1ms));
  }
  clients.weather = {.delay = random.spread(50us, 50ms),
                     .jitter = random.one_in(2) ? 0ms : random.spread(10us, 50ms),
                     .loss_odds = random.one_of<uint64_t>({0, 100, 20}),
                     .duplication_odds = random.one_of<uint64_t>({0, 50}),
                     .reroute_odds = random.one_of<uint64_t>({0, 200, 10})};
}

void Cluster::make_calm() {
  for (Machine* from : machines()) {
    for (Machine* to : machines()) set_path(*from, *to, {});
  }
  for (ReplicaMachine& replica : replicas) set_speeds(replica, 300us, 30us);
  clients.weather = {};
}

std::vector<Machine*> Cluster::machines() {
  std::vector<Machine*> all;
  for (ReplicaMachine& replica : replicas) all.push_back(&replica);
  for (GatewayMachine& gateway : gateways) all.push_back(&gateway);
  for (ReplicaMachine& spare : spares) all.push_back(&spare);
  return all;
}

ReplicaMachine& Cluster::after(const ReplicaMachine& replica, uint64_t steps) {
  return replicas[(replica.slot() + steps) % kReplicas];
}

ReplicaMachine* Cluster::primary() {
  ReplicaMachine* found = nullptr;
  for (ReplicaMachine& replica : replicas) {
    if (!replica.is_serving()) continue;
    if (!found || replica.core().node().epoch() > found->core().node().epoch()) found = &replica;
  }
  return found;
}

Epoch Cluster::highest_epoch() const {
  Epoch highest = 0;
  for (const ReplicaMachine& replica : replicas) {
    if (replica.is_up()) highest = std::max(highest, replica.core().node().epoch());
  }
  return highest;
}

bool Cluster::every_gateway_is_witness() const {
  return std::all_of(gateways.begin(), gateways.end(), std::mem_fn(&GatewayMachine::is_witness));
}

bool Cluster::is_healthy() {
  const ReplicaMachine* serving = primary();
  return serving &&
         std::all_of(gateways.begin(), gateways.end(), std::mem_fn(&GatewayMachine::is_carrying)) &&
         std::all_of(replicas.begin(), replicas.end(), [&](const ReplicaMachine& replica) {
           return !replica.is_up() || (replica.status().why_not_ready.empty() &&
                                       replica.status().epoch == serving->status().epoch);
         });
}

bool Cluster::is_protected() {
  const ReplicaMachine* serving = primary();
  return serving && serving->status().gateways_reached > 0 &&
         std::ranges::all_of(replicas, [](const ReplicaMachine& replica) {
           return replica.is_up() && replica.status().why_not_ready.empty();
         });
}

std::string Cluster::describe() {
  std::string text = strain.is_none() ? "" : "\n  strain: " + strain.describe();
  for (const ReplicaMachine& replica : replicas) {
    if (!replica.is_up()) continue;
    const replica::Status status = replica.status();
    text += fmt::format("\n  {}: {} in epoch {}; {} {}", replica.name(), status.role, status.epoch,
                        status.why_not_ready, status.nondeterminism);
  }
  for (const ReplicaMachine& spare : spares) {
    if (spare.is_up())
      text += fmt::format("\n  displaced {}: {}", spare.name(), spare.status().role);
  }
  return text;
}

}  // namespace understudy::simulation
