// Looks at a replica's fitness to lead, on a timer and whenever its health changes. It makes an
// unfit one reluctant to stand, and has a leader hand over when Succession finds a better one.
#pragma once

#include <string>

#include "replica/policy/patience.h"
#include "replica/policy/succession.h"

namespace understudy::replica {

class RoleReview {
 public:
  RoleReview(const GroupView& group, log::Node& node, const LagMeter& lag, Host& host, Instant now);

  void epoch_changed(Instant now);
  void became_primary(Instant now) { last_traffic_ = now; }
  void saw_traffic(Instant now);
  void drain(bool draining) { draining_ = draining; }
  // The operator's wish. Returns who will take over, or throws if nobody can.
  Slot switch_over(std::optional<Slot> successor, Instant now);
  void hand_over(Succession::Choice choice, Instant now);

  // Call it on every turn.
  void forget_ended_hand_over();
  // A review is these two. `rests`: the server is being held back for a backup's sake.
  void measure(bool rests, Instant now);
  void decide(const Succession::Leader& own, Instant now);
  Instant deadline() const { return next_review_; }

  const log::Hints& hints() const { return hints_; }
  bool draining() const { return draining_; }
  bool gave_up_lately(Instant now) const { return patience_.should_stand_back(now); }
  Duration commit_distance() const;
  // Why, if it is.
  const std::string& handing_over() const { return handing_over_; }
  Duration slowness() const { return succession_.slowness().reported(); }

 private:
  void leave_a_standstill(const Succession::Leader& own, Instant now);

  GroupView group_;
  log::Node& node_;
  Host& host_;
  Succession succession_;
  Patience patience_;
  Instant successors_since_;  // Since when the backups could have done without this leader.
  bool is_overdue_ = false;   // At the last review it led, and had borne too long without a commit.
  log::Hints hints_;
  bool draining_ = false;
  std::string handing_over_;
  Instant next_hand_over_;
  Instant next_review_;
  Instant last_traffic_;
};

}  // namespace understudy::replica
