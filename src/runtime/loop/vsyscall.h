// Old programs ask the time by calling into a page of the kernel's. Some hosts answer that by
// themselves, past Syscall User Dispatch, and others fault. Here it is a system call on both.
#pragma once

#include <csignal>

#include "runtime/kernel/thread.h"

namespace understudy::runtime {

// Once, before there are any carriers.
void trap_vsyscalls();
// If the signal is for such a call, sets the registers as for a system call that returns to its
// caller.
bool take_vsyscall(const siginfo_t& signal, GeneralRegisters& registers);

}  // namespace understudy::runtime
