#include "runtime/kernel/memory_room.h"

#include "runtime/channel/memory_steps.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

// What may be mapped between two measurements even on a small machine. A server that works off a
// backlog maps gigabytes, and touches a tenth of them: see journal/host-limits.md.
constexpr uint64_t kLeastUnmeasured = 4 * kGiB;
constexpr uint64_t kMostKeptFree = 2 * kGiB;
// For a shell or Python, with the runtime's own memory for them.
constexpr uint64_t kLeastReserve = 64 * kMiB;
// For a pipeline of ordinary tools.
constexpr uint64_t kCommandMemory = 32 * kMiB;
constexpr int kCommandDescriptors = 64;
constexpr int kCommandProcesses = 16;

uint64_t bytes_in_segments = 0;

// What a server may take to start, when its predecessors have left it none.
uint64_t reserve() {
  return std::max(host.limits.memory / 4, kLeastReserve);
}

// What a server holds once it has started beside the segments.
uint64_t after_start() {
  return bytes_in_segments + reserve();
}

// An operator needs one to free memory.
bool is_small_command() {
  Process* const process = run_queue.running ? run_queue.running->process : nullptr;
  const auto is_command = [](const auto& each) { return each.second->job != kServer; };
  return process && process->job != kServer &&
         process->descriptors.lowest_free() < kCommandDescriptors &&
         std::ranges::count_if(kernel.processes, is_command) <= kCommandProcesses;
}

bool report_unless(bool allowed) {
  if (!allowed) {
    notice(
        "the server was refused memory: its processes together use all that the machines can "
        "spare");
  }
  return allowed;
}

}  // namespace

// Like Linux, it refuses a single request for more than the machines have.
bool server_may_grow_by(uint64_t bytes, uint64_t attached) {
  const uint64_t limit = refused_memory(host.limits, host.server.memory_limit);
  const uint64_t share = std::max(limit, host.server.memory_limit);
  const auto [used, mapped] = host.measured;
  const uint64_t wanted = AddressSpace::grown_bytes_of_all() + bytes;
  const uint64_t unmeasured = std::max(wanted, mapped) - mapped;
  if (used < limit && bytes / 2 <= share && unmeasured <= std::max(share - used, kLeastUnmeasured))
    return true;
  return report_unless(
      wanted <= reserve() + attached ||
      (current_space().regions().charged_bytes() + bytes <= kCommandMemory && is_small_command()));
}

bool may_make_objects() {
  const uint64_t half = host.limits.memory;
  const uint64_t margin = half - std::min(half / 2, kMostKeptFree);
  const uint64_t used = host.measured.used;
  return report_unless(used <= refused_memory(host.limits, host.server.memory_limit) ||
                       used - half <= margin || used <= after_start() || is_small_command());
}

uint64_t memory_left() {
  const uint64_t limit = refused_memory(host.limits, host.server.memory_limit);
  return limit - std::min(limit, host.measured.used);
}

void follow_grant() {
  host.granted_memory = granted_memory(host.limits, host.server.memory_limit, host.granted_memory,
                                       std::max(host.measured.used, after_start()));
}

uint64_t lasting_memory() {
  return bytes_in_segments;
}

void count_lasting_memory(int64_t change) {
  bytes_in_segments += change;
}

}  // namespace understudy::runtime
