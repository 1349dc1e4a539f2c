// Reading the clocks, and sleeping.
#include <sys/times.h>

#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/summary.h"
#include "runtime/kernel/time_values.h"
#include "runtime/process/calls.h"

namespace understudy::runtime {
namespace {

constexpr Duration kClockTick = 10ms;

}  // namespace

Result sys_clock_gettime(Thread& thread, int clock, Address time) {
  note_reading(thread, Reading::kByCall);
  guest::write(time, to_timespec(read_clock(clock)));
  return 0;
}

Result sys_clock_getres(Thread&, int clock, Address resolution) {
  read_clock(clock);
  guest::write_if_asked(resolution, to_timespec(1ns));
  return 0;
}

Result sys_gettimeofday(Thread& thread, Address time, Address zone) {
  note_reading(thread, Reading::kByCall);
  guest::write_if_asked(time, to_timeval(host.clocks.time_of_day()));
  guest::write_if_asked(zone, uint64_t{0});
  return 0;
}

Result sys_time(Thread& thread, Address time) {
  note_reading(thread, Reading::kByCall);
  const int64_t seconds = host.clocks.time_of_day() / 1s;
  guest::write_if_asked(time, seconds);
  return seconds;
}

Result sys_clock_nanosleep(Thread& thread, int clock, int flags, Address time, Address left) {
  if (counts_processor_time(clock)) return unsupported(EINVAL, "sleeping on processor time");
  const Duration now = read_clock(clock);
  const Duration value = to_duration(guest::read<timespec>(time));
  const bool absolute = flags & TIMER_ABSTIME;
  // The time of day may have fallen behind since the sleep began.
  if (absolute) thread.call.deadline.reset();
  if (timed_out(thread, absolute ? value - now : value)) return 0;
  if (!absolute && signal_pending(thread)) {
    guest::write_if_asked(left, to_timespec(*thread.call.deadline - host.clocks.monotonic()));
  }
  return kBlockedNoRestart;
}

Result sys_nanosleep(Thread& thread, Address time, Address left) {
  return sys_clock_nanosleep(thread, CLOCK_MONOTONIC, 0, time, left);
}

Result sys_times(Thread& thread, Address times) {
  guest::write_if_asked(times, tms{.tms_utime = thread.process->busy / kClockTick});
  return host.clocks.monotonic() / kClockTick;
}

Result sys_getrusage(Thread& thread, int who, Address address) {
  if (who != RUSAGE_SELF && who != RUSAGE_THREAD && who != RUSAGE_CHILDREN) return -EINVAL;
  rusage usage{};
  if (who != RUSAGE_CHILDREN) {
    usage.ru_utime = to_timeval(thread.process->busy);
    usage.ru_maxrss = static_cast<int64_t>(writable_bytes(*thread.process) / kKiB);
  }
  guest::write(address, usage);
  return 0;
}

}  // namespace understudy::runtime
