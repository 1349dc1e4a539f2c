// Changes a file's size, and keeps the room that writing it again will take.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// For a call that writes that range anew in several turns, and fills so many holes in it. Keeps
// room for those and for copies of its shared blocks, or ends the call. It may block.
void keep_room_to_rewrite(Thread& thread, VolumeNode& file, volume::Extent range, uint64_t holes);

// In one step, whatever its size. It gives ENOSPC if clones or snapshots would keep more of the
// file than there is room for. If it blocks, it has changed nothing, and must be called again.
Result empty_file(Thread& thread, VolumeNode& file);
// For any size but zero. The caller sees to it that not too many blocks go at once.
Result set_size(Thread& thread, VolumeNode& file, uint64_t size);

}  // namespace understudy::runtime::fs
