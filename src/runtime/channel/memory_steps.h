// The sizes at which a growing server is refused, and then killed. The runtime, the replicas and
// the machines of a fleet all take them from here, so that they keep their order.
#pragma once

#include <algorithm>

#include "runtime/channel/host_limits.h"

namespace understudy::runtime {

// Of a machine that has `whole` for the server. The other half is for the pages that are copied
// while a checkpoint is written.
constexpr uint64_t memory_limit_of(uint64_t whole) {
  return whole / 2;
}

// A server cannot touch the rest between being measured and being killed.
constexpr uint64_t fatal_memory_of(uint64_t whole) {
  return whole - std::min(whole / 8, kGiB);
}

constexpr uint64_t whole_memory(const HostLimits& limits) {
  return 2 * std::min(limits.memory, UINT64_MAX / 2);
}

// A `memory_limit` above the machines' half is the operator's decision. But it cannot put the
// refusal off until the kill, unless swap may do the same for that.
constexpr uint64_t refused_memory(const HostLimits& limits, uint64_t memory_limit) {
  const uint64_t fatal = fatal_memory_of(whole_memory(limits));
  const uint64_t latest = fatal - (whole_memory(limits) - fatal) / 2;
  return std::max(limits.memory, limits.may_swap ? memory_limit : std::min(memory_limit, latest));
}

// See is_beyond_grant(). What the server `holds` of an `earlier` grant stays granted. Nothing new
// is granted that the machines do not have, or a server that fills them would never be blamed.
constexpr uint64_t granted_memory(const HostLimits& limits, uint64_t memory_limit, uint64_t earlier,
                                  uint64_t holds) {
  const uint64_t most = fatal_memory_of(whole_memory(limits)) / 5 * 4;
  return std::max({limits.memory, std::min(memory_limit, most), std::min(earlier, holds)});
}

// What a machine must have free to take a replica of a server that uses so much under that limit.
// It may lower the limit only if the server can still grow by a quarter. Machines of one size
// differ by a few percent.
constexpr uint64_t memory_for_seat(uint64_t used, uint64_t limit) {
  return std::max(used, 2 * std::min(used + used / 4, limit - limit / 32));
}

}  // namespace understudy::runtime
