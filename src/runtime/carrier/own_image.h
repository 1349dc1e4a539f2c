// The runtime's own code and globals, in memory files that all carriers share.
//
// Each of a crowd of processes has its own page tables, which have left the caches by its next
// turn. So its first use of each small page waits for memory, and these go on huge ones.
#pragma once

#include "runtime/carrier/layout.h"

namespace understudy::runtime {

AddressRange runtime_image();

// Once, while there is only one thread.
void share_globals();
// For the calling carrier, and those that it forks from now on. The copy takes 6 MiB and hides the
// runtime's symbols from profilers, which only a crowd is worth.
void move_code_to_huge_pages();

}  // namespace understudy::runtime
