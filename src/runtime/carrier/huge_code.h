// The runtime's own code, on huge pages.
//
// Each of a crowd of processes has its own page tables, which are out of the caches by its next
// turn. So its first use of each small page of code waits for memory twice. The copy takes 4 MiB
// and hides the runtime's symbols from profilers, which only a crowd is worth.
#pragma once

namespace understudy::runtime {

// For the calling carrier, and those that it forks from now on.
void move_code_to_huge_pages();

}  // namespace understudy::runtime
