#include "replica/gateway_traffic.h"

namespace understudy::replica {
namespace {

// Short queues keep replies from waiting behind downloads: the stack chooses what goes next.
constexpr size_t kMostQueuedOutput = 256 * kKiB;
constexpr size_t kMostPendingEvents = 2 * kMiB;
// How long news of a settled batch waits for packets to ride with.
constexpr Duration kSettleDelay = 10ms;

}  // namespace

GatewayTraffic::GatewayTraffic(const GroupView& group, Environment& environment, tcp::Stack& stack,
                               Instant now)
    : group_(group), environment_(environment), stack_(stack) {
  stack_.lead(now);
  for (const auto& [route, gateway] : group_.gateways.all()) owe_stamp(route);
}

GatewayTraffic::~GatewayTraffic() {
  stack_.follow();
  environment_.pause_intake(false);
}

void GatewayTraffic::receive(Route route, const link::Inbound& inbound, Instant now) {
  stack_.receive_batch(inbound.packets, route, inbound.redelivered, now);
  lanes_[route].received = inbound.serial;
}

void GatewayTraffic::note_stalls(Instant now) {
  std::vector<Route> newly;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (!gateway.has_stalled(now)) {
      stalled_.erase(route);
    } else if (stalled_.insert(route).second) {
      newly.push_back(route);
    }
  }
  if (!newly.empty()) stack_.note_stall(newly, now);
}

// If a connection's gateway is gone, its client may well be reachable through another.
Pieces* GatewayTraffic::outlet(Route route, Instant now) {
  if (!group_.gateways.is_reached(route, now)) {
    const auto& all = group_.gateways.all();
    const auto other = std::find_if(all.begin(), all.end(), [&](const auto& entry) {
      return group_.gateways.is_reached(entry.first, now) && !entry.second.report.stalled;
    });
    if (other == all.end()) return nullptr;
    route = other->first;
  }
  // It might drop the stall probes for lack of a lease, or take their answers for held packets.
  if (group_.gateways.all().at(route).report.stalled) return nullptr;
  Pieces& packets = lanes_[route].packets;
  if (environment_.queued_for(route) + packets.size() < kMostQueuedOutput) return &packets;
  filled_a_batch_ |= !packets.empty();
  lacked_room_ = true;
  return nullptr;
}

void GatewayTraffic::settle(Lane& lane, Index committed, Instant now) {
  if (lane.received != lane.proposed && stack_.pending_event_bytes() == 0) {
    lane.unsettled.push_back({lane.received, group_.node.last().index});
    lane.proposed = lane.received;
  }
  while (!lane.unsettled.empty() && lane.unsettled.front().index <= committed) {
    lane.settled = lane.unsettled.front().serial;
    lane.due = std::min(lane.due, now + kSettleDelay);
    lane.unsettled.pop_front();
  }
}

void GatewayTraffic::turn(DigestAt released, Index committed, Instant now) {
  const bool full = stack_.pending_event_bytes() >= kMostPendingEvents;
  if (std::exchange(intake_paused_, full) != full) environment_.pause_intake(full);

  note_stalls(now);
  filled_a_batch_ = lacked_room_ = false;
  stack_.transmit([&](Route route) { return outlet(route, now); }, now);
  backed_up_since_ = lacked_room_ ? std::min(backed_up_since_, now) : kNever;
  const log::Node& node = group_.node;
  for (auto& [route, lane] : lanes_) {
    settle(lane, committed, now);
    if (lane.packets.empty() && now < lane.due) continue;
    environment_.send_outbound(route, {.epoch = node.epoch(),
                                       .stamp = {node.commit(), released},
                                       .settled = lane.settled,
                                       .log_bytes = node.base_at(committed).bytes,
                                       .packets = lane.packets});
    lane.packets.clear();
    lane.due = kNever;
  }
}

Instant GatewayTraffic::deadline() const {
  if (filled_a_batch_) return Instant::min();
  Instant earliest = kNever;
  for (const auto& [route, lane] : lanes_) earliest = std::min(earliest, lane.due);
  return earliest;
}

}  // namespace understudy::replica
