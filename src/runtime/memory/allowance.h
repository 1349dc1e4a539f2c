// What the server may map: within its own resource limits, `memory_limit`, and the logged limits of
// its hosts. A Result is zero, or what Linux answers at such a limit.
#pragma once

#include "runtime/kernel/address_space.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// These two concern the current space, which during an exec is not yet the thread's.
// For a region that is to replace whatever is in its range.
Result allow_mapping(const Thread& thread, const Region& region);
// For that many more bytes like the region's. The count of mappings is left to the caller.
Result allow_growth(const Thread& thread, const Region& region, uint64_t bytes);

bool has_mappings_for(const AddressSpace& space, const Region& region);
bool may_unmap(const AddressSpace& space, AddressRange range);
bool may_move(const AddressSpace& space);

// Before one is made.
Result allow_shared_memory();
// For a file that has just been opened for mapping.
bool may_keep(const Content& content);

bool may_lock_at_all(const Thread& thread);
// Whether the process may have that many bytes locked in all.
bool may_have_locked(const Thread& thread, uint64_t bytes);

}  // namespace understudy::runtime
