// The blocks that no replica has. The log names them, so a call that needs one fails with EIO on
// every replica alike, whatever each has cached. Nothing stored changes, and they may turn up
// again.
#pragma once

#include <span>

#include "base/codec.h"
#include "volume/block.h"

namespace understudy::runtime::fs {

// Only as an entry opens.
void change_losses(std::span<const volume::BlockName> lost,
                   std::span<const volume::BlockName> found = {});
// Tells the replica of them all, so that it looks out for them.
void report_losses();
// Returns only if the block is not lost. If it is, this entry is run again by another runtime.
void await_fate_of(const volume::BlockName& unsound);

void save_losses(Writer& writer);
void load_losses(Reader& reader);

}  // namespace understudy::runtime::fs
