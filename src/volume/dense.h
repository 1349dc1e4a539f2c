// The room that an object without holes takes.
#pragma once

#include <algorithm>

#include "volume/block.h"

namespace understudy::volume {

constexpr uint64_t with_index(uint64_t blocks) {
  uint64_t all = blocks;
  while (blocks > 1) all += blocks = (blocks - 1) / kFanout + 1;
  return all;
}

// The most index blocks that so many can need, if they all lie before the block `reach`.
constexpr uint64_t most_index(uint64_t blocks, uint64_t reach) {
  uint64_t all = 0;
  while (reach > 1) all += std::min(blocks, reach = (reach - 1) / kFanout + 1);
  return all;
}

// How many of those are due to holes.
constexpr uint64_t most_index_for_holes(uint64_t blocks, uint64_t reach) {
  return reach > blocks ? most_index(blocks, reach) - most_index(blocks, blocks) : 0;
}

// The most that some of a dense file's blocks take, with their index.
constexpr uint64_t with_index_among(uint64_t some, uint64_t blocks) {
  return std::min(some, blocks) + most_index(some, blocks);
}

}  // namespace understudy::volume
