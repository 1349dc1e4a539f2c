// Gives the server's processes their pages back, in no more memory than they had.
#pragma once

#include "volume/volume.h"

namespace understudy::runtime {

// Once the state is loaded. A family's forks are made again, so that its members share pages again.
// What does not fit goes to a file in the `state` folder.
void restore_memory(volume::Volume& volume, const Path& state);
// Instead, if all processes are about to be killed: only what outlives them, and the few pages that
// lead to the locks that they hold.
void restore_memory_for_kill(volume::Volume& volume);

}  // namespace understudy::runtime
