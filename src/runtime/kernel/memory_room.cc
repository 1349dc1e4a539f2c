#include "runtime/kernel/memory_room.h"

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kMostKeptFree = 2 * kGiB;

uint64_t estimated_use() {
  const auto mapped = static_cast<int64_t>(AddressSpace::grown_bytes_of_all());
  return std::max<int64_t>(mapped - host.untouched_memory, 0);
}

// A `memory_limit` above the machines' share is the operator's decision.
bool is_within_limit(uint64_t bytes) {
  if (bytes <= std::max(host.limits.memory, host.server.memory_limit)) return true;
  notice(
      "the server was refused memory: its processes together use all that the machines can spare");
  return false;
}

}  // namespace

bool server_may_grow_by(uint64_t bytes) {
  return is_within_limit(estimated_use() + bytes);
}

bool may_make_objects() {
  // The limit is half of what the machines have.
  const uint64_t limit = host.limits.memory;
  const uint64_t margin = limit - std::min(limit / 2, kMostKeptFree);
  const uint64_t use = estimated_use();
  return is_within_limit(use - std::min(use, margin));
}

}  // namespace understudy::runtime
