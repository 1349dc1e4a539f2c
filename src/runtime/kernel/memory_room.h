// Whether the server as a whole may take more memory.
//
// What it really uses differs between replicas, so they all go by what the primary last measured.
// Of what has been mapped since, nobody knows yet how much will be touched. All these tell the
// operator of a refusal.
#pragma once

#include <cstdint>

namespace understudy::runtime {

bool server_may_grow_by(uint64_t bytes);
// For threads, descriptors, locks and the like. They are refused only when the machines are nearly
// full, so that a server which cannot grow can still serve and save its files.
bool may_make_objects();
// For a pipe or a socket that would hold that much. A wake-up always fits.
inline bool may_buffer(uint64_t bytes) {
  return bytes <= 4096 || may_make_objects();
}

}  // namespace understudy::runtime
