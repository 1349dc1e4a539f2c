#include "replica/gateway_desk.h"

namespace understudy::replica {

size_t GatewayDesk::number_of(Route route) const {
  return std::distance(gateways_.all().begin(), gateways_.all().find(route));
}

void GatewayDesk::control_lost(Route route) {
  if (gateways_.find(route)) node_.gateway_lost(number_of(route));
}

void GatewayDesk::data_changed(Route route, bool up) {
  GatewayRoster::Gateway* gateway = gateways_.find(route);
  if (!gateway) return;
  gateway->data_link = up;
  if (leadership_.serving()) leadership_.primary()->gateway_link_changed(route);
}

void GatewayDesk::said(Route route, const link::ToReplica& message, Instant now) {
  GatewayRoster::Gateway* gateway = gateways_.find(route);
  if (!gateway) return;
  if (const auto* report = std::get_if<link::Report>(&message)) {
    return hear(route, *gateway, *report, now);
  }
  if (const auto* trial = std::get_if<link::Trial>(&message))
    return paths_.echoed(route, *trial, now);
  const auto& inbound = std::get<link::Inbound>(message);
  if (!leadership_.serving() || inbound.epoch != leadership_.primary()->epoch()) return;
  gateway->carried_packets = now;
  review_.saw_traffic(now);
  leadership_.primary()->receive(route, inbound, now);
}

void GatewayDesk::hear(Route route, GatewayRoster::Gateway& gateway, const link::Report& report,
                       Instant now) {
  gateway.note_report(report.term, now);
  if (report.group == 0 ? node_.group() == 0
                        : node_.meet(report.group, report.epoch, report.lineage.value, now)) {
    gateway.report = report;
    gateways_.learn(report.stamp);
    follow_roster(now);
    claims_.gateway_said(report.stamp, node_.leader().has_value());
  }
  node_.gateway_reported(number_of(route),
                         {report.group, report.epoch, report.stamp.committed,
                          gateways_.is_witness(report), report.stamp.chain},
                         report.lineage.value, now);
  announcer_.answer(route, report, now);
}

void GatewayDesk::follow_roster(Instant now) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Condition* peer = replica_.peers.find(slot, now, Duration::max());
    if (peer && peer->group == node_.group()) gateways_.learn(peer->gateways.roster);
  }
  // The gateways' reports were weighed against the roster before.
  const RosterVersion version = gateways_.roster().version;
  if (std::exchange(roster_version_, version) != version) {
    node_.set_gateways(replica_.settings.gateways.size());
  }
}

// A peer that is in a later epoch may have voted before it had the roster.
void GatewayDesk::lead_roster(Instant now) {
  gateways_.propose(node_.epoch());
  const Roster& roster = gateways_.roster();
  if (roster.settled || roster.version.epoch != node_.epoch()) return;
  if (replica_.reporter.stored_roster() != roster.version) return;
  int disks = 1;
  replica_.peers.for_each(now, [&](Slot, const Condition& peer) {
    disks += peer.epoch == node_.epoch() && peer.gateways.stored_roster == roster.version ? 1 : 0;
  });
  gateways_.weigh(disks);
}

}  // namespace understudy::replica
