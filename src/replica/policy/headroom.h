// A copy of the server can gain on the primary's only while that one has nothing to do. So while a
// backup is far behind, a busy primary's server rests for a share of the time.
#pragma once

#include <optional>

#include "base/time.h"

namespace understudy::replica {

class Headroom {
 public:
  // How many moments the primary's server may work for each that it rests. Zero for no limit.
  uint32_t work_per_rest(Duration own_lag, Duration slowest_backup_lag, Instant now);

 private:
  struct Attempt {
    Instant began;
    Duration widest_gap{};
  };

  std::optional<Attempt> attempt_;
};

}  // namespace understudy::replica
