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

void RoleReview::decide(const Succession::Leader& own, Instant now) {
  const Condition& condition = own.condition;
  replication_.look(node_, succession_.both_backups_work(now), now);
  // A hand-over would wait for the successor to hold the whole log.
  if (replication_.is_stalled()) {
    host_.report(Severity::kWarning,
                 "resigning: its log entries reach neither backup, though both answer. Check the "
                 "network, and its MTU");
    replication_.gave_up(now);
    node_.resign(now);
  }
  hints_.reluctant = replication_.should_stand_back(now) || !condition.health.sound || draining_ ||
                     condition.lag > kReluctantLag || condition.disk_wait > kReluctantLag ||
                     condition.gateways_reached == 0;
  if (node_.handing_over()) {
    if (succession_.should_resign(now)) node_.resign(now);
  } else if (node_.role() == log::Role::kLeader && now >= next_hand_over_) {
    if (auto choice = succession_.consider(own, now)) hand_over(std::move(*choice), now);
  }
}

}  // namespace understudy::replica
