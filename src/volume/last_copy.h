// Whether a checkpoint that is about to be replaced may hold the last sound copy of a block.
// Every call blocks.
#pragma once

#include "volume/lending.h"

namespace understudy::volume {

// Where the folder's checkpoint stores that very block, sound or not, if it does so in its place.
std::optional<Address> address_in(const Folder& folder, const Located& block);

// For blocks that a search of the folder has not found. A read that fails gives such a search only
// zeros, and the fault may pass, so this throws if the disk fails a read that bears on them.
void require_conclusive_search(const Folder& folder, std::span<const Located> blocks);

// Has `source` read all the files of its checkpoint, or of later ones as they replace it. Throws
// Damaged at a block that neither it nor `peers` can give, unless `own` has nothing of it either.
void require_dispensable(const Folder& own, const Lender& source, const Lender& peers);

}  // namespace understudy::volume
