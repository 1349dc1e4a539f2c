#include "replica/policy/verdict.h"

namespace understudy::replica {
namespace {

using enum Cause;

constexpr int kBetterBy = 3;
constexpr Duration kMargin = 2 * kInStep;
constexpr int kTripsToHandOver = 3;
constexpr Duration kNear = 5ms;
// Long enough for TCP to resend twice, and short enough to leave time for a failover.
constexpr Duration kStandstill = 800ms;

constexpr std::array<Rule, kCauses> kRules{{
    {"its copy of the server fell behind", 700ms},
    {"its disk is stuck", 300ms},
    {"it lost its path to a gateway", 300ms},
    {"its log entries are not being committed", kStandstill, 0s, 10s},
    {"its server's output waits to be confirmed", kStandstill, 0s, 10s},
    {"its link to a gateway takes no output", kStandstill, 0s, 10s},
    {"a file on its host does not answer", 700ms},
    {"it is draining or stopping"},
    {"its path to a gateway is lossy or slow", kPenalty, 0s, 1min},
    {"its machine is slow", 20ms, 0s, 1min},
    {"its machine runs the active gateway", kPenalty, GatewayRoster::kRecentTraffic + 1s},
    {"its machine is slow", 5ms, 1750ms, 1min},  // Longer than one stall stays in the mean.
    {"the group belongs on another machine", kPenalty, 5min},
}};

// The gravest cause that is unbearable in `own`, and much better in `other`. Or else kCauses.
size_t worse_in(const Waits& own, const Waits& other) {
  for (size_t cause = 0; cause < kCauses; ++cause) {
    const Duration wait = own.by_cause.at(cause);
    if (wait >= kRules.at(cause).bearable && wait > kBetterBy * other.by_cause.at(cause)) {
      return cause;
    }
  }
  return kCauses;
}

// Those of the leader's waits that this peer has shown that it could shorten.
// To have finished the same burst a little sooner shows nothing.
Waits curable(const Condition& leader, const Candidate& candidate, bool untried) {
  const auto& [slot, peer, lead, round_trip] = candidate;
  Waits waits = leader.fitness.waits;
  waits[kServer] = peer.load.lag < kMargin ? std::min(waits[kServer], lead + kMargin) : 0ns;
  if (untried && leader.load.lag > peer.load.lag + kMargin + kTripsToHandOver * round_trip) {
    waits[kServer] = kPenalty;
  }
  if (peer.load.executed <= leader.load.executed) waits[kServer] = 0ns;
  const auto& open = leader.fitness.questions;
  if (std::ranges::find_first_of(open, peer.fitness.questions) == open.end()) waits[kHost] = 0ns;
  if (peer.gateways.paths.better_in != leader.epoch) waits[kPath] = 0ns;
  if (peer.host.machine == leader.host.machine) {
    waits[kStarved] -= rule_for(kSluggish).bearable;
    waits[kSluggish] = 0ns;
    // Then only a fault of the process itself, such as a throttled cgroup, is worth leaving.
    if (peer.host.disk == leader.host.disk) waits[kDisk] -= 700ms;
  }
  return waits;
}

}  // namespace

const Rule& rule_for(Cause cause) {
  return kRules.at(static_cast<size_t>(cause));
}

std::optional<Cause> hold_up(const Waits& waits) {
  const auto grave = std::span(waits.by_cause).first(static_cast<size_t>(kDrained));
  const auto longest = std::ranges::max_element(grave);
  if (*longest < kReadyLag) return std::nullopt;
  return static_cast<Cause>(longest - grave.begin());
}

int reluctance_of(const Condition& own, Duration rivals_lag) {
  const Waits& waits = own.fitness.waits;
  if (!own.health.sound || own.health.draining || own.gateways.reached.empty() || hold_up(waits)) {
    return 2;
  }
  const bool lags = own.load.lag > kInStep && own.load.lag + 2 * kMargin > rivals_lag;
  return own.health.checkpoints.cutting || lags || waits[kPath] > 0ns ||
         waits[kDisk] > kWorkingDisk;
}

bool is_fitter(const Candidate& a, const Candidate& b) {
  const auto rank = [](const Candidate& own, const Candidate& other) {
    return std::pair(worse_in(other.condition.fitness.waits, own.condition.fitness.waits),
                     own.condition.load.lag + std::max(own.round_trip, kNear));
  };
  return rank(a, b) < rank(b, a);
}

std::optional<Verdict> judge(const Condition& leader, std::span<const Candidate> fittest_first,
                             bool untried, Duration slack) {
  for (const Candidate& candidate : fittest_first) {
    const Condition& peer = candidate.condition;
    Fitness other = peer.fitness;
    if (peer.gateways.paths.better_in == leader.epoch) other.lately[kPath] = 0ns;
    const size_t gain = worse_in(curable(leader, candidate, untried), other.lately);
    if (gain == kCauses || worse_in(other.waits, leader.fitness.waits) < gain) continue;
    const auto cause = static_cast<Cause>(gain);
    const bool is_urgent = cause < kDrained || cause == kPath;
    if (is_urgent || peer.load.lag < leader.load.lag + slack) return Verdict{candidate.slot, cause};
  }
  return std::nullopt;
}

}  // namespace understudy::replica
