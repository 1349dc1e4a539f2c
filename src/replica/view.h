// A replica's parts, for those that only describe them.
#pragma once

#include "replica/group/hearsay.h"
#include "replica/leadership.h"
#include "replica/policy/role_review.h"
#include "replica/server/coroner.h"

namespace understudy::replica {

struct ReplicaView : GroupView {
  const Claims& claims;
  const Hearsay& hearsay;
  const ServerLifecycle& server;
  const Coroner& coroner;
  const Leadership& leadership;
  const RoleReview& review;

  // The furthest that this replica knows the log to be committed.
  Index known_commit() const { return std::max(hearsay.committed(), node.commit().index); }
  Duration disk_wait(Instant now) const {
    return now - node.oldest_unfinished_write().value_or(now);
  }
};

}  // namespace understudy::replica
