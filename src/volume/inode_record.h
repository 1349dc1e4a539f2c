// All that is stored of an inode, but for what it holds.
#pragma once

#include "volume/inode.h"

namespace understudy::volume {

struct InodeRecord {
  Attributes attributes;
  uint64_t entries = 0;  // Of a directory.
  uint32_t xattr_bytes = 0;
};

}  // namespace understudy::volume
