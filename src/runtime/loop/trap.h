// Takes the processor back from the server: at a system call, a fault, a probe, or an
// instruction that the runtime serves.
//
// Syscall User Dispatch turns every system call made below kGuestEnd into a signal. The site is
// then patched (patch.h), so that later calls enter the runtime by a jump.
#pragma once

#include <functional>

#include "base/bytes.h"

namespace understudy::runtime {

// Once in each carrier but the supervisor, which runs no server code.
void install_traps(MutableBytes signal_stack);

// Both need the turn, and leave the current stack for the runtime's.
[[noreturn]] void enter_scheduler();
[[noreturn]] void enter_scheduler_after(std::function<void()> work);

}  // namespace understudy::runtime
