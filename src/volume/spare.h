// Every file is reached through the same few blocks: those from the root down to the first inodes.
// The folder keeps a second copy of them, so that one bad block on a last disk cannot hide all.
#pragma once

#include "volume/block_file.h"

namespace understudy::volume {

// Before a commit, which may or may not replace `old_root`.
void save_spares(const Folder& folder, BlockFile& files, Pointer old_root, const Checkpoint& next);
// For a reader that would rather have the files than hear of the damage.
void use_spares(const Folder& folder, BlockFile& files, const Checkpoint& checkpoint);

}  // namespace understudy::volume
