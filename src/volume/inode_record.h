// All that is stored of an inode, but for what it holds.
#pragma once

#include "volume/inode.h"

namespace understudy::volume {

struct InodeRecord {
  Attributes attributes;
  uint64_t entries = 0;  // Of a directory.
  uint32_t xattr_bytes = 0;
  Inode folder = 0;  // Whose quota it counts for. With zero, it counts for no user either.
};

}  // namespace understudy::volume
