#include "log/disk/segment_pool.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

TEST(SegmentPool, ALogGrowsFastByItsBytesASecondAlsoInASmallRoom) {
  const uint64_t largest = 32 * kMiB;
  for (const uint64_t mebibytes : {4, 12, 32}) {
    const uint64_t size = mebibytes * kMiB;
    EXPECT_TRUE(SegmentPool::grows_fast(size, largest, size, 1000ms * mebibytes / 40));
    EXPECT_FALSE(SegmentPool::grows_fast(size, largest, size, 1000ms * mebibytes / 24));
  }
  EXPECT_FALSE(SegmentPool::grows_fast(kMiB, largest, kMiB, 1ms));
}

// Each file of a young log is larger than the last, and is asked for when that one is begun.
TEST(SegmentPool, ALogDoesNotGrowFastByTheSizeOfItsNextFile) {
  EXPECT_FALSE(SegmentPool::grows_fast(12 * kMiB, 32 * kMiB, 5 * kMiB, 300ms));
}

}  // namespace
}  // namespace understudy::log
