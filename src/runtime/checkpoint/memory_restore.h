// Gives the address spaces their private pages back, in no more memory than they had.
#pragma once

#include "volume/volume.h"

namespace understudy::runtime {

// Once the state is loaded. A family's forks are made again, so that its members share pages again.
void restore_private_memory(volume::Volume& volume);

}  // namespace understudy::runtime
