// All that is stored of an inode, but for what it holds.
#pragma once

#include "volume/inode.h"

namespace understudy::volume {

// The first change to an inode after a snapshot leaves a *version*: a record that no name leads to.
// Its object gets the blocks that the inode then loses, and it finds the rest in the newer ones.
struct Lineage {
  // Marks a scratch file, which no snapshot sees. It has names only in directories that have it
  // too.
  static constexpr uint32_t kNever = UINT32_MAX;

  uint32_t since = 0;  // The first snapshot that may see this record.
  Inode older = 0;
  // These four are a version's.
  Inode newer = 0;
  uint64_t reach = 0;  // It finds no block in the newer ones from this one on.
  Inode next_listed = 0;
  bool is_aside =
      false;  // It has all that the file had when it was emptied, and no snapshot sees it.
  bool is_gone = false;  // The inode has been freed, and its record only leads to the older ones.
};

struct InodeRecord {
  bool is_scratch() const { return lineage.since == Lineage::kNever; }
  bool is_version() const { return lineage.newer != 0; }
  bool holds_the_past() const { return is_version() && !lineage.is_aside; }
  // Whether none of its blocks can be another's concern.
  bool is_plain() const { return lineage.older == 0 && !is_version() && !has_links; }

  Attributes attributes;
  uint64_t entries = 0;  // Of a directory.
  uint32_t xattr_bytes = 0;
  Inode folder = 0;  // Whose quota it counts for. With zero, it counts for no user either.
  Lineage lineage;
  bool has_links = false;  // Or has had, since it was last empty. See pool.h.
  // If it counts for a folder, the further blocks that it does so with: a directory's buckets but
  // one, a share of those that hold its names, and the index that a file needs for its holes.
  uint64_t overhead = 0;
};

}  // namespace understudy::volume
