// Whether the server as a whole may take more memory.
//
// What it really uses differs between replicas. So each estimates it alike: from what the processes
// have mapped, less the part that the primary last found untouched. That part is negative where
// stacks, page tables and the runtime's own objects outweigh it.
#pragma once

#include <cstdint>

namespace understudy::runtime {

// Both tell the operator of a refusal.
bool server_may_grow_by(uint64_t bytes);
// For threads, descriptors, buffers and the like. They have a margin, so that a server which has
// been refused memory can still report it and save its files.
bool may_make_objects();

}  // namespace understudy::runtime
