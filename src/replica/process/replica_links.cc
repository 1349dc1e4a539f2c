#include "replica/process/replica_links.h"

namespace understudy::replica {

void ReplicaLinks::configure() {
  peers_.configure(membership_);
  gateways_.configure(membership_.settings().gateways);
}

void ReplicaLinks::accept(const link::Hello& hello, link::Link link) {
  if (hello.purpose == link::Purpose::kJob) return jobs_.accept(std::move(link));
  const std::optional<Slot> peer = membership_.slot_of(hello.sender);
  const Route route = route_of(hello.sender);
  if (peer && peer < membership_.slot) {
    if (peers_.accept(*peer, hello.purpose, std::move(link))) return;
  } else if (gateways_.knows(route)) {
    if (gateways_.accept(route, hello.purpose, std::move(link))) return;
  }
  throw Error(
      "the configuration of {} does not list {} in that role; give every node the same file",
      membership_.name, hello.sender);
}

void ReplicaLinks::turn(Instant now) {
  peers_.turn(now);
  jobs_.turn();
}

}  // namespace understudy::replica
