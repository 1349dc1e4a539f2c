// Brings many blocks of a file into the page cache, at the disk's full speed.
#pragma once

#include <stop_token>

#include "volume/bitmap.h"
#include "volume/disk.h"

namespace understudy::volume {

// In the order of their addresses, and no more than `most` bytes. It is only advice, so it checks
// nothing, and ends at a bad sector.
void read_through(DiskFile& file, const Bitmap& blocks, uint64_t most, const std::stop_token& stop);

}  // namespace understudy::volume
