// What programs take for granted about clocks, and timers on processor time.
#include <sys/time.h>
#include <x86intrin.h>

#include <csignal>
#include <set>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

volatile sig_atomic_t last_signal = 0;

void catch_signal(int number) {
  signal(number, [](int caught) { last_signal = caught; });
}

int work_until_signalled() {
  while (last_signal == 0) getppid();
  return last_signal;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

TEST(Clocks, StepsAreUnevenAndNeverBack) {
  std::set<Duration> steps;
  std::set<uint64_t> cycles;
  for (int round = 0; round < 200; ++round) {
    const Duration before = read_clock(CLOCK_MONOTONIC);
    steps.insert(read_clock(CLOCK_MONOTONIC) - before);
    const uint64_t count = __rdtsc();
    cycles.insert(__rdtsc() - count);
  }
  EXPECT_GE(*steps.begin(), 0ns);
  if (!is_hosted()) return;  // Some processors count in steps of 10 ns.
  EXPECT_GE(steps.size(), 4);
  EXPECT_GE(cycles.size(), 4);
}

TEST(Clocks, WorkThatKeepsDoublingComesToTakeAMicrosecond) {
  for (int calibration = 0; calibration < 20; ++calibration) {
    Duration took{};
    for (int amount = 1; took <= 1us; amount *= 2) {
      ASSERT_LT(amount, 1 << 20);
      const Duration before = read_clock(CLOCK_MONOTONIC);
      for (int done = 0; done < amount; ++done) asm volatile("");
      took = read_clock(CLOCK_MONOTONIC) - before;
    }
  }
}

// Linux takes about that long over any request, and servers rely on it for unique keys and names.
TEST(Clocks, ReadingsAroundAReadOrWriteDifferByAMicrosecond) {
  if (!is_hosted()) return;
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  char byte = 0;
  for (int round = 0; round < 2000; ++round) {
    const Duration before = read_clock(CLOCK_REALTIME);
    ASSERT_EQ(round % 2 == 0 ? write(ends[1], &byte, 1) : read(ends[0], &byte, 1), 1);
    ASSERT_GE(read_clock(CLOCK_REALTIME) - before, 1us);
  }
}

TEST(Clocks, IntervalTimersCountProcessorTime) {
  for (const auto [which, number] :
       {std::array<int, 2>{ITIMER_VIRTUAL, SIGVTALRM}, {ITIMER_PROF, SIGPROF}}) {
    catch_signal(number);
    last_signal = 0;
    itimerval setting{{100, 0}, {0, 50'000}};
    OBSERVE(setitimer(which, &setting, nullptr));
    usleep(100'000);
    EXPECT_EQ(last_signal, 0);
    EXPECT_EQ(work_until_signalled(), number);
    getitimer(which, &setting);
    OBSERVE(setting.it_interval.tv_sec);
    EXPECT_THAT(setting.it_value.tv_sec, testing::AnyOf(99, 100));
  }
}

TEST(Clocks, SoDoPosixTimers) {
  catch_signal(SIGALRM);
  for (const clockid_t clock : {CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID}) {
    last_signal = 0;
    timer_t timer{};
    OBSERVE(timer_create(clock, nullptr, &timer));
    const Duration due = read_clock(clock) + 20ms;
    const itimerspec setting{{}, {due / 1s, (due % 1s).count()}};
    OBSERVE(timer_settime(timer, TIMER_ABSTIME, &setting, nullptr));
    OBSERVE(work_until_signalled());
    EXPECT_GE(read_clock(clock), due);
    OBSERVE(timer_delete(timer));
  }
}

// Not every Linux has that page.
TEST(Clock, IsTheServersInTheVsyscallPage) {
  if (!is_hosted()) return;
  const auto ask = reinterpret_cast<int (*)(timeval*, void*)>(0xffff'ffff'ff60'0000);
  std::array<timeval, 3> times{};
  gettimeofday(&times.front(), nullptr);
  EXPECT_EQ(ask(&times[1], nullptr), 0);
  gettimeofday(&times.back(), nullptr);
  EXPECT_FALSE(timercmp(&times[1], &times.front(), <) || timercmp(&times.back(), &times[1], <));
}

}  // namespace
}  // namespace understudy::syscalls
