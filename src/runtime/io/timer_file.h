// timerfd.
#pragma once

#include <optional>

#include "base/time.h"
#include "runtime/channel/job_protocol.h"

namespace understudy::runtime {

// Call after advancing the clocks.
void expire_timer_files();
// The monotonic time at which the next one expires.
std::optional<Duration> next_timer_file();
void hasten_timer_files(JobId job, Duration time);

}  // namespace understudy::runtime
