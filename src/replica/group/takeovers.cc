#include "replica/group/takeovers.h"

namespace understudy::replica {

void Takeovers::watch_leader(Instant now) {
  const std::optional<Slot> leader = group_.node.leader();
  if (!leader || leader == group_.settings.slot) return;
  if (!predecessor_ || predecessor_->slot != leader) predecessor_ = Predecessor{*leader, now};
  predecessor_->last_heard = group_.node.peer(*leader).last_heard.value_or(now);
}

void Takeovers::leader_said(const Health& health) {
  if (predecessor_) predecessor_->handed_over = health.handing_over;
}

const Takeover& Takeovers::add(Duration real_time, Instant now) {
  Takeover takeover{real_time, group_.node.epoch(), "the group had no primary"};
  if (const std::optional<Predecessor> old = std::exchange(predecessor_, std::nullopt)) {
    const std::string& name = group_.settings.names.at(old->slot);
    takeover.cause = old->handed_over.empty()
                         ? fmt::format("{} fell silent", name)
                         : fmt::format("{} handed over: {}", name, old->handed_over);
    takeover.pause = group_.peers.rest().silence(old->last_heard, now);
  }
  ++count_;
  return latest_ = std::move(takeover);
}

}  // namespace understudy::replica
