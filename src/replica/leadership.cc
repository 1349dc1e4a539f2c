#include "replica/leadership.h"

namespace understudy::replica {

std::string describe_nondeterminism(Index differed_at) {
  return fmt::format(
      "the server is not deterministic: no two copies agreed at log entry {}. Try it with "
      "`understudy check`",
      differed_at);
}

Leadership::Leadership(const GroupView& group, log::Node& node, ServerLifecycle& server,
                       Claims& claims, const Environment& environment)
    : group_(group),
      node_(node),
      server_(server),
      claims_(claims),
      environment_(environment),
      takeovers_(group) {}

void Leadership::leader_said(const Condition& leader) {
  if (leader.output.released.epoch == leader.epoch) connections_are_void_ = false;
  takeovers_.leader_said(leader.health);
  if (leader.clock.value) clock_ = leader.clock.value;
}

void Leadership::notice_trust() {
  // Each election adds an entry without content, which shows nothing.
  Index index = node_.last().index;
  while (index > node_.first_index() &&
         node_.base_at(index).bytes == node_.base_at(index - 1).bytes) {
    --index;
  }
  const Epoch logged = age_of(node_.base_at(index).position.epoch);
  const Epoch age = age_of(node_.epoch());
  if (logged < age) connections_are_void_ = age != keeps_connections_into_;
}

void Leadership::end_if_deposed(Instant now) {
  if (!primary_) return;
  if (node_.role() != log::Role::kLeader || node_.epoch() != primary_->epoch()) end(now);
}

void Leadership::end(Instant now) {
  if (!primary_) return;
  if (serving() && !server_.execution()->is_switching()) {
    environment_.host.report(
        Severity::kInfo, fmt::format("no longer the primary, after epoch {}", primary_->epoch()));
  }
  clock_ = primary_->clock().reading();
  primary_.reset();
  server_.execution()->effects().stop_holding(now);
}

bool Leadership::begin_if_elected(Instant now) {
  if (primary_ || node_.role() != log::Role::kLeader) return false;
  notice_trust();  // It may not have been told, or have restarted since.
  if (!server_.execution()) return false;
  primary_ = std::make_unique<Primary>(group_, node_, server_, environment_,
                                       vote_note(claims_, group_.gateways, now), clock_, now);
  return true;
}

void Leadership::turn(Index stored, Instant now) {
  takeovers_.watch_leader(now);
  if (!primary_) return;
  if (connections_are_void_) {
    if (!primary_->can_overrule()) return;
    primary_->overrule(now);
    connections_are_void_ = false;
  }
  const bool was_serving = serving();
  primary_->turn(stored, now);
  const OutputGate& gate = primary_->gate();
  if (gate.open()) claims_.released({primary_->epoch(), gate.released()});
  Host& host = environment_.host;
  const bool goes_on = server_.follows_switch() && takeovers_.latest().epoch == primary_->epoch();
  if (serving() && !was_serving && !goes_on) {
    const Takeover& takeover = takeovers_.add(host.real_time(), now);
    host.report(Severity::kInfo,
                fmt::format("serving as the primary in epoch {} after {:.1f} ms; {}",
                            takeover.epoch, to_milliseconds(takeover.pause), takeover.cause));
  }
  if (!unmatched_at_) {
    unmatched_at_ = gate.unmatched_at() ? gate.unmatched_at() : where_both_backups_diverged(now);
    if (unmatched_at_) host.report(Severity::kError, describe_nondeterminism(*unmatched_at_));
  }
  if (gate.needs_replay(now)) server_.replay_exit();
}

// Backups that are late find out from the logged digest, before they have reported their own.
std::optional<Index> Leadership::where_both_backups_diverged(Instant now) const {
  std::vector<Index> found;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    if (peer.health.last_divergence) found.push_back(*peer.health.last_divergence);
  });
  return found.size() == 2 && found[0] == found[1] ? std::optional(found[0]) : std::nullopt;
}

RoleReview::Tenure Leadership::tenure() const {
  using enum RoleReview::Tenure;
  if (!serving()) return takeovers_.was_handed_over() ? kSettled : kElected;
  if (takeovers_.latest().cause.ends_with(RoleReview::kAsked)) return kChosen;
  if (!primary_->control().founded()) return kSettled;
  const tcp::Stack::Counters tcp = server_.execution()->stack().counters();
  return tcp.listeners > 0 && tcp.connections == 0 ? kFounder : kSettled;
}

}  // namespace understudy::replica
