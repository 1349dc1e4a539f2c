#include "replica/commit/witnesses.h"

#include <algorithm>

namespace understudy::replica {

Index witnessed(const GroupView& group, Index stored, Instant now) {
  const log::Node& node = group.node;
  if (group.gateways.all().empty()) return node.commit().index;
  Index known = 0;
  bool one_can = false;
  for (const auto& [route, gateway] : group.gateways.all()) {
    const link::Report& report = gateway.report;
    if (report.group != node.group() || !group.gateways.admits(route)) continue;
    one_can |= group.gateways.is_reached(route, now) && !report.stalled;
    const Position stamped = report.stamp.committed;
    if (stamped.epoch == node.epoch()) known = std::max(known, stamped.index);
  }
  if (one_can) return known;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot != group.settings.slot) stored = std::min(stored, node.peer(slot).matched);
  }
  return std::max(known, stored);
}

}  // namespace understudy::replica
