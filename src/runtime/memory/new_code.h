// Keeps the host's processor from showing through code that has just become executable.
//
// In programs and libraries the unsteady instructions (code/unsteady.h) are marked, so that they
// fault. That is done on every host alike, even one that could trap cpuid, so the marks are
// ordinary server memory, saved in checkpoints. The file itself is unchanged. What cannot be
// marked is left to stepping.h.
#pragma once

#include "runtime/kernel/regions.h"

namespace understudy::runtime {

class AddressSpace;

// Code that may change with no call (kernel/live_code.h), or is a file's but no program's. Its
// pages are searched as they are first run.
bool is_live(const Region& region);

// In the space's carrier, once the part has been mapped, protected or read afresh from its file.
void prepare_code(AddressSpace& space, const Region& part);

// In the space's carrier, once its memory is back from a checkpoint.
void prepare_restored_code(AddressSpace& space);

}  // namespace understudy::runtime
