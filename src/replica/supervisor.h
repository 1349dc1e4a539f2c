// Reads the meters of a replica's health, and has its role reviewed by what they show.
#pragma once

#include "replica/announcer.h"
#include "replica/policy/laggard_watch.h"

namespace understudy::replica {

class Supervisor {
 public:
  Supervisor(const ReplicaView& replica, ServiceWatch& service, Leadership& leadership,
             RoleReview& review, PathReview& paths, const Announcer& announcer,
             const Environment& environment)
      : replica_(replica),
        service_(service),
        leadership_(leadership),
        review_(review),
        paths_(paths),
        announcer_(announcer),
        environment_(environment),
        laggards_(replica) {}

  void turn(Instant now);
  // Those that follow from its health and its peers'.
  log::Hints hints() const;

 private:
  void watch_service(Duration awake, Instant now);
  void review_role(Instant now);

  ReplicaView replica_;
  ServiceWatch& service_;
  Leadership& leadership_;
  RoleReview& review_;
  PathReview& paths_;
  const Announcer& announcer_;
  Environment environment_;
  LaggardWatch laggards_;
  Instant reviewed_at_;
  Duration worked_{};
  Index stored_ = 0;
  Instant stored_at_;
};

}  // namespace understudy::replica
