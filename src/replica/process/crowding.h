// Tells Gathering how the calling thread fares with the scheduler.
#pragma once

#include "base/files.h"
#include "replica/policy/gathering.h"

namespace understudy::replica {

class Crowding {
 public:
  Crowding();
  Duration time_to_gather(Instant now);

 private:
  Fd counts_;
  Instant measured_at_;
  Duration worked_{};
  Duration waited_{};
  Gathering gathering_;
};

}  // namespace understudy::replica
