// Lets other threads run while one waits for them in a loop that makes no call.
//
// A timer would stop it at another instruction on each replica. So a thread that has long made no
// call is only watched, one instruction at a time. If two rounds have the same registers and find
// the same in memory, it will go round like that for ever. Then it does not matter when a replica
// notices: each stops it at the one place in the round that the registers single out.
// Any other loop needs a counting point, which the same trace proposes: see memory/counting.h.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "runtime/carrier/layout.h"

namespace understudy::runtime {

// For a thread of the supervisor. It sends the probes.
[[noreturn]] void watch_for_spins();

// For a probe that has landed in the server's code.
void begin_following(ucontext_t& context, Address fs_base);

// For every signal that takes the processor from the server. Unless the handler is just to return,
// no trace is left in `context`.
enum class Followed : uint8_t { kNot, kGoesOn, kSpins };
Followed follow(const siginfo_t& signal, ucontext_t& context, Address fs_base);

// After kSpins, in the scheduler.
void yield_spinning_thread();

}  // namespace understudy::runtime
