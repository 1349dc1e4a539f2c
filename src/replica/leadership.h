// Gives a replica a Primary for as long as it leads one epoch with one life of the runtime.
#pragma once

#include <memory>

#include "replica/group/takeovers.h"
#include "replica/policy/role_review.h"
#include "replica/primary.h"

namespace understudy::replica {

class Leadership {
 public:
  Leadership(const GroupView& group, log::Node& node, ServerLifecycle& server, Claims& claims,
             const Environment& environment);

  void leader_said(const Condition& leader);
  // Clients may have seen more than trusted disks hold, so the next primary resets them all first.
  void notice_trust();
  void keep_connections_into(Epoch age) { keeps_connections_into_ = age; }
  Epoch keeps_connections_into() const { return keeps_connections_into_; }

  // A deposed primary must drop its control blocks before the table sees its successor's entries.
  void end_if_deposed(Instant now);
  void end(Instant now);
  // Returns whether this replica has only now become the primary.
  bool begin_if_elected(Instant now);
  // `stored` is the last entry whose digest is on this replica's disk.
  void turn(Index stored, Instant now);

  // Null on any other replica.
  Primary* primary() { return primary_.get(); }
  const Primary* primary() const { return primary_.get(); }
  bool serving() const { return primary_ && primary_->serving(); }
  RoleReview::Tenure tenure() const;
  const Takeovers& takeovers() const { return takeovers_; }
  // Where no backup could reproduce this copy of the server, in any epoch that it led.
  std::optional<Index> unmatched_at() const { return unmatched_at_; }

 private:
  std::optional<Index> where_both_backups_diverged(Instant now) const;

  GroupView group_;
  log::Node& node_;
  ServerLifecycle& server_;
  Claims& claims_;
  Environment environment_;
  std::unique_ptr<Primary> primary_;
  Takeovers takeovers_;
  std::optional<ClockReading> clock_;  // The last primary's.
  Epoch keeps_connections_into_ = 0;   // An age. A later `trust` must ask again.
  bool connections_are_void_ = false;
  std::optional<Index> unmatched_at_;
};

std::string describe_nondeterminism(Index differed_at);

}  // namespace understudy::replica
