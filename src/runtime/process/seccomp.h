// Holds a thread's calls to its seccomp mode.
#pragma once

#include <array>
#include <optional>

#include "runtime/kernel/call.h"

namespace understudy::runtime {

// For a thread that has such a mode, as a call begins. Returns nothing if the call may be made, and
// otherwise its result. The thread may have ended then.
std::optional<Result> screen_call(Thread& thread, uint32_t number,
                                  const std::array<uint64_t, 6>& arguments);

}  // namespace understudy::runtime
