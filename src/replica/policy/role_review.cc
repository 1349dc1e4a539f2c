#include "replica/policy/role_review.h"

namespace understudy::replica {
namespace {

constexpr Duration kIdleAfter = 5s;
constexpr Duration kReviewInterval = 25ms;
constexpr Duration kIdleReviewInterval = 100ms;
constexpr Duration kHandOverRetry = 200ms;
constexpr Duration kReluctantLag = 100ms;

}  // namespace

RoleReview::RoleReview(const GroupView& group, log::Node& node, const LagMeter& lag, Host& host,
                       Instant now)
    : group_(group),
      node_(node),
      host_(host),
      succession_(group, lag, host.random()),
      next_hand_over_(now),
      next_review_(now),
      last_traffic_(now) {}

void RoleReview::epoch_changed(Instant now) {
  succession_.forget_request();
  next_hand_over_ = now;
}

void RoleReview::saw_traffic(Instant now) {
  if (now - std::exchange(last_traffic_, now) >= kIdleAfter) next_review_ = now;
}

Slot RoleReview::switch_over(std::optional<Slot> successor, Instant now) {
  const Slot own = group_.settings.slot;
  if (successor == own) return own;
  if (!successor) successor = succession_.best(now);
  if (!successor) throw Error("no backup is ready to take over; `understudy status` says why");
  const std::string& name = group_.settings.names.at(*successor);
  if (const std::string refusal = succession_.refusal(*successor, now); !refusal.empty()) {
    throw Error("{} cannot take over: {}", name, refusal);
  }
  if (group_.gateways.busy_beside(*successor, now) && !group_.gateways.busy_beside(own, now)) {
    throw Error("{} cannot take over: its machine runs the active gateway, so it would hand back",
                name);
  }
  succession_.request(*successor, now);
  next_review_ = now;
  return *successor;
}

void RoleReview::hand_over(Succession::Choice choice, Instant now) {
  next_hand_over_ = now + kHandOverRetry;
  if (!node_.hand_over(choice.successor, now)) return;
  host_.report(Severity::kInfo,
               fmt::format("handing over to {}: {}", group_.settings.names.at(choice.successor),
                           choice.reason));
  handing_over_ = std::move(choice.reason);
}

void RoleReview::forget_ended_hand_over() {
  if (!node_.handing_over()) handing_over_.clear();
}

void RoleReview::measure(bool rests, Instant now) {
  hints_.idle = node_.role() == log::Role::kLeader && now - last_traffic_ >= kIdleAfter;
  if (rests) succession_.slowness().excuse_lag(now);
  if (now >= next_review_) succession_.slowness().measure(now - next_review_, hints_.idle, now);
  next_review_ = now + (hints_.idle ? kIdleReviewInterval : kReviewInterval);
}

Duration RoleReview::commit_distance() const {
  std::optional<Duration> nearest;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == group_.settings.slot || !node_.peer(slot).connected) continue;
    nearest = std::min(nearest.value_or(Duration::max()), node_.distance_to(slot));
  }
  return nearest.value_or(0ns);
}

// Beats go over another link than entries, and are small, so they may well arrive while nothing
// else does. A server that stands still is left to Succession, since every copy may.
void RoleReview::leave_a_standstill(const Succession::Leader& own, Instant now) {
  const bool leads = node_.role() == log::Role::kLeader;
  patience_.look(!leads && node_.leader() && node_.epoch_is_committed(), now);
  if (!leads || !succession_.backups_could_go_on(now)) successors_since_ = now;
  const Duration could_have_left = now - successors_since_;
  if (const Index commit = node_.commit().index; commit < node_.last().index) {
    const uint64_t bytes = node_.base_at(commit + 1).bytes - node_.base_at(commit).bytes;
    // A hand-over would wait for the successor to hold the whole log.
    if (std::min(own.without_commit, could_have_left) > patience_.length() + time_to_carry(bytes)) {
      host_.report(Severity::kWarning,
                   "resigning: its log entries reach neither backup, though both answer. Check the "
                   "network, and its MTU");
      patience_.gave_up(now);
      return node_.resign(now);
    }
  }
  const auto [cause, wait] = own.standstill;
  const bool is_output = (cause == HoldUp::Cause::kRelease || cause == HoldUp::Cause::kLink) &&
                         own.without_commit < wait / 2;
  if (!is_output || std::min(wait, could_have_left) <= patience_.length() ||
      now < next_hand_over_) {
    return;
  }
  if (const std::optional<Slot> successor = succession_.best(now)) {
    patience_.gave_up(now);
    hand_over({*successor, "its output does not leave"}, now);
  }
}

void RoleReview::decide(const Succession::Leader& own, Instant now) {
  const Condition& condition = own.condition;
  leave_a_standstill(own, now);
  hints_.reluctant = condition.fitness.stands_back || !condition.health.sound || draining_ ||
                     condition.load.lag > kReluctantLag ||
                     condition.load.disk_wait > kReluctantLag || condition.gateways.reached == 0 ||
                     condition.gateways.paths.poor;
  if (node_.handing_over()) {
    if (succession_.should_resign(now)) node_.resign(now);
  } else if (node_.role() == log::Role::kLeader && now >= next_hand_over_) {
    if (auto choice = succession_.consider(own, now)) hand_over(std::move(*choice), now);
  }
}

}  // namespace understudy::replica
