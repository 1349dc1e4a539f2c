// Hashes the server's memory where it lies, piece by piece. It takes just the pages that an image
// would, so it does not matter which others the host has at hand.
#pragma once

#include <optional>

#include "base/time.h"
#include "runtime/kernel/address_space.h"
#include "runtime/memory/shared_memory.h"

namespace understudy::runtime {

struct MemoryHash {
  uint64_t sum = 0;
  Duration cost{};               // An estimate, which is the same on every host.
  std::optional<uint64_t> rest;  // Where to go on, unless that was all.
};

// In the space's carrier. It stops once it has cost `budget`. The list of mappings counts too.
MemoryHash hash_private_memory(AddressSpace& space, Address from, Duration budget);
MemoryHash hash_shared_memory(SharedMemory& memory, uint64_t from);

}  // namespace understudy::runtime
