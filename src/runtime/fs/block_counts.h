// Counts a file's blocks over several turns of one call. These end the call, blocked, until they
// know, and it must then begin again.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// Those that it shares with a clone or a snapshot in that range, which begins with a block. It need
// not go on beyond `enough`.
uint64_t count_shared(Thread& thread, VolumeNode& file, volume::Extent range, uint64_t enough);

// A file, from an offset on.
struct Filling {
  Inode source = 0;  // Without one, it has no holes.
  uint64_t offset = 0;
};

// The holes that `filling` would fill in that range, which begins with a block. A call counts them
// only once.
uint64_t count_holes(Thread& thread, VolumeNode& file, volume::Extent range, Filling filling = {});

}  // namespace understudy::runtime::fs
