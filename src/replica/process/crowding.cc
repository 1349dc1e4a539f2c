#include "replica/process/crowding.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <utility>

namespace understudy::replica {

// A kernel that keeps no such counts is never seen to be crowded.
Crowding::Crowding() : counts_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

Duration Crowding::time_to_gather(Instant now) {
  if (now < measured_at_ + Gathering::kInterval) return gathering_.time();
  measured_at_ = now;
  std::array<char, 80> text{};
  int64_t worked = 0;
  int64_t waited = 0;
  if (pread(counts_.get(), text.data(), text.size() - 1, 0) > 0 &&
      std::sscanf(text.data(), "%ld %ld", &worked, &waited) == 2) {
    gathering_.measured(Duration(worked) - std::exchange(worked_, Duration(worked)),
                        Duration(waited) - std::exchange(waited_, Duration(waited)));
  }
  return gathering_.time();
}

}  // namespace understudy::replica
