#include "replica/operator_requests.h"

#include "replica/commit/witnesses.h"
#include "replica/status.h"

namespace understudy::replica {

Primary& OperatorRequests::primary_or_throw() {
  Primary* primary = leadership_.primary();
  if (!primary)
    throw Error("{} is not the primary", replica_.settings.names.at(replica_.settings.slot));
  return *primary;
}

void OperatorRequests::form(const CheckpointNote& checkpoint, Instant now) {
  if (node_.group() != 0) throw Error("the group has already been formed");
  server_.set_checkpoint(checkpoint);
  node_.form(checkpoint.group, checkpoint.base, now);
}

Slot OperatorRequests::switch_over(std::optional<Slot> successor, Instant now) {
  primary_or_throw();
  return review_.switch_over(successor, now);
}

bool OperatorRequests::is_stranded(Instant now) const {
  const bool spins = server_.server_silence(now) >= kSpinning && !replica_.coroner.is_replaying() &&
                     replica_.coroner.obstacle(now).empty();
  return node_.role() == log::Role::kLeader && server_.deaths().is_retrying() &&
         !leadership_.serving() && !spins;
}

// The operator asks again until the server has been started.
void OperatorRequests::restart_stranded_server(const Restart& restart, Instant now) {
  if (replica_.coroner.obstacle(now).empty()) return;
  if (!restart.force) throw Error("{}", why_not_ready(replica_, now));
  const std::variant<Coroner::Verdict, Slot> outcome =
      replica_.coroner.force(restart.may_lose_from, now);
  if (const Slot* other = std::get_if<Slot>(&outcome)) {
    review_.hand_over(*other, "its copy of the server gets further", now);
    return;
  }
  carry_out(std::get<Coroner::Verdict>(outcome), server_, node_);
}

std::optional<Duration> OperatorRequests::restart_server(const Restart& restart, Instant now) {
  if (is_stranded(now)) {
    restart_stranded_server(restart, now);
    return std::nullopt;
  }
  Primary& primary = primary_or_throw();
  ServerControl& control = primary.control();
  primary.clock().drop_hold_at_start(restart.sets_clock);
  const bool may_move = restart.sets_clock || !primary.hold_needs_old_runtime();
  const bool disputed = server_.diverged_at() || !primary.gate().obstacle().empty();
  if (!disputed && !restart.kill) return control.request_stop(restart.request, may_move, now);
  if (!restart.force) throw Error("{}", why_not_ready(replica_, now));
  if (disputed ? !primary.can_overrule() : !primary.serving() && replica_.coroner.is_replaying()) {
    throw Error("this replica has not yet run the whole log; try again in a moment");
  }
  if (replica_.coroner.is_held_in_a_call(now)) {
    const std::optional<Coroner::Verdict> verdict = replica_.coroner.force_past_call(now);
    if (verdict) carry_out(*verdict, server_, node_);
    return std::nullopt;
  }
  control.request_kill(may_move && !disputed, now);
  if (disputed) primary.overrule(now);
  return std::nullopt;
}

std::optional<Duration> OperatorRequests::last_stop_signal() const {
  const auto& execution = server_.execution();
  if (!execution || !execution->stopping()) return std::nullopt;
  return execution->stopping()->signalled_at;
}

bool OperatorRequests::awaits_restart(uint64_t starts, Instant now) {
  return is_stranded(now) || primary_or_throw().control().rests_at(starts);
}

Position OperatorRequests::reload_server(int32_t signal) {
  primary_or_throw().control().request_reload(signal);
  return {node_.epoch(), node_.last().index + 1};
}

OperatorRequests::Fate OperatorRequests::fate_of(Position entry, Instant now) {
  primary_or_throw();
  if (!node_.epoch_is_committed() || node_.epoch() < entry.epoch) return Fate::kOpen;
  if (node_.has_gone_on_without(entry)) return Fate::kDropped;
  return witnessed(replica_, node_.durable(), now) >= entry.index && node_.commit() >= entry
             ? Fate::kWitnessed
             : Fate::kOpen;
}

void OperatorRequests::tell_job(runtime::ToJob message) {
  if (leadership_.serving()) leadership_.primary()->tell_job(std::move(message));
}

Index OperatorRequests::request_checkpoint() {
  if (!server_.sound()) throw Error("this replica cannot write a checkpoint until it is ready");
  const Index index = replica_.known_commit();
  server_.request_checkpoint(index);
  return index;
}

void OperatorRequests::trust(const log::Trust& trust, Instant now) {
  if (node_.leader()) return;
  node_.trust(trust, now);
  leadership_.notice_trust();
}

}  // namespace understudy::replica
