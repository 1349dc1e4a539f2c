// Acting on pending signals. Everything here runs in the thread's own carrier.
#pragma once

#include "runtime/kernel/thread.h"

namespace understudy::runtime {

// Takes the default action of each pending signal, up to the first that has a handler, and returns
// that handler. Returns null if there is none, or if the process has stopped or ended.
const SignalAction* next_signal_handler(Thread& thread);

// Likewise, and then makes the thread enter each handler.
void deliver_signals(Thread& thread);

// For a fault: a signal that cannot be blocked or ignored.
void force_signal(Thread& thread, const SignalInfo& info);
void force_signal(Thread& thread, int number, int code, Address address);

bool is_on_signal_stack(const Thread& thread);

// Returns false if the stack has no room.
bool enter_signal_handler(Thread& thread, const SignalInfo& info, const SignalAction& action);

// Writes a whole siginfo_t.
void write_signal_info(Address address, const SignalInfo& info);

}  // namespace understudy::runtime
