// Carries out the log's Kills, and leaves in Vitals what the replica needs to propose one.
#pragma once

#include <vector>

#include "runtime/channel/kill.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime {

// As each entry opens, with those that are in force.
void begin_kills(const std::vector<Kill>& kills);

// Call before serving the thread's call, and before resuming it. Returns false if something was
// killed instead, and the scheduler must choose again.
enum class Doing : uint8_t { kResuming = 2, kServing = 1 };
bool may_go_on(const Thread& thread, Doing doing);

}  // namespace understudy::runtime
