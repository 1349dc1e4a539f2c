// How long a carrier has had a processor. Unlike the host's clock, that stands in a freeze.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <optional>

#include "base/time.h"

namespace understudy::runtime {

// Nothing if it has gone.
inline std::optional<Duration> processor_time_of(pid_t carrier) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(carrier, &clock) != 0 || syscall(SYS_clock_gettime, clock, &time) != 0)
    return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace understudy::runtime
