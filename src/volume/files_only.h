// A checkpoint's files apart from its attachments, which only the runtime that wrote them can read.
#pragma once

#include "base/position.h"
#include "volume/disk.h"

namespace understudy::volume {

// Equal for two checkpoints if keep_files_only() would leave them the same. It changes nothing.
uint64_t files_identity(const Folder& folder);

// Commits a checkpoint like that of create(), from the blocks that hold the present one's files.
void keep_files_only(const Folder& folder, Index index, Bytes note);

}  // namespace understudy::volume
