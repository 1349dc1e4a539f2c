// Whether the server as a whole may take more memory.
//
// What it really uses differs between replicas, so they all go by what the primary last measured.
// Of what has been mapped since, nobody knows yet how much will be touched. All these tell the
// operator of a refusal. Beyond the limit there is a reserve, so that a server can always start,
// and an operator can always run a small command.
#pragma once

#include <cstdint>

namespace understudy::runtime {

// `attached` is how much of the current space would be System V segments, once no memory is left.
bool server_may_grow_by(uint64_t bytes, uint64_t attached);
// For threads, descriptors, locks and the like. They are refused only when the machines are nearly
// full, so that a server which cannot grow can still serve and save its files.
bool may_make_objects();
// For a pipe or a socket that would hold that much. A wake-up always fits.
inline bool may_buffer(uint64_t bytes) {
  return bytes <= 4096 || may_make_objects();
}

// Until the first refusal.
uint64_t memory_left();

// Once an entry's controls have been applied.
void follow_grant();

// What no restart frees, touched or not: the System V segments.
uint64_t lasting_memory();
void count_lasting_memory(int64_t change);

}  // namespace understudy::runtime
