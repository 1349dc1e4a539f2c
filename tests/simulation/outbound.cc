#include "tests/simulation/outbound.h"

namespace understudy::simulation {
namespace {

using Peer = const tcp::ModelClient&;

struct Stage {
  const char* name;
  bool (*has_begun)(Peer);
};

constexpr Stage kStages[] = {
    {"before its SYN arrives", [](Peer) { return true; }},
    {"in its handshake", [](Peer peer) { return peer.was_dialled(); }},
    {"once it is open", [](Peer peer) { return peer.connected(); }},
    {"amid data", [](Peer peer) { return peer.written().size() > kEagerRequest; }},
    {"as it closes", [](Peer peer) { return peer.written().size() > 2 * kEagerRequest; }},
    {"after its FIN", [](Peer peer) { return peer.input_ended(); }},
};

void strike(Cluster& cluster, Nemesis& nemesis) {
  Random& random = cluster.world.random;
  ReplicaMachine* primary = cluster.primary();
  if (!primary || random.one_in(6)) {
    for (ReplicaMachine& replica : cluster.replicas) nemesis.restart(replica);
  } else if (random.one_in(3)) {
    primary->pause(random.between(300ms, 3s));
  } else {
    nemesis.restart(*primary);
  }
}

}  // namespace

uint16_t strike_an_outbound_connection(Cluster& cluster, Nemesis& nemesis) {
  World& world = cluster.world;
  const uint16_t port = cluster.clients.await_dial();
  Peer peer = cluster.clients.tcp_of(port);
  order_dial(nemesis, port);
  const Stage* stage = &kStages[world.random.below(std::size(kStages))];
  world.run_until([&] { return stage->has_begun(peer); }, 5s);
  world.run_for(world.random.spread(1us, 3ms));
  for (stage = std::end(kStages) - 1; !stage->has_begun(peer);) --stage;
  world.count(fmt::format("outbound connection struck {}", stage->name));
  strike(cluster, nemesis);
  return port;
}

}  // namespace understudy::simulation
