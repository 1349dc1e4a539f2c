#include "replica/calm.h"

#include "replica/status.h"

namespace understudy::replica {
namespace {

constexpr Duration kCalmAfter = 1s;
constexpr Duration kDisturbance = 5s;
// Beyond this, a wait may soon call for a hand-over, and a peer is too far to be woken in time.
constexpr Duration kNegligible = 100ms;

}  // namespace

void Calm::disturb(Instant now) {
  disturbed_until_ = now + kDisturbance;
}

bool Calm::is_quiet(Instant now) const {
  if (now < disturbed_until_) return false;
  if (!replica_.review.is_idle(now) || replica_.review.wants_to_leave()) return false;
  for (const auto& [route, gateway] : replica_.gateways.all()) {
    const bool is_reached = replica_.gateways.is_reached(route, now);
    if (gateway.data_link && !(is_reached && gateway.report.calm)) return false;
  }
  for (const int step : {1, 2}) {
    const Slot slot = (replica_.settings.slot + step) % kReplicas;
    const Condition* peer = replica_.peers.find(slot, now);
    if (!peer || peer->health.checkpoints.cutting || !replica_.node.peer(slot).takes_entries ||
        replica_.node.distance_to(slot) > kNegligible ||
        peer->gateways.reached.size() != std::max(replica_.gateways.reached(now), 1U)) {
      return false;
    }
  }
  return std::ranges::max(replica_.waits(now).by_cause) <= kNegligible &&
         why_not_ready(replica_, now).empty();
}

bool Calm::look(Instant now) {
  quiet_since_ = is_quiet(now) ? std::min(quiet_since_, now) : kNever;
  holds_ = now - kCalmAfter >= quiet_since_;
  bool rests = holds_;
  replica_.peers.for_each(now, [&](Slot, const Condition& peer) { rests &= peer.health.calm; });
  return rests;
}

}  // namespace understudy::replica
