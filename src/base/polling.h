// A group's `poll` setting: while it has traffic, the threads on a request's path look for work
// instead of sleeping. That spares a request most of its wake-ups, a third of its time. It is off
// by default since it keeps two cores busy for each replica and one for each gateway. Turn it on
// where those are idle anyway. journal/polling.md has the figures.
#pragma once

#include <sched.h>

#include <algorithm>

#include "base/event_loop.h"

namespace understudy {

// After the last traffic. Whoever pauses for longer cannot tell what a few wake-ups add.
inline constexpr Duration kPollingLinger = 100ms;

// Returns whether the work was found. Meanwhile, any other thread may have the processor.
bool poll_until(Instant end, auto finds_work) {
  for (; Clock::now() < end; sched_yield()) {
    if (finds_work()) return true;
  }
  return false;
}

// As EventLoop::wait(), but it does not sleep before `polls_until`.
inline void wait_polling(EventLoop& loop, Instant deadline, Instant polls_until) {
  if (!poll_until(std::min(deadline, polls_until), [&] { return loop.wait(Instant::min()) > 0; })) {
    loop.wait(deadline);
  }
}

}  // namespace understudy
