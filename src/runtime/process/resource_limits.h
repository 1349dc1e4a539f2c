// The limits on a server's processes: on their number, their processor time, and the machines'
// memory.
#pragma once

#include "runtime/host/clocks.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

// Zero, or what Linux answers at a limit.
Result allow_clone(const Thread& thread, bool same_process);

// Also fires its timers on processor time.
void enforce_processor_limit(Process& process);

// For each call. Like Linux, it looks at the limit only now and then.
inline void charge_processor_time(Process& process) {
  constexpr Duration kTick = 1024 * Clocks::kStep;
  if ((process.busy += Clocks::kStep) % kTick == 0ns) enforce_processor_limit(process);
}

// For a turn that a busy thread had to itself. The primary logs how long those took.
inline void charge_processor_time(Process& process, Duration took) {
  process.busy += took - took % Clocks::kStep;
  enforce_processor_limit(process);
}

// As Linux's out-of-memory killer does, with the processes that share its memory.
void kill_for_memory(Pid pid);

// Whether the caller may change how another thread is scheduled.
bool may_schedule(const Credentials& caller, const Credentials& target);

}  // namespace understudy::runtime
