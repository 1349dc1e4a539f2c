#include "replica/policy/memory_account.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Both are an eighth of the margin between the fatal figure and a full machine.
constexpr uint64_t kToleratedShare = 32;
constexpr uint64_t kMostTolerated = 128 * kMiB;

}  // namespace

MemoryAccount::MemoryAccount(const HostResources& host) : room_(HostRoom::of(host, {})) {}

HostRoom MemoryAccount::room() const {
  HostRoom room = room_;
  room.memory = std::min(room.memory, surely_enough_);
  return room;
}

uint64_t MemoryAccount::tolerance() const {
  return std::min(room_.memory / kToleratedShare, kMostTolerated);
}

// While a checkpoint is written, or before the server has been measured, part of what it holds
// would seem to be another program's.
void MemoryAccount::estimated(const HostResources& host, const runtime::ServerUse& use,
                              bool is_checkpointing) {
  const bool is_settled = !is_checkpointing && use.entry != 0;
  const HostRoom seeming = HostRoom::of(host, use);
  const HostRoom earlier = std::exchange(room_, seeming);
  room_.memory = std::max(seeming.memory, earlier.memory);
  room_.fatal_memory = std::max(seeming.fatal_memory, earlier.fatal_memory);
  if (!is_settled) room_.processes = std::max(seeming.processes, earlier.processes);
  const uint64_t enough = std::max(seeming.memory, host.free_memory);
  surely_enough_ = is_settled ? enough : std::max(surely_enough_, enough);
  granted_ = std::max(granted_, use.granted);
  needs_weighing_ = is_settled && std::max({2 * (room_.memory - seeming.memory),
                                            room_.fatal_memory - seeming.fatal_memory,
                                            granted_ - use.granted}) > tolerance();
}

void MemoryAccount::weighed(const HostResources& host, runtime::ServerUse use,
                            const runtime::Weight& weight) {
  use.memory.used = weight.in_memory;
  const HostRoom most = HostRoom::of(host, use);
  room_.memory = std::min(room_.memory, most.memory);
  room_.fatal_memory = std::min(room_.fatal_memory, most.fatal_memory);
  granted_ = std::max(use.granted, std::min(granted_, weight.in_memory + weight.on_disk));
  needs_weighing_ = false;
}

}  // namespace understudy::replica
