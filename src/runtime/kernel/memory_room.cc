#include "runtime/kernel/memory_room.h"

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kMarginShare = 8;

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
  const uint64_t use = estimated_use();
  return is_within_limit(use - use / kMarginShare);
}

}  // namespace understudy::runtime
