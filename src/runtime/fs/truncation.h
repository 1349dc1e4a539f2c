// Changes a file's size, and keeps the room that writing it again will take.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// Ends the call unless there is room for new blocks in place of the file's shared ones, up to
// `most`, and of so many holes. It may block. Returns how many are shared, if it had to find out.
std::optional<uint64_t> require_room_to_replace(Thread& thread, VolumeNode& file, uint64_t most,
                                                uint64_t holes);

// In one step, whatever its size. It gives ENOSPC if clones or snapshots would keep more of the
// file than there is room for. If it blocks, it has changed nothing, and must be called again.
Result empty_file(Thread& thread, VolumeNode& file);
// For any size but zero. The caller sees to it that not too many blocks go at once.
Result set_size(Thread& thread, VolumeNode& file, uint64_t size);

}  // namespace understudy::runtime::fs
