// A group's `poll` setting: while it has traffic, the threads on a request's path look for work
// instead of sleeping. That spares a request most of its wake-ups, a third of its time. It is off
// by default since it keeps two cores busy for each replica and one for each gateway. Turn it on
// where those are idle anyway. journal/polling.md has the figures.
#pragma once

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/event_loop.h"

namespace understudy {

// After the last traffic. Whoever pauses for longer cannot tell what a few wake-ups add.
inline constexpr Duration kPollingLinger = 100ms;

// For one thread. Any other may have its processor meanwhile.
class Poller {
 public:
  // Returns whether the work was found before `end`.
  bool poll(Instant end, auto finds_work) {
    for (Instant now = Clock::now(); now < end && now >= resumes_at_;) {
      if (finds_work()) return true;
      sched_yield();
      const Instant before = std::exchange(now, Clock::now());
      if (now - before > kTimeSlice)
        resumes_at_ = now + std::min((now - before) * kRestPerLoss, kLongestRest);
    }
    return false;
  }

  // As EventLoop::wait(), but it polls until `end`.
  void wait(EventLoop& loop, Instant deadline, Instant end) {
    if (!poll(std::min(deadline, end), [&] { return loop.wait(Instant::min()) > 0; }))
      loop.wait(deadline);
  }

 private:
  // Beside a busy program, a thread that polls waits out that one's time slices, where one that
  // sleeps would be woken at once. So it then sleeps, and such losses stay under 1% of the time.
  static constexpr Duration kTimeSlice = 700us;
  static constexpr int kRestPerLoss = 100;
  static constexpr Duration kLongestRest = 1s;

  Instant resumes_at_;
};

}  // namespace understudy
