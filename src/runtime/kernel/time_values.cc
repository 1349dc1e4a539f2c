#include "runtime/kernel/time_values.h"

#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

constexpr int64_t kMostSeconds = int64_t{1} << 32;

Duration checked_duration(int64_t seconds, int64_t fraction, Duration unit) {
  if (seconds < 0 || fraction < 0 || fraction >= 1s / unit) fail(EINVAL);
  return std::min(seconds, kMostSeconds) * 1s + fraction * unit;
}

}  // namespace

Duration to_duration(const timespec& time) {
  return checked_duration(time.tv_sec, time.tv_nsec, 1ns);
}

Duration to_duration(const timeval& time) {
  return checked_duration(time.tv_sec, time.tv_usec, 1us);
}

Duration read_clock(int clock) {
  switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_TAI:
      return host.clocks.time_of_day();
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_BOOTTIME:
      return host.clocks.monotonic() + run_queue.running->process->lead;
    default:
      if (!counts_processor_time(clock)) fail(EINVAL);
      return run_queue.running->process->busy;
  }
}

}  // namespace understudy::runtime
