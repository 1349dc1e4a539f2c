// Catches cpuid in code that the server generates, on a host that cannot trap it.
//
// Such code has no tables to tell it from data, and may be written after it became executable. So
// it is never altered. Instead the host withholds the right to execute it, and then runs it one
// instruction at a time. That is a thousand times slower, so it stops after a while without a
// cpuid: a generator asks before it generates anything else. The server can see none of this, and
// the hosts need not agree on it. See journal/processor.md.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "runtime/kernel/regions.h"

namespace understudy::runtime {

// Once in each carrier.
void trap_cpuid();

// In the region's carrier. It must be executable.
void watch_generated_code(const Region& region);

// For every signal that takes the processor from the server. True if the handler is just to return.
// Otherwise no trace is left in `context`, and at a cpuid `signal` becomes what a trap would raise.
bool step_generated_code(siginfo_t& signal, ucontext_t& context);

}  // namespace understudy::runtime
