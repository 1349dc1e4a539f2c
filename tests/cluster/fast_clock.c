// Preloaded into a command, it has the monotonic clock run ten times as fast.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_MONOTONIC) return result;
  time->tv_sec = time->tv_sec * 10 + time->tv_nsec / 100000000;
  time->tv_nsec = time->tv_nsec % 100000000 * 10;
  return 0;
}
