#include "replica/policy/role_review.h"

#include "base/idle_tick.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {
namespace {

using enum Cause;

constexpr Duration kIdleAfter = 5s;
constexpr Duration kReviewInterval = 25ms;
// Intake stops during a hand-over, so it must not go by the last words of a dead backup. One that
// lives speaks four times in this long.
constexpr Duration kFresh = 200ms;
// A busy primary leaves a backup no time to draw level, so an operator waits only this long for it.
constexpr Duration kWaitUntilLevel = 2s;
// A gateway that shares light traffic with others may be idle for seconds.
constexpr Duration kStandingBy = 1min;
// A server may fail once or twice while it clears up after its crash. The pauses between so many
// starts come to a second or two.
constexpr uint64_t kMostFailedStarts = 4;

bool works(const Condition& peer) {
  return peer.health.sound && peer.fitness.waits[kDisk] <= kWorkingDisk;
}

}  // namespace

void RoleReview::became_primary(Instant now) {
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (gateway.carries_clients(now)) saw_traffic(now);
  }
}

void RoleReview::saw_traffic(Instant now) {
  if (now >= std::exchange(busy_until_, now + kIdleAfter)) next_review_ = now;
}

bool RoleReview::is_idle(Instant now) const {
  return node_.role() == log::Role::kLeader ? now >= busy_until_ : node_.is_idle();
}

std::string_view RoleReview::refusal(Slot slot, Instant now) const {
  const Condition* peer = group_.peers.find(slot, now, kFresh);
  if (!peer || !node_.peer(slot).connected) return "it is not reachable";
  if (peer->health.draining) return "it is draining";
  if ((would_forget_doubt(group_) & only(slot)) != 0) {
    return "its memory is in doubt, and its release would not heed that";
  }
  const bool is_cut_off = peer->gateways.reached.empty() && group_.gateways.reached(now) > 0;
  return is_cut_off ? "it reaches no gateway" : "";
}

const Condition* RoleReview::voter(Slot slot, Instant now) const {
  const Condition* peer = group_.peers.find(slot, now, kFresh);
  return peer && node_.peer(slot).follows && node_.peer(slot).counts ? peer : nullptr;
}

std::vector<Candidate> RoleReview::candidates(Instant now) const {
  const Duration most_lag = kReadyLag + std::min(meter_.present()[kServer], kLongestLag);
  std::vector<Candidate> found;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Condition* peer = voter(slot, now);
    if (peer && refusal(slot, now).empty() && works(*peer) && peer->load.lag <= most_lag) {
      found.push_back({slot, *peer, term_.leads.at(slot).lag(now), node_.peer(slot).round_trip});
      Fitness& fitness = found.back().condition.fitness;
      fitness.waits[kBesideGateway] = fitness.lately[kBesideGateway] =
          group_.gateways.busy_beside(slot, now, kStandingBy) ? kPenalty : 0ns;
    }
  }
  std::ranges::sort(found, is_fitter);
  return found;
}

// One that is drained or being rebuilt can still vote, and store the other's entries.
bool RoleReview::backups_could_go_on(Instant now) const {
  bool one_works = false;
  for (const int step : {1, 2}) {
    const Condition* peer = voter((group_.settings.slot + step) % kReplicas, now);
    if (!peer) return false;
    one_works |=
        works(*peer) && (!peer->gateways.reached.empty() || group_.gateways.reached(now) == 0);
  }
  return one_works;
}

Slot RoleReview::switch_over(std::optional<Slot> successor, Instant now) {
  const Slot own = group_.settings.slot;
  if (successor == own) return own;
  if (const auto fit = candidates(now); !successor && !fit.empty()) successor = fit.front().slot;
  if (!successor) throw Error("no backup is ready to take over; `understudy status` says why");
  std::string_view obstacle = refusal(*successor, now);
  if (obstacle.empty() && group_.gateways.busy_beside(*successor, now) &&
      !group_.gateways.busy_beside(own, now)) {
    obstacle = "its machine runs the active gateway, so it would hand back";
  }
  if (!obstacle.empty()) {
    throw Error("{} cannot take over: {}", group_.settings.names.at(*successor), obstacle);
  }
  term_.requested = successor;
  term_.asked_at = next_review_ = now;
  return *successor;
}

bool RoleReview::hand_over(Slot successor, std::string_view reason, Instant now) {
  term_.handed_at = now;
  if (!node_.hand_over(successor, now)) return false;
  term_.reason = reason;
  host_.report(Severity::kInfo,
               fmt::format("handing over to {}: {}", group_.settings.names.at(successor), reason));
  return true;
}

void RoleReview::review(FitnessMeter::Reading reading, Own own, Instant now) {
  const bool leads = node_.role() == log::Role::kLeader;
  const bool rests = group_.peers.rest().is_on();
  hints_.idle = leads && is_idle(now);
  reading.idle = hints_.idle || rests;
  Duration rivals_lag{};
  hints_.rivals_reluctance = 0;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (leads || !node_.leader() || slot == node_.leader()) return;
    rivals_lag = peer.load.lag;
    hints_.rivals_reluctance = reluctance_of(peer, own.condition.load.lag);
  });
  hints_.reluctance = reluctance_of(own.condition, rivals_lag);
  reading.late = std::max(now - next_review_, 0ns);
  next_review_ = is_idle(now) ? tick_before(now + kIdleTick) : now + kReviewInterval;
  if (rests) next_review_ = next_tick_at_rest(now);
  meter_.measure(reading, now);
  hints_.crowding = meter_.crowding(now);
  dispensable_for_ = leads && backups_could_go_on(now) ? dispensable_for_ + reading.awake : 0ns;
  if (own.server) watch_starts(*own.server, leads);
  if (!leads) return;
  own.condition.fitness.waits = own_fault(now);
  lead(own, reading.awake, now);
}

// The server reads its libraries and its own configuration from the primary's host. Each replica
// has one turn, so a fault that all hosts share does not keep the role moving.
void RoleReview::watch_starts(const Server& server, bool leads) {
  if (server.listens) has_failed_starts_ = false;
  if (server.listens || !leads || !term_.starts_before) term_.starts_before = server.starts;
  has_failed_starts_ |=
      !server.is_alive && server.starts >= *term_.starts_before + kMostFailedStarts;
}

// A standstill may be the backups' doing. And if things are as bad from every replica, some leader
// must stay long enough to get through, so one that is back bears it for longer than last time.
Waits RoleReview::own_fault(Instant now) const {
  Waits waits = meter_.present();
  // No client waits, and the backups write too seldom to show that they would do better.
  if (hints_.idle) waits[kDisk] -= 1s;
  const Waits remembered = meter_.fitness({}, now).waits;
  for (const Cause stage : {kLink, kRelease, kCommit}) {
    if (stage != kCommit && waits[kCommit] >= waits[stage] / 2) waits[stage] = 0ns;
    waits[stage] = std::min(waits[stage], dispensable_for_) - remembered[stage];
  }
  if (const Index commit = node_.commit().index; commit < node_.last().index) {
    waits[kCommit] -= time_to_carry(node_.base_at(commit + 1).bytes - node_.base_at(commit).bytes);
  }
  return waits;
}

void RoleReview::lead(const Own& own, Duration awake, Instant now) {
  const Condition& condition = own.condition;
  // Beats may well arrive while nothing else does. A hand-over would wait for the whole log.
  if (condition.fitness.waits[kCommit] >= rule_for(kCommit).bearable) {
    host_.report(Severity::kWarning,
                 "resigning: its log entries reach neither backup, though both answer. Check the "
                 "network, and its MTU");
    return node_.resign(now);
  }
  if (term_.asked_at && now - *term_.asked_at >= kRequestLife) term_.requested.reset();
  if (!draining() && !term_.requested) term_.asked_at.reset();
  if (draining() && !term_.asked_at) term_.asked_at = now;
  const Duration slack =
      now - term_.asked_at.value_or(now) < kWaitUntilLevel ? kInStep : kFarBehind;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    term_.leads.at(slot).logged(peer.load.executed, now);
    term_.leads.at(slot).ran(condition.load.executed);
  });
  const std::vector<Candidate> fit = candidates(now);
  const std::optional<Verdict> verdict =
      judge(condition, fit, own.tenure == Tenure::kElected, slack);
  if (node_.handing_over()) {
    // It is too starved to finish, and is not needed to.
    const auto alive = std::ranges::count_if(
        fit, [&](auto& each) { return node_.peer(each.slot).last_heard > term_.handed_at; });
    const bool is_starved = verdict && verdict->cause == kStarved && alive == kReplicas - 1;
    if (is_starved && now >= term_.handed_at + 2 * kReviewInterval) node_.resign(now);
    return;
  }
  if (now < term_.handed_at + kFresh) return;
  if (fit.empty()) return last_resort(own, now);
  const auto asked = std::ranges::find(fit, term_.requested.value_or(kReplicas), &Candidate::slot);
  const auto home = std::ranges::find(fit, group_.settings.first_primary, &Candidate::slot);
  const auto starter = std::ranges::find_if(
      fit, [](const Candidate& each) { return !each.condition.host.cannot_start_server.value; });
  if (!condition.health.sound) {
    hand_over(fit.front().slot, "its copy of the server is not running, or is incorrect", now);
  } else if (starter != fit.end() && own.server && !own.server->is_alive && cannot_start_server()) {
    hand_over(starter->slot, "the server does not start on its host", now);
  } else if (asked != fit.end() && asked->condition.load.lag < condition.load.lag + slack) {
    hand_over(asked->slot, kAsked, now);
  } else if (home != fit.end() && own.tenure == Tenure::kFounder) {
    hand_over(home->slot, "the group is new", now);
  } else if (has_hesitated(verdict, own.tenure, awake) &&
             hand_over(verdict->successor, rule_for(verdict->cause).words, now)) {
    meter_.remember(verdict->cause, now);
  }
}

// Leaders that slow each other wait for different times, so that the last one can stay. A verdict
// that wavers does not begin the wait anew.
bool RoleReview::has_hesitated(const std::optional<Verdict>& verdict, Tenure tenure,
                               Duration awake) {
  for (auto& [cause, borne] : term_.borne) {
    borne = std::max(borne + (verdict && verdict->cause == cause ? awake : -awake), 0ns);
  }
  if (!verdict || (verdict->cause == kPlacement && tenure == Tenure::kChosen)) return false;
  const Duration least = rule_for(verdict->cause).hesitation;
  return term_.borne[verdict->cause] >= least + least * luck_ / UINT8_MAX;
}

// A diverged copy cannot rebuild this one. But the operator can settle for it, if it leads. And a
// copy that is unfit to lead is better than one that cannot get as far. Even that one is better
// than no copy: it cuts no checkpoint to rebuild from, and only a leader with state can log a Kill.
void RoleReview::last_resort(const Own& own, Instant now) {
  const std::optional<Death>& death = own.condition.health.stuck;
  if (!death && (!node_.needs_checkpoint() || own.transferring)) return;
  std::optional<Slot> choice;
  bool hope = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const log::PeerView view = node_.peer(slot);
    bool would_do = false;
    if (death) {
      would_do = !peer.health.stuck && (!choice || peer.health.sound) &&
                 peer.load.executed >= std::max(death->at.entry, own.vouched);
    } else if (view.matched >= node_.epoch_start()) {  // An older copy cannot catch up from here.
      hope |= peer.health.sound && peer.load.lag < kLagAfterCut;
      would_do = peer.load.executed > 0 || (!choice && peer.health.stuck && view.has_state);
    }
    if (would_do && view.counts) choice = slot;
  });
  if (!choice || hope) return;
  hand_over(*choice, death ? "its runtime keeps dying" : "it has no copy of the server", now);
}

}  // namespace understudy::replica
