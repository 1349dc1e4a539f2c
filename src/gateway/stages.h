// The stages of clients' packets in a gateway: times them, and logs the cause of each pause.
#pragma once

#include "gateway/core.h"
#include "service/stage_timer.h"

namespace understudy::gateway {

class Stages {
 public:
  Stages(const Core& core, std::string group);

  // After each of the core's runs.
  void turn(Instant now);
  service::StageHistograms histograms() const { return timer_.histograms(); }

 private:
  std::vector<std::string> circumstances(Instant now) const;

  const Core& core_;
  const std::string group_;
  service::StageTimer timer_;
};

}  // namespace understudy::gateway
