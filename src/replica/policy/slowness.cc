#include "replica/policy/slowness.h"

namespace understudy::replica {
namespace {

constexpr Duration kStarved = DelayMeter::kLongest / 2;
// On one machine, a difference can come with the role, and a hand-over is less likely to help.
constexpr Duration kStarvedOnOneMachine = DelayMeter::kLongest * 5 / 8;
constexpr Duration kSluggish = 5ms;
// The hesitation runs while the delay is above this, so that one which wavers does not escape.
constexpr Duration kRecovered = 3ms;
// Longer than one stall stays in the mean. Primaries that slow each other wait up to twice as long,
// at random, so that the last one can stay.
constexpr Duration kHesitation = 2500ms;
constexpr int kQuickerBy = 3;
constexpr int kLagPerDelay = 4;
constexpr Duration kOverloaded = kLongestLag * 7 / 8;
// A stop this long is a failure, which the peers have dealt with. It shows nothing of the machine's
// speed since, and neither do the round trips that spanned it.
constexpr Duration kFreeze = 500ms;
constexpr Duration kThaw = 1s;
// Long enough to work off the longest lag with a seventh of the time to spare.
constexpr Duration kExcuse = 3s;
// For a sluggish primary. The worse it was, the sooner another try is worth its pause.
constexpr Duration kMemory = 5min;

}  // namespace

// What both paths to the peers have in common is this machine's. Their own length does not count:
// a primary may be far from its peers because it is near the clients.
Duration Slowness::queueing(Instant now) const {
  const log::Node& node = group_.node;
  Duration least = Duration::max();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == group_.settings.slot) continue;
    if (group_.peers.find(slot, now) == nullptr) return 0ns;
    least = std::min(least, node.peer(slot).round_trip - node.distance_to(slot));
  }
  return least;
}

void Slowness::leave() {
  leaving_ = delays_.mean() >= kSluggish;
}

void Slowness::excuse_lag(Instant now) {
  excused_until_ = now + kExcuse;
}

// A healthy machine's server lags too: after a checkpoint's cut, and while a backup catches up. So
// short of a primary's overload, lag counts only as far as the replica itself is held up, now or
// lately.
Duration Slowness::sample(Duration late, bool leads, Instant now) {
  const Duration delay = std::max(late, queueing(now));
  const Duration lag = now < excused_until_ ? 0ns : lag_.lag(now);
  hold_ups_.add(delay, now);
  const Duration plausible = kLagPerDelay * std::max(delay, hold_ups_.mean());
  return delay + (leads && lag >= kOverloaded ? lag : std::min(lag, plausible));
}

// A backup has less to do, so it must not look better just for having left. If it is slow even so,
// the fault is its machine's, and its recovery will show too.
void Slowness::remember(bool leads, Instant now) {
  if (!group_.node.handing_over() && std::exchange(leaving_, false) && !leads) {
    remembered_ = std::max(delays_.mean(), kSluggish);
    left_at_ = now;
  }
  if (remembered_ == 0ns || now - left_at_ < kHesitation) return;
  const bool expired = now - left_at_ > kMemory / (remembered_ / kSluggish);
  if (expired || delays_.mean() >= std::max(remembered_ / 2, kSluggish)) remembered_ = 0ns;
}

void Slowness::measure(Duration late, bool idle, Instant now) {
  const bool leads = group_.node.role() == log::Role::kLeader;
  if (late >= kFreeze) thawed_at_ = now;
  latest_ = idle || now - thawed_at_ < kThaw ? 0ns : sample(late, leads, now);
  delays_.add(latest_, now);
  remember(leads, now);

  if (!leads || delays_.mean() < kRecovered) {
    sluggish_since_ = kNever;
  } else if (sluggish_since_ == kNever) {
    sluggish_since_ = now;
    hesitation_ = kHesitation + Duration(random_() % kHesitation.count());
  }
}

Slowness::Verdict Slowness::compared_with(const Condition& peer, Instant now) const {
  const Duration own = delays_.mean();
  if (sluggish_since_ == kNever || own < kSluggish || kQuickerBy * peer.fitness.slowness >= own)
    return Verdict::kStay;
  const bool elsewhere = peer.host.machine != group_.settings.machine;
  if (own >= (elsewhere ? kStarved : kStarvedOnOneMachine) && latest_ >= kStarved) {
    return Verdict::kStarved;
  }
  return elsewhere && now - sluggish_since_ >= hesitation_ ? Verdict::kSluggish : Verdict::kStay;
}

}  // namespace understudy::replica
