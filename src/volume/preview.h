// A checkpoint that is written and not yet synced. A peer that waits for it can fetch its blocks
// while the disk takes them. That is all: the peer commits only what its source has committed, and
// checks every block, so a preview that is stale or damaged can only cost time.
#pragma once

#include "volume/transfer_protocol.h"

namespace understudy::volume {

void save_preview(const Folder& folder, const Offer& preview);
// Nothing if there is none, or it is damaged.
std::optional<Offer> load_preview(const Folder& folder);
void forget_preview(const Folder& folder);

}  // namespace understudy::volume
