// The convention for system call handlers.
//
// A handler takes the calling thread and the call's arguments, as any integer types:
//   Result sys_read(Thread& thread, int fd, Address buffer, size_t size);
// It returns what Linux would: a value, or a negated errno. Rare errors may use fail() instead.
//
// Threads have no stack inside the runtime. To block, a handler names what should wake the thread
// and returns a kBlocked value. It is then run again from its start, perhaps for no reason:
//   if (pipe.empty()) return timed_out(thread, timeout) ? -EAGAIN : block_on(thread, pipe.readers);
#pragma once

#include <cerrno>
#include <cstdint>

#include "runtime/carrier/layout.h"

namespace understudy::runtime {

using Result = int64_t;
using Pid = int32_t;  // Of a process or a thread, as the server sees it.

struct Thread;
struct Process;

// They differ in what a signal that has a handler does to the call.
inline constexpr Result kBlocked = -5001;               // EINTR, or a restart under SA_RESTART.
inline constexpr Result kBlockedNoRestart = -5002;      // EINTR always, as for poll and sleeps.
inline constexpr Result kBlockedAlwaysRestart = -5003;  // A restart always.
inline constexpr Result kBlockedNoSignals = -5004;      // Nothing, as for a disk or a host file.

inline bool is_blocked(Result result) {
  return result <= kBlocked && result >= kBlockedNoSignals;
}

// Ends the handler. It costs about 2 µs, so return common errors such as EAGAIN and ENOENT.
struct CallEnded {
  Result result;
};

[[noreturn]] inline void fail(int error) {
  throw CallEnded{-error};
}

// Passes on an error or a kBlocked value.
inline Result checked(Result result) {
  if (result < 0) throw CallEnded{result};
  return result;
}

// Handlers for the table: a call that has nothing to do here, and one that fails as it may on
// Linux. The operator hears of neither. A call that is in no table fails with ENOSYS and a notice.
inline Result sys_succeed(Thread&) {
  return 0;
}

template <int kError>
Result sys_refuse(Thread&) {
  return -kError;
}

}  // namespace understudy::runtime
