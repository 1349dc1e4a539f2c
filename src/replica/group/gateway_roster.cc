#include "replica/group/gateway_roster.h"

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace understudy::replica {
namespace {

constexpr Duration kSilence = 2 * link::kLeaseRenewal + 100ms;
constexpr Duration kLapse = link::kLeaseRenewal + 100ms;

}  // namespace

// A gap between reports shows a stall of the gateway, of the path or of this replica.
void GatewayRoster::Gateway::note_report(Duration term, Instant now) {
  if (has_stalled(now)) stall_ended = now;
  const Duration gap = rest.silence(reported.value_or(now), now);
  if (gap >= link::kLongStall) gap_ended = now;
  if (gap >= kLapse) lapses = {lapses[1], now};
  reported = now;
  term = std::clamp<Duration>(term, 0ns, link::kLease);
  lease_end = std::max(lease_end, now + link::lease_bound(term));
  renewal_due = term > 0ns ? now + term : kNever;
  if (term > 0ns) wanted_lease = now;
}

bool GatewayRoster::Gateway::carries_clients(Instant now, Duration span) const {
  return now < std::max(wanted_lease, carried_packets.value_or(Instant::min())) + span;
}

bool GatewayRoster::Gateway::has_stalled(Instant now) const {
  return report.stalled || !reported || rest.silence(*reported, now) >= link::kLongStall ||
         now < gap_ended + link::kLeaseRenewal;
}

void GatewayRoster::configure(const std::vector<GatewaySetting>& settings, Instant now) {
  std::map<Route, Gateway> next;
  for (const GatewaySetting& setting : settings) {
    const Gateway* known = find(setting.route);
    // An earlier process may have granted a lease just before this one started.
    const Gateway unknown{.lease_end = now + link::kLeaseBound, .known_since = now};
    Gateway& gateway = next[setting.route] = known ? *known : unknown;
    gateway.beside = setting.beside;
  }
  std::erase_if(removed_, [&](const auto& lease) { return lease.second <= now; });
  for (const auto& [route, gateway] : gateways_) {
    if (!next.contains(route)) removed_[route] = gateway.lease_end;
  }
  gateways_ = std::move(next);
  routes_.clear();
  for (const auto& [route, gateway] : gateways_) routes_.push_back(route);
  identity_ = hash_of(encode(routes_));
}

void GatewayRoster::assume_leases(Instant now) {
  for (auto& [route, gateway] : gateways_) gateway.lease_end = now + link::kLeaseBound;
}

void GatewayRoster::set_resting(bool rests, Instant now) {
  for (auto& [route, gateway] : gateways_) gateway.rest.set(rests, now);
}

void GatewayRoster::learn(const Stamp& stamp) {
  if (stamp.roster == identity_) admission_.learn({stamp.roster_version, true, routes_, routes_});
}

void GatewayRoster::weigh(int disks) {
  const auto is_stamped = [this](const auto& entry) {
    return admits(entry.first) && entry.second.report.stamp.roster_version == roster().version;
  };
  admission_.weigh(disks, std::ranges::any_of(gateways_, is_stamped));
}

uint64_t GatewayRoster::identity() const {
  return roster().settled && roster().routes == routes_ ? identity_ : 0;
}

GatewayRoster::Gateway* GatewayRoster::find(Route route) {
  const auto found = gateways_.find(route);
  return found == gateways_.end() ? nullptr : &found->second;
}

Leases GatewayRoster::leases(Instant now) const {
  Leases leases;
  for (const auto& [route, end] : removed_) {
    if (end > now) leases[route] = end - now;
  }
  for (const auto& [route, gateway] : gateways_) {
    if (gateway.lease_end > now) leases[route] = gateway.lease_end - now;
  }
  return leases;
}

bool GatewayRoster::is_reached(Route route, Instant now) const {
  const auto found = gateways_.find(route);
  if (found == gateways_.end()) return false;
  const Gateway& gateway = found->second;
  return gateway.data_link && gateway.reported &&
         gateway.rest.silence(*gateway.reported, now) < kSilence;
}

uint32_t GatewayRoster::reached(Instant now) const {
  return std::count_if(gateways_.begin(), gateways_.end(),
                       [&](const auto& entry) { return is_reached(entry.first, now); });
}

bool GatewayRoster::awaits_admission(Instant now) const {
  const auto can_carry = [&](Route route) { return admits(route) && is_reached(route, now); };
  return reached(now) > 0 && std::ranges::none_of(routes_, can_carry);
}

bool GatewayRoster::busy_beside(Slot slot, Instant now, Duration span) const {
  return std::any_of(gateways_.begin(), gateways_.end(), [&](const auto& entry) {
    const Gateway& gateway = entry.second;
    return gateway.beside == slot && gateway.carries_clients(now, span);
  });
}

bool GatewayRoster::all_testify(Epoch epoch) const {
  return std::all_of(gateways_.begin(), gateways_.end(), [&](const auto& entry) {
    return entry.second.report.acknowledged >= epoch && is_witness(entry.second.report);
  });
}

}  // namespace understudy::replica
