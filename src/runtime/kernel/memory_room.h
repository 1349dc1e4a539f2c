// Whether the server as a whole may take more memory.
//
// What it really uses differs between replicas. So each estimates it alike: from what the processes
// have mapped, less the part that the primary last found untouched. That part is negative where
// stacks, page tables and the runtime's own objects outweigh it.
#pragma once

#include <cstdint>

namespace understudy::runtime {

// All tell the operator of a refusal.
bool server_may_grow_by(uint64_t bytes);
// For threads, descriptors, locks and the like. They are refused only when the machines are nearly
// full, so that a server which cannot grow can still serve and save its files.
bool may_make_objects();
// For a pipe or a socket that would hold that much. A wake-up always fits.
inline bool may_buffer(uint64_t bytes) {
  return bytes <= 4096 || may_make_objects();
}

}  // namespace understudy::runtime
