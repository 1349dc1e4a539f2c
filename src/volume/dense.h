// The room that an object without holes takes.
#pragma once

#include "volume/block.h"

namespace understudy::volume {

constexpr uint64_t with_index(uint64_t blocks) {
  uint64_t all = blocks;
  while (blocks > 1) all += blocks = (blocks - 1) / kFanout + 1;
  return all;
}

}  // namespace understudy::volume
