// The blocks that no replica has. The log names them, so a call that needs one fails with EIO on
// every replica alike, whatever each has cached. Nothing stored changes, and they may turn up
// again.
#pragma once

#include <functional>
#include <span>

#include "base/codec.h"
#include "volume/block.h"

namespace understudy::runtime::fs {

// Only as an entry opens.
void change_losses(std::span<const volume::BlockName> lost,
                   std::span<const volume::BlockName> found = {});
// This entry is run again because it meets them, so none of them turns up during it.
void expect_losses(std::span<const volume::BlockName> lost);
// Tells the replica of them all, so that it looks out for them.
void report_losses();
// Returns only if the block is not lost. If it is, this entry is run again by another runtime.
void await_fate_of(const volume::BlockName& unsound);

// For reads that the server did not ask for. False if `work` met a lost block or, in a restore, any
// bad one: no fate can be awaited there, and the server may never need it.
bool unless_damaged(const std::function<void()>& work);
// From cached metadata, and from libraries that are mapped whole.
void mend_from_memory(std::span<const volume::BlockName> bad);

void save_losses(Writer& writer);
void load_losses(Reader& reader);

}  // namespace understudy::runtime::fs
