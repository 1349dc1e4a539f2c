#include "replica/policy/succession.h"

#include <fmt/format.h>

#include <tuple>

namespace understudy::replica {
namespace {

constexpr Duration kStuck = 300ms;
// Longer, because cutting a checkpoint of thousands of threads holds the server up too.
constexpr Duration kServerStuck = 700ms;
// A peer must be ahead by this much for a hand-over to be worth its pause.
constexpr Duration kMargin = 50ms;
// For this long, an operator's choice is waited for until it is level with the primary.
constexpr Duration kWaitUntilLevel = 2s;
constexpr Duration kWorking = 100ms;
// Intake stops during a hand-over, so it must not go by the last words of a dead backup. One that
// lives speaks four times in this long.
constexpr Duration kFresh = 200ms;

}  // namespace

bool Succession::is_reachable(Slot slot, Instant now) const {
  return group_.peers.find(slot, now, kFresh) != nullptr && group_.node.peer(slot).connected;
}

std::string Succession::refusal(Slot slot, Instant now) const {
  if (!is_reachable(slot, now)) return "it is not reachable";
  const Condition* peer = group_.peers.find(slot, now);
  if (peer->health.draining) return "it is draining";
  if (peer->gateways.reached == 0 && group_.gateways.reached(now) > 0) {
    return "it reaches no gateway";
  }
  return "";
}

bool Succession::works(Slot slot, Instant now) const {
  const Condition& peer = *group_.peers.find(slot, now);
  return group_.node.peer(slot).counts && peer.health.sound && peer.load.disk_wait <= kWorking;
}

bool Succession::is_fit(Slot slot, Instant now) const {
  return refusal(slot, now).empty() && works(slot, now) &&
         group_.peers.find(slot, now)->load.lag <= kReadyLag + std::min(lag_.lag(now), kLongestLag);
}

// A busy primary leaves a backup no time to gain on it unless that is far behind.
bool Succession::is_requested(Slot slot, Duration behind, Instant now) const {
  if (!requested_ || requested_->first != slot) return false;
  const Duration age = now - requested_->second;
  return age < kRequestLife && behind < (age < kWaitUntilLevel ? kMargin / 2 : kFarBehind);
}

std::optional<Slot> Succession::best(Instant now) const {
  std::optional<Slot> best;
  std::tuple<bool, bool, bool, Duration> best_rank;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const std::tuple rank(peer.fitness.stands_back || peer.gateways.paths.poor,
                          peer.fitness.slowness >= Slowness::kSlow,
                          group_.gateways.busy_beside(slot, now), peer.load.lag);
    if (!is_fit(slot, now) || (best && best_rank <= rank)) return;
    best = slot;
    best_rank = rank;
  });
  return best;
}

std::optional<Succession::Choice> Succession::consider(const Leader& own, Instant now) {
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    LagMeter& lead = leads_.at(slot);
    lead.limit(peer.load.executed);
    lead.logged(peer.load.executed, now);
    lead.ran(own.condition.load.executed);
  });
  const std::optional<Slot> first = best(now);
  for (Slot step = 0; step < kReplicas; ++step) {
    const Slot slot = (first.value_or(0) + step) % kReplicas;
    if (!first || !is_fit(slot, now)) {
      better_connected_since_.at(slot).reset();
      continue;
    }
    std::string reason = reason_for(slot, own, now);
    if (reason.empty()) continue;
    slowness_.leave();
    chose_at_ = now;
    return Choice{slot, std::move(reason)};
  }
  return first ? std::nullopt : last_resort(own, now);
}

bool Succession::should_resign(Instant now) const {
  if (now - chose_at_ < kMargin) return false;
  int fit = 0;
  bool starved = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    fit += is_fit(slot, now) ? 1 : 0;
    starved |= slowness_.compared_with(peer, now) == Slowness::Verdict::kStarved;
  });
  return starved && fit == kReplicas - 1;
}

// One that is drained or being rebuilt can still vote, and store the other's entries.
bool Succession::backups_could_go_on(Instant now) const {
  int voters = 0;
  bool one_works = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (!is_reachable(slot, now) || !group_.node.peer(slot).counts) return;
    ++voters;
    one_works |=
        works(slot, now) && (peer.gateways.reached > 0 || group_.gateways.reached(now) == 0);
  });
  return voters == kReplicas - 1 && one_works;
}

// A diverged copy cannot rebuild this one. But the operator can settle for it, if it leads. And a
// copy that is unfit to lead is better than one that cannot get as far. Even that one is better
// than no copy: it cuts no checkpoint to rebuild from, and only a leader with state can log a Kill.
std::optional<Succession::Choice> Succession::last_resort(const Leader& own, Instant now) const {
  if (const std::optional<Death>& death = own.condition.health.stuck) {
    std::optional<Choice> choice;
    group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
      const bool is_past = !peer.health.stuck && peer.load.executed >= death->at.entry &&
                           peer.load.executed >= own.vouched;
      if (is_past && group_.node.peer(slot).counts && (!choice || peer.health.sound)) {
        choice = Choice{slot, "its runtime keeps dying"};
      }
    });
    return choice;
  }
  if (!group_.node.needs_checkpoint() || own.transferring) return std::nullopt;
  std::optional<Choice> choice;
  bool hope = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const log::PeerView view = group_.node.peer(slot);
    // A copy from before this leader's log begins cannot be brought up to date from here.
    if (view.matched < group_.node.epoch_start()) return;
    hope |= peer.health.sound;
    const bool would_do =
        peer.load.executed > 0 || (!choice && peer.health.stuck && view.has_state);
    if (would_do && view.counts) choice = Choice{slot, "it has no copy of the server"};
  });
  return hope ? std::nullopt : choice;
}

std::string Succession::reason_for(Slot slot, const Leader& leader, Instant now) {
  const Condition& own = leader.condition;
  const Tenure tenure = leader.tenure;
  const Condition& peer = *group_.peers.find(slot, now);
  if (!own.health.sound) return "its copy of the server is not running, or has diverged";
  // Clients would wait for a successor that lags.
  const Duration gap = peer.load.lag - own.load.lag;
  if (own.health.draining && gap < kMargin / 2 && !peer.fitness.stands_back)
    return "it is draining or stopping";
  if (is_requested(slot, gap, now)) return "the operator asked";
  if (own.load.disk_wait > kStuck) return "its disk is stuck";
  // Under overload all three lag, and a hand-over would only add its pause. Nor is it worth that if
  // the peer has merely finished the same burst a little sooner, as it will while this one rests.
  const bool behind = tenure == Tenure::kElected
                          ? gap < -kMargin
                          : own.load.lag > kServerStuck && peer.load.lag < kMargin &&
                                leads_.at(slot).lag(now) > kServerStuck - kMargin;
  if (behind && own.load.executed < peer.load.executed) {
    return "its copy of the server fell behind";
  }
  const auto could_answer = [&](uint64_t id) {
    return std::ranges::count(peer.fitness.answerable, id) > 0;
  };
  if (std::ranges::any_of(leader.overdue_questions, could_answer)) {
    return "a file on its host does not answer";
  }

  std::optional<Instant>& since = better_connected_since_.at(slot);
  if (peer.gateways.reached <= own.gateways.reached) {
    since.reset();
  } else if (!since) {
    since = now;
  } else if (now - *since > kStuck) {
    return "it lost its path to a gateway";
  }
  if (peer.gateways.reached < own.gateways.reached || peer.fitness.stands_back) return "";
  if (peer.gateways.paths.better_in == own.epoch) return "its path to a gateway is lossy or slow";
  if (peer.gateways.paths.poor) return "";

  const bool gateway_here = group_.gateways.busy_beside(group_.settings.slot, now);
  const bool gateway_there = group_.gateways.busy_beside(slot, now);
  const Slowness::Verdict verdict = slowness_.compared_with(peer, now);
  if (verdict == Slowness::Verdict::kStarved ||
      (verdict == Slowness::Verdict::kSluggish && !gateway_there)) {
    if (peer.load.lag < kMargin / 2) return "its machine is slow";
  }
  if (gateway_here && !gateway_there &&
      peer.fitness.slowness < std::max(Slowness::kSlow, own.fitness.slowness)) {
    return "its machine runs the active gateway";
  }
  if (tenure == Tenure::kFounder && slot == group_.settings.first_primary)
    return "the group is new";
  return "";
}

}  // namespace understudy::replica
