// A checkpoint's files apart from its attachments, which only the runtime that wrote them can read.
#pragma once

#include "base/position.h"
#include "volume/disk.h"
#include "volume/reader.h"
#include "volume/scratch.h"

namespace understudy::volume {

using Mirrors = std::map<Inode, Mirror>;

// Of the committed checkpoint. It is empty if there is none of that number.
Bytes read_attachment(const Folder& folder, uint32_t id);

// The nameless inodes that hold the hosts' files and the server's shared memory. They end with the
// server, so no copy of the files needs them.
std::vector<Object> private_files(CheckpointReader& reader);

// Equal for two checkpoints if keep_files_only() would leave them the same. It changes nothing.
uint64_t files_identity(const Folder& folder, const Mirrors& mirrors);

// Commits a checkpoint like that of create(), from the blocks that hold the present one's files.
// It records those of `mirrors` that are directories in the scratch folders.
void keep_files_only(const Folder& folder, const Mirrors& mirrors, Index index, Bytes note);

}  // namespace understudy::volume
