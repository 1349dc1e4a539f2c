// The room that is kept for a file that has been cut, so that it can be written again. It counts
// as used, for the volume and for quotas, and no limit applies to the file's own use of it.
//
// Nobody knows whether the file will come back for it, so it may be *lent*. Others can then use the
// room, and the file can still take it, past the limit. The limit has a *ceiling*, which use and
// loans together stay below: loans for which there is no room between the two count as used.
//
// That is the volume's rule. Quotas count a loan until it is *yielded* too, and the file can then
// take only what nobody else has. So there is no way round them.
#pragma once

#include "volume/inode.h"

namespace understudy::volume {

struct Claim {
  uint64_t index_left() const;
  // These leave out the index of a dense file.
  uint64_t blocks() const { return left + index_left() + xattrs; }
  uint64_t blocks_before(uint64_t last) const {
    return left > last ? left - last + index_left() : 0;
  }
  uint64_t blocks_in_quotas() const { return blocks_before(yielded) + held_xattrs; }
  // How many holes it may fill from that block on.
  uint64_t left_from(uint64_t block) const;
  // For a hole, or a shared block. Returns whether it could.
  bool spend_on(uint64_t block, bool is_hole);

  uint64_t left = 0;         // How many holes it may still fill,
  uint64_t reach = 0;        // before this block.
  uint64_t whole = 0;        // The file's blocks once it has.
  uint64_t lent = 0;         // Of `left`. It is spent last.
  uint64_t yielded = 0;      // Likewise, of `lent`.
  uint64_t xattrs = 0;       // Blocks that its attributes may regain. They are always lent.
  uint64_t held_xattrs = 0;  // Those of them that are not yielded. They are spent first.
  // The index that it may still add for holes. Far below zero, it is being written otherwise than
  // it was, and limits apply.
  int64_t index = 0;
  // The last one that was written. A clone may come before the write that completes it.
  uint64_t open_block = UINT64_MAX;
  uint64_t copies = 0;  // How many shared blocks it may still replace. Their room is always lent.
  uint64_t uses = 0;
  // Whom it counts for.
  uint32_t uid = 0;
  Inode folder = 0;
};

}  // namespace understudy::volume
