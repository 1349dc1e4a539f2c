// The stages of a request on a replica: times them, and logs the cause of each pause.
#pragma once

#include "replica/core.h"
#include "replica/process/membership.h"
#include "service/stage_timer.h"

namespace understudy::replica {

class Stages {
 public:
  Stages(const Core& core, const Membership& membership);

  // After each turn of the loop. The next is due at `deadline`.
  void turn(Instant now, Instant deadline);
  service::StageHistograms histograms() const { return timer_.histograms(); }

 private:
  std::vector<std::string> circumstances(Instant now) const;

  const Core& core_;
  const Membership& membership_;
  service::StageTimer timer_;
};

}  // namespace understudy::replica
