#include "runtime/fs/warm_up.h"

#include <gtest/gtest.h>

#include <map>

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kWritten = 1;
constexpr uint64_t kLoaded = 2;

Portion blocks(uint64_t file, uint64_t first, uint64_t count) {
  return {Portion::Kind::kContent, file, first, count};
}

class WarmUpTest : public testing::Test {
 protected:
  WarmUpTest() {
    warm.add(blocks(kWritten, 0, 256), true);
    warm.add(blocks(kLoaded, 0, 32));
    warm_up.begin();
  }

  // The blocks of content by their files, and under zero the units of metadata.
  using Counts = std::map<uint64_t, uint64_t>;
  Counts finish() {
    Counts counts;
    while (warm_up.is_due()) {
      const Portion portion = warm_up.next();
      if (portion.count == 0) continue;
      counts[portion.kind == Portion::Kind::kContent ? portion.object : 0] += portion.count;
    }
    return counts;
  }

  WarmSet warm;
  WarmUp warm_up{warm};
};

TEST_F(WarmUpTest, LeavesOutContentThatWasOnlyWritten) {
  EXPECT_EQ(finish(), (Counts{{0, 2}, {kLoaded, 32}}));
}

TEST_F(WarmUpTest, LoadsWhatWasWrittenAroundEachMissWhileItIsBehind) {
  EXPECT_EQ(warm_up.missed(blocks(kWritten, 70, 1)), blocks(kWritten, 64, 64));
  EXPECT_FALSE(warm_up.missed(blocks(kLoaded, 3, 1)));
  warm_up.stop();
  EXPECT_FALSE(warm_up.missed(blocks(kWritten, 200, 1)));
}

TEST_F(WarmUpTest, LoadsAllOnceTheMissesHaveCostMore) {
  finish();
  for (int miss = 0; miss < 4; ++miss) warm_up.missed(blocks(kWritten, 0, 1));
  EXPECT_FALSE(warm_up.is_due());
  warm_up.missed(blocks(kWritten, 0, 1));
  EXPECT_EQ(finish()[kWritten], 256);
  EXPECT_FALSE(warm_up.missed(blocks(kWritten, 0, 1)));
  EXPECT_FALSE(warm_up.is_due());
}

}  // namespace
}  // namespace understudy::runtime::fs
