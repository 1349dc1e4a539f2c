// The room that is kept for a file that has been emptied, so that it can be written again, or for a
// call that takes several turns. It counts as used, for the volume and for quotas, and no limit
// applies to the file's own use of it.
#pragma once

#include "volume/inode.h"

namespace understudy::volume {

struct Earmark {
  uint64_t index_left() const;
  uint64_t blocks_in_volume() const;
  uint64_t blocks_in_quotas() const { return left + links + index_left() + xattrs; }
  // How many holes it may fill from that block on.
  uint64_t left_from(uint64_t block) const;
  // For a hole, or a shared block. Returns whether it could.
  bool spend_on(uint64_t block, bool is_hole);

  uint64_t left = 0;    // How many holes it may still fill,
  uint64_t reach = 0;   // before this block.
  uint64_t whole = 0;   // The file's blocks once it has.
  uint64_t links = 0;   // Further holes that a clone may fill. Only quotas count those.
  uint64_t xattrs = 0;  // Blocks that its attributes may regain.
  // The index that it may still add for holes. Far below zero, it is being written otherwise than
  // it was, and limits apply.
  int64_t index = 0;
  // The last one that was written. A clone may come before the write that completes it.
  uint64_t open_block = UINT64_MAX;
  uint64_t copies =
      0;  // How many shared blocks it may still replace. Only the volume counts those.
  // Whom it counts for.
  uint32_t uid = 0;
  Inode folder = 0;
};

}  // namespace understudy::volume
