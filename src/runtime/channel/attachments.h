// Which of a checkpoint's attachments holds what.
#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/bytes.h"

namespace understudy::runtime {

// The parts of the runtime's state come first, under their own numbers.
inline constexpr uint32_t kStateParts = 8;
inline constexpr uint32_t kPoolAttachment = kStateParts;
inline constexpr uint32_t kLastSpaceId = 1 << 29;

// The private pages of a space that are not in the pool, each at the offset of its address.
constexpr uint32_t attachment_of_pages(uint32_t space) {
  return kPoolAttachment + space;
}

constexpr uint32_t attachment_of_layout(uint32_t space) {
  return attachment_of_pages(kLastSpaceId) + space;
}

constexpr uint32_t attachment_of_shared(int32_t number) {
  static_assert(attachment_of_layout(kLastSpaceId) <= INT32_MAX);
  return uint32_t{1} << 31 | number;
}

constexpr bool is_layout(uint32_t attachment) {
  return attachment > attachment_of_layout(0) && attachment < attachment_of_shared(0);
}

// A runtime that finds this file in its state folder pools nothing. `check` compares such a
// checkpoint with a pooled one.
inline constexpr const char* kFullImagesMarker = "full-images";

// In bytes of private pages. A larger one is frozen by a fork, and then read.
inline constexpr uint64_t kLargestSmallSpace = 32 * kMiB;

// Counts pages in the pool's attachment.
using PoolSlot = uint32_t;

// Neighbouring pages of a space.
struct PooledRun {
  uint64_t start = 0;
  boost::container::small_vector<PoolSlot, 4> slots;  // Most are of one library's data.
};

struct SpaceLayout {
  ByteView regions;
  std::vector<PooledRun> pooled;  // All of its pages in order, or none.
};

}  // namespace understudy::runtime
