// The pages of shared memory, as a checkpoint's attachment.
#pragma once

#include "runtime/memory/frozen_pages.h"
#include "runtime/memory/shared_memory.h"
#include "volume/volume.h"

namespace understudy::runtime {

void attach_shared_piece(const FrozenPages::Piece& piece, volume::Draft& draft);
void restore_shared_memory(SharedMemory& memory, volume::Volume& volume);
void restore_shared_memory(SharedMemory& memory, volume::Volume& volume, volume::Extent part);

}  // namespace understudy::runtime
