// The part of Core that answers the operator.
#include "replica/core.h"

namespace understudy::replica {

Primary& Core::primary_or_throw() {
  if (!primary_) throw Error("{} is not the primary", settings_.names.at(settings_.slot));
  return *primary_;
}

void Core::form(const CheckpointNote& checkpoint, Instant now) {
  if (node_.group() != 0) throw Error("the group has already been formed");
  server_.set_checkpoint(checkpoint);
  node_.form(checkpoint.group, checkpoint.base, now);
}

Slot Core::switch_over(std::optional<Slot> successor, Instant now) {
  primary_or_throw();
  if (successor == settings_.slot) return settings_.slot;
  if (!successor) successor = succession_.best(now);
  if (!successor) throw Error("no backup is ready to take over; `understudy status` says why");
  const std::string& name = settings_.names.at(*successor);
  if (const std::string refusal = succession_.refusal(*successor, now); !refusal.empty()) {
    throw Error("{} cannot take over: {}", name, refusal);
  }
  if (gateways_.busy_beside(*successor, now) && !gateways_.busy_beside(settings_.slot, now)) {
    throw Error("{} cannot take over: its machine runs the active gateway, so it would hand back",
                name);
  }
  succession_.request(*successor, now);
  next_review_ = now;
  return *successor;
}

bool Core::is_stranded() const {
  return node_.role() == log::Role::kLeader && server_.deaths().is_retrying() && !serving();
}

// The operator asks again until the server has been started.
void Core::restart_stranded_server(bool force, Instant now) {
  if (coroner_.obstacle(now).empty()) return;
  if (!force) throw Error("{}", why_not_ready(now));
  const std::variant<Coroner::Verdict, Slot> outcome = coroner_.force(now);
  if (const Slot* other = std::get_if<Slot>(&outcome)) {
    return hand_over({*other, "its copy of the server gets further"}, now);
  }
  carry_out(std::get<Coroner::Verdict>(outcome));
}

std::optional<Duration> Core::restart_server(const Restart& restart, Instant now) {
  if (is_stranded()) {
    restart_stranded_server(restart.force, now);
    return std::nullopt;
  }
  Primary& primary = primary_or_throw();
  ServerControl& control = primary.control();
  const bool disputed = server_.diverged_at() || !primary.gate().obstacle().empty();
  if (!disputed && !restart.kill) return control.request_stop(restart.request);
  if (!restart.force) throw Error("{}", why_not_ready(now));
  if (disputed && !primary.can_overrule())
    throw Error("this replica has not yet run the whole log; try again in a moment");
  control.request_kill();
  if (disputed) primary.overrule(now);
  return std::nullopt;
}

void Core::reload_server(int32_t signal) {
  primary_or_throw().control().request_reload(signal);
}

void Core::tell_job(runtime::ToJob message) {
  if (serving()) primary_->control().add_control(std::move(message));
}

Index Core::request_checkpoint() {
  if (!server_.sound()) throw Error("this replica cannot write a checkpoint until it is ready");
  const Index index = std::max(commit_heard_, node_.commit().index);
  server_.want_checkpoint(index);
  return index;
}

void Core::reconfigure(Settings settings, Instant now) {
  settings_ = std::move(settings);
  gateways_.configure(settings_.gateways, now);
  node_.set_gateways(settings_.gateways.size());
}

}  // namespace understudy::replica
