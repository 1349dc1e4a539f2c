// Carries out the log's Kills, and leaves in Vitals what the replica needs to propose one.
#pragma once

#include <vector>

#include "runtime/channel/kill.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime {

inline std::vector<Kill> kills_in_force;

// As each entry opens, with those of its Run.
void begin_kills(const std::vector<Kill>& kills);
// Returns whether anything was.
bool kill_what_is_due(uint64_t moment);

// Call before serving the thread's call, and before resuming it. Returns false if something was
// killed instead, and the scheduler must choose again.
enum class Doing : uint8_t { kResuming = 2, kServing = 1 };
inline bool may_go_on(const Thread& thread, Doing doing) {
  Vitals& shared = vitals();
  const uint64_t moment = 2 * shared.calls.load(std::memory_order_relaxed) + uint64_t(doing);
  shared.moment.store(moment, std::memory_order_relaxed);
  const Process& process = *thread.process;
  // An orphan may be a server that has gone into the background, behind a wrapper.
  const bool may_be_killed =
      process.job != kServer || (process.is_worker && process.parent != kInitPid);
  shared.in_worker.store(may_be_killed, std::memory_order_relaxed);
  return kills_in_force.empty() || !kill_what_is_due(moment);
}

}  // namespace understudy::runtime
