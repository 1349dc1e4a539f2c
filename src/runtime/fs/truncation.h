// Changes a file's size, and keeps what a save over it needs: its room, and its old version.
#pragma once

#include "runtime/fs/volume_node.h"

namespace understudy::runtime::fs {

// For a call that writes that range anew in several turns, and fills so many holes in it. Keeps
// room for those and for copies of its shared blocks, or ends the call. It may block.
void keep_room_to_rewrite(Thread& thread, VolumeNode& file, volume::Extent range, uint64_t holes);

enum class Emptier : uint8_t {
  kNoWriter,
  kSaver,
  kUser,  // A descriptor that was in use, as a database's is. It is never refused.
};

// In one step, whatever its size. The file keeps its room if a saver has it open, and its old
// version is kept. If it blocks, it has changed nothing, and must be called again.
Result empty_file(Thread& thread, VolumeNode& file, Emptier emptier);
// The same, if `size` leaves a part of the first block and there is room to write the rest again.
// Otherwise it returns false.
bool cut_to_header(Thread& thread, VolumeNode& file, uint64_t size);
// For any size but zero. The caller sees to it that not too many blocks go at once.
Result set_size(Thread& thread, VolumeNode& file, uint64_t size);

}  // namespace understudy::runtime::fs
