#include "runtime/kernel/memory_room.h"

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

// What may be mapped between two measurements even on a small machine. A server that works off a
// backlog maps gigabytes, and touches a tenth of them: see journal/host-limits.md.
constexpr uint64_t kLeastUnmeasured = 4 * kGiB;
constexpr uint64_t kMostKeptFree = 2 * kGiB;

// A `memory_limit` above the machines' share is the operator's decision.
uint64_t share_of_machines() {
  return std::max(host.limits.memory, host.server.memory_limit);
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

// The share is half of what the machines have. Like Linux, it refuses a single request beyond that.
bool server_may_grow_by(uint64_t bytes) {
  const uint64_t share = share_of_machines();
  const auto [used, mapped] = host.measured;
  const uint64_t unmeasured = std::max(AddressSpace::grown_bytes_of_all() + bytes, mapped) - mapped;
  return report_unless(used < share && bytes / 2 <= share &&
                       unmeasured <= std::max(share - used, kLeastUnmeasured));
}

bool may_make_objects() {
  const uint64_t half = host.limits.memory;
  const uint64_t margin = half - std::min(half / 2, kMostKeptFree);
  const uint64_t used = host.measured.used;
  return report_unless(used <= share_of_machines() || used - half <= margin);
}

}  // namespace understudy::runtime
