// Spaces writes on a disk that allows only so many operations a second. Such a disk is fast until
// its budget is spent, and then stalls for tens of milliseconds, again and again. Fewer and larger
// writes never spend it. Disks stall for other reasons too, so pacing is soon given up, and is kept
// for long only where the stalls come back without it.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace understudy::log {

class WritePacer {
 public:
  // No write may start before this.
  Instant next_start() const { return next_start_; }
  // The mean time from one start to the next that it allows. Zero while it does not pace.
  Duration gap() const { return gap_; }

  void wrote(uint64_t bytes, Instant started, Instant ended);

 private:
  void stalled_again(Duration stall, Instant now);

  Duration gap_{};
  Duration usual_gap_{};
  Instant next_start_;
  Instant paced_from_;
  Instant paced_until_;
  Duration hold_{};  // How long pacing lasts if it ends the stalls.
  Instant last_stall_;
  int64_t writes_since_stall_ = 0;
};

}  // namespace understudy::log
