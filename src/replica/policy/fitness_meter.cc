#include "replica/policy/fitness_meter.h"

#include <numeric>

namespace understudy::replica {
namespace {

using enum Cause;

constexpr Duration kStep = 25ms;
// So that one stall weighs by how long it lasted, and not by the waits that it caused.
constexpr Duration kLongestDelay = 40ms;
constexpr int kLagPerDelay = 4;
// A leader bears three times a backup's wait, and must still get round a cut within 1.5 s.
constexpr Duration kUnsteadyPath = 250ms;
constexpr Duration kCrowdedDisk = 300ms;
constexpr Duration kCrowdedLoop = 800ms;
// Of a crowded machine's longest stalls to those that keep coming.
constexpr int kTail = 4;
// A stop this long is a failure, which the peers have dealt with. It shows nothing of the machine's
// speed, and neither do the backlog and the round trips that follow it.
constexpr Duration kFreeze = 500ms;

// What queues on the paths to both peers, beyond their length. It is at this replica's end.
Duration own_queueing(const GroupView& group, Instant now) {
  Duration queueing = Duration::max();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == group.settings.slot) continue;
    const Duration extra = group.node.peer(slot).round_trip - group.node.distance_to(slot);
    queueing = std::min(queueing, group.peers.find(slot, now) ? extra : 0ns);
  }
  return queueing;
}

}  // namespace

void FitnessMeter::measure(const Reading& reading, Instant now) {
  // Being deposed in a standstill says as much as giving up would.
  const bool leads = group_.node.role() == log::Role::kLeader;
  if (std::exchange(led_, leads) && !leads && present_[kCommit] >= kReadyLag)
    remember(kCommit, now);
  present_ = reading.waits;
  const Settings& settings = group_.settings;
  if (group_.gateways.busy_beside(settings.slot, now)) present_[kBesideGateway] = kPenalty;
  if (settings.slot != settings.first_primary) present_[kPlacement] = kPenalty;
  measure_machine(reading, now);
  measure_gateways(reading.awake, now);
  const Duration held_up = reading.late - reading.worked;
  loop_.sample(held_up < kFreeze ? held_up : 0ns, now);
  disk_.sample(present_[kDisk], now);
  starvation_.sample(present_[kStarved], now);
}

Duration FitnessMeter::crowding(Instant now) const {
  return std::min(kTail * std::max(loop_.latest(now), loop_.recurring(now)), kCrowdedLoop);
}

// A queue or a late thread is no fault of the machine if this replica's own work explains it. A
// healthy machine's server lags too, so lag counts only as far as the replica itself is held up.
Duration FitnessMeter::delay(const Reading& reading, Instant now) const {
  if (reading.idle || now < settled_at_ || 2 * reading.worked > reading.awake) return 0ns;
  const Duration own = std::max(reading.late, reading.fills_card ? 0ns : own_queueing(group_, now));
  return own + std::min(reading.waits[kServer], kLagPerDelay * own);
}

// A sample stands for all the time since the one before, because a starved process takes few.
void FitnessMeter::measure_machine(const Reading& reading, Instant now) {
  if (reading.late >= kFreeze) settled_at_ = now + kSteps * kStep;
  const Duration latest = std::min(delay(reading, now), kLongestDelay);
  int64_t step = awake_ / kStep;
  for (awake_ += reading.awake; step < awake_ / kStep; ++step) {
    delays_.at(step % kSteps) = latest;
    server_was_late_[step % kSteps] = reading.waits[kServer] >= kStrain;
  }
  present_[kSluggish] = std::reduce(delays_.begin(), delays_.end()) / kSteps;
  present_[kStarved] = std::min(present_[kSluggish], latest);
}

// A gateway that a peer misses too is itself at fault. One without clients matters only as the
// last.
void FitnessMeter::measure_gateways(Duration awake, Instant now) {
  const bool reaches_none = group_.gateways.reached(now) == 0;
  for (const auto& gateway : group_.gateways.all()) {
    const Route route = gateway.first;
    bool only_here = !group_.gateways.is_reached(route, now);
    bool matters = false;
    group_.peers.for_each(now, [&](Slot, const Condition& peer) {
      const auto found = peer.gateways.reached.find(route);
      only_here &= found != peer.gateways.reached.end();
      matters |= only_here && (found->second || reaches_none);
    });
    Duration& missed = missed_for_[route];
    missed = only_here && matters ? missed + awake : 0ns;
    present_[kGateway] = std::max(present_[kGateway], missed);
  }
}

// A backup has less to do, so it must not look better just for having left.
void FitnessMeter::remember(Cause cause, Instant now) {
  const Duration memory = rule_for(cause).memory;
  if (memory == 0ns) return;
  if (cause < kDrained) {
    memories_[cause] = {std::min(present_[cause], memory / 4), now + memory};
    return;
  }
  relapses_.failed(now);
  const Instant until = relapses_.next_attempt() + memory;
  if (cause == kPath) {
    memories_[kPath] = {kPenalty, until};
  } else {
    memories_[kStarved] = memories_[kSluggish] = {present_[kSluggish], until};
  }
}

Fitness FitnessMeter::fitness(Waits fresh, Instant now) const {
  for (const Cause cause : {kGateway, kStarved, kBesideGateway, kSluggish, kPlacement}) {
    fresh[cause] = present_[cause];
  }
  for (const auto& [cause, held] : memories_) fresh[cause] = std::max(fresh[cause], held.at(now));
  Waits lately = fresh;
  lately[kDisk] = std::max(
      {fresh[kDisk], disk_.latest(now), std::min(kTail * disk_.recurring(now), kCrowdedDisk)});
  const Duration crowd = loop_.recurring(now) / (2 * kTail);
  lately[kStarved] = std::max({fresh[kStarved], starvation_.latest(now), crowd});
  lately[kSluggish] = std::max(fresh[kSluggish], crowd);
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (gateway.is_unsteady(now)) lately[kGateway] = std::max(fresh[kGateway], kUnsteadyPath);
  }
  const bool has_left =
      !led_ && memories_.contains(kSluggish) && now < memories_.at(kSluggish).until;
  const uint8_t late = has_left ? 100 : 100 * server_was_late_.count() / kSteps;
  return {.waits = fresh, .lately = lately, .server_was_late = {late}};
}

}  // namespace understudy::replica
