// Checkpoints of the whole runtime: its own state, the server's memory and the volume.
//
// The state is encoded while the server waits. Memory is written in the background: see image_set.h
// for the private kind, and memory/frozen_pages.h for the shared.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/files.h"
#include "base/position.h"

namespace understudy::volume {
class Volume;
}

namespace understudy::runtime {

// Once, in the supervisor. Loads the volume's checkpoint, and starts the background thread.
void restore_checkpoint(volume::Volume& volume, const Path& state);

// Between entries. They send CheckpointWritten and CheckpointCommitted when they are done.
void cut_checkpoint(Index index, Bytes note, bool rewrite_memory);
void cut_files(Index index, Bytes note);
void commit_checkpoint(const std::vector<Index>& keep, const std::vector<Index>& read,
                       const Bytes& image);

// Between entries, and after each one: see sweep.h.
void begin_sweep(uint64_t log_room);
void advance_sweep(uint64_t entry_bytes);

}  // namespace understudy::runtime
