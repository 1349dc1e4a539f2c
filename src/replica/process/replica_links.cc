#include "replica/process/replica_links.h"

#include "link/transport/sender_name.h"

namespace understudy::replica {

void ReplicaLinks::configure() {
  gateways_.configure(membership_.settings().gateways);
}

void ReplicaLinks::accept(const link::Hello& hello, link::Link link) {
  if (hello.purpose == link::Purpose::kJob) return jobs_.accept(std::move(link));
  if (peers_.accept(hello, link)) return;
  const auto& gateways = membership_.config.gateways;
  const auto gateway = std::ranges::find_if(gateways, [&](const config::Node& node) {
    return link::is_name_at(hello.sender, node.name, node.address);
  });
  if (gateway != gateways.end()) {
    if (gateways_.accept(route_of(gateway->name), hello.purpose, std::move(link))) return;
  }
  throw Error(
      "the configuration of {} does not list {} in that role; give every node the same file, "
      "or stop this one if it has been replaced",
      membership_.name, hello.sender);
}

void ReplicaLinks::turn(Instant now) {
  peers_.turn(now);
  gateways_.turn(now);
  jobs_.turn();
}

}  // namespace understudy::replica
