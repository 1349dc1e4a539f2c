// Decides which thread runs, and when the next entry is taken.
//
// A thread runs until it blocks or has done its share of work for this round. The entry ends when
// rounds.h has no more turns for it. Work is counted in calls and bytes, never in time, so every
// replica switches at the same points.
#pragma once

#include <optional>

#include "base/time.h"
#include "runtime/channel/entry.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Serves calls, takes entries and passes the turn around until a thread is to resume in this
// carrier. A `kernel` that has no server waits in here for ever.
Thread& next_thread();

// The thread that next_thread() last returned, or whose call is being served.
Thread& running_thread();

// Call first on taking the processor back. Returns true if it ended the server.
bool abandon_if_due();

// For the control of that name.
void abandon_server(const Abandon& abandon);

// Call after advancing the clocks: wakes sleepers and fires interval timers.
void expire_deadlines();

// For Ran.
std::optional<Duration> next_deadline();

}  // namespace understudy::runtime
