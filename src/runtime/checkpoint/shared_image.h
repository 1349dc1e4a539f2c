// The pages of shared memory, as a checkpoint's attachment.
#pragma once

#include "runtime/memory/shared_memory.h"
#include "volume/volume.h"

namespace understudy::runtime {

// A fork does not freeze them, and a copy might not fit. So the server must wait meanwhile.
void attach_shared_memory(SharedMemory& memory, volume::Draft& draft);
void restore_shared_memory(SharedMemory& memory, volume::Volume& volume);
void restore_shared_memory(SharedMemory& memory, volume::Volume& volume, volume::Extent part);

}  // namespace understudy::runtime
