#include "log/disk/segment_pool.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

TEST(SegmentPool, ALogGrowsFastByItsBytesASecondAlsoInASmallRoom) {
  const uint64_t largest = 32 * kMiB;
  for (const uint64_t mebibytes : {4, 12, 32}) {
    EXPECT_TRUE(SegmentPool::grows_fast(mebibytes * kMiB, largest, 1000ms * mebibytes / 40));
    EXPECT_FALSE(SegmentPool::grows_fast(mebibytes * kMiB, largest, 1000ms * mebibytes / 24));
  }
  EXPECT_FALSE(SegmentPool::grows_fast(kMiB, largest, 1ms));
}

}  // namespace
}  // namespace understudy::log
