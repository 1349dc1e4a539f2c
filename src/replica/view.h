// A replica's parts, for those that only describe them.
#pragma once

#include "replica/commit/reporter.h"
#include "replica/group/hearsay.h"
#include "replica/leadership.h"
#include "replica/policy/host_questions.h"
#include "replica/policy/log_bound.h"
#include "replica/policy/path_review.h"
#include "replica/policy/role_review.h"
#include "replica/server/coroner.h"
#include "replica/service_watch.h"

namespace understudy::replica {

struct ReplicaView : GroupView {
  const Claims& claims;
  const Reporter& reporter;
  const Hearsay& hearsay;
  const ServerLifecycle& server;
  const HostQuestions& questions;
  const ServiceWatch& service;
  const Coroner& coroner;
  const Leadership& leadership;
  const RoleReview& review;
  const PathReview& paths;
  const Seating& seating;
  const LogBound& log_bound;

  // The furthest that this replica knows the log to be committed.
  Index known_commit() const { return std::max(hearsay.committed(), node.commit().index); }
  Duration disk_wait(Instant now) const {
    return std::max(now - node.oldest_unfinished_write().value_or(now), server.read_wait(now));
  }
  // What gateways are told. If not, they hold their clients' packets, and soon refuse newcomers.
  bool takes_clients() const { return leadership.serving() && !service.commits_have_stopped(); }
  // As its parts measure them. FitnessMeter adds the rest.
  Waits waits(Instant now) const {
    using enum Cause;
    Waits waits = service.waits();
    waits[kServer] = std::max(waits[kServer], server.lag(now));
    waits[kDisk] = disk_wait(now);
    waits[kHost] = questions.wait(now);
    waits[kDrained] = review.draining() ? kPenalty : 0ns;
    waits[kPath] = paths.is_beaten() ? kPenalty : 0ns;
    return waits;
  }
  Fitness fitness(Instant now) const { return review.meter().fitness(waits(now), now); }
};

}  // namespace understudy::replica
