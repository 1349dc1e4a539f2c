// Catches the cpuid instructions that could not be marked, on a host that cannot trap them.
//
// Generated code has no tables to tell it from data, and may be written after it became executable.
// A few places in programs are as doubtful. Such code is never altered. Instead the host withholds
// the right to execute it, and then runs it one instruction at a time. That is a thousand times
// slower, so it stops after a while without a cpuid: programs ask before they do much else. The
// server can see none of this, and the hosts need not agree on it. See journal/processor.md.
//
// Generated code is searched when it stops being writable or, if it is live, before each run that
// follows a change. A page of it that may hold an rdrand (draws.h), or seems to hold a cpuid that
// the host cannot trap, is *guarded*: it is stepped through however long that takes. But any
// constant can have such bytes, so a page with only doubtful ones is guarded within a budget.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "runtime/kernel/regions.h"

namespace understudy::runtime {

// Once in each carrier.
void trap_cpuid();
bool host_traps_cpuid();

// As much of an instruction's bytes as is executable.
ByteView code_at(Address address);

// In the region's carrier. It must be executable.
void guard_code(const Region& region);
void watch_code(const Region& region);
void watch_page(const Region& region, Address page);
// For a page whose protection on the host has been reset.
void keep_watching(Address page);

// For every signal that takes the processor from the server. True if the handler is just to return.
// Otherwise no trace is left in `context`, and at a cpuid `signal` becomes what a trap would raise.
bool step_watched_code(siginfo_t& signal, ucontext_t& context);

}  // namespace understudy::runtime
