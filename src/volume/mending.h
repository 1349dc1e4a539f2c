// Writes borrowed blocks over a checkpoint's bad ones. No writer may commit meanwhile.
//
// Another replica's copy of an index block has the children's hashes, but its own addresses. Ours
// are found among the blocks that the checkpoint uses and its tree no longer reaches.
#pragma once

#include "volume/lending.h"

namespace understudy::volume {

enum class Mending : uint8_t {
  kDone,
  kNowhere,   // Every lender in reach has the same damage.
  kReplaced,  // A lender has something else in its place.
  // An index block whose children are not all here, or cannot be told from other blocks.
  kBeyondRepair,
};

// Each must be where the checkpoint's index says. For an index block it reads all of that index.
std::vector<Mending> mend_in_place(const Folder& folder, std::span<const Located> blocks,
                                   std::span<const Lender> lenders);

// Reads the whole checkpoint, and mends what it can.
void mend_all_in_place(const Folder& folder, std::span<const Lender> lenders);

}  // namespace understudy::volume
