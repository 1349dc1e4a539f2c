// A server that takes steps written in Python, and the runtime's measurements of it.
#pragma once

#include "tests/process/rig.h"

namespace understudy::runtime {

inline constexpr HostLimits kSmallMachines{.memory = 256 * kMiB, .machine_memory = 256 * kMiB};

Start stepper(std::vector<std::string> steps, uint64_t memory_limit = 0);
void take_steps(Rig& rig, int count = 1);
// Ends the server. For each step, "ok " or the name of its error.
std::string results(Rig& rig);
// After all the entries so far.
ServerUse measure(Rig& rig);

}  // namespace understudy::runtime
