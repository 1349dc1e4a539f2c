// What the server may take of the resources that it could otherwise exhaust on its hosts. The
// primary logs these, so that every replica refuses the same call.
#pragma once

#include "base/bytes.h"

namespace understudy::runtime {

// Of vm.max_map_count, for the runtime's own mappings and for its room to manoeuvre.
inline constexpr uint64_t kReservedMappings = 8192;
inline constexpr uint64_t kMostProcesses = 16384;
// One in so many of the processes that are allowed may take four descriptors for a checkpoint.
inline constexpr uint64_t kProcessesPerFavoured = 16;

// The defaults hold until a log says otherwise.
struct HostLimits {
  uint64_t mappings = 65530 - kReservedMappings;  // For each process; see Regions::mapping_cost().
  uint64_t processes = kMostProcesses;
  uint64_t mapped_objects = 65536;  // Files and shared memories, each of which takes a descriptor.
  uint64_t memory = UINT64_MAX;     // In real use, by all processes and by the runtime for them.
  uint64_t machine_memory =
      16 * kGiB;  // What the server is told that it has, if it has no `memory_limit`.
  bool may_swap = false;

  bool operator==(const HostLimits&) const = default;
};

// The server's memory at one moment, on one machine.
struct MeasuredMemory {
  uint64_t used = 0;
  uint64_t mapped = 0;  // See AddressSpace::grown_bytes_of_all().
};

}  // namespace understudy::runtime
