#include "replica/policy/write_timing.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

constexpr Instant kNow = Instant() + 1h;
constexpr log::Unwritten kEntry{.first = 5, .bytes = 100};
constexpr WriteTiming::Server kRunningIt{.executed = 4};

TEST(WriteTiming, WaitsForTheDigestOfTheFirstEntry) {
  WriteTiming timing;
  EXPECT_FALSE(timing.is_due(std::nullopt, kRunningIt, kNow));
  EXPECT_EQ(timing.deadline(), kNever);
  EXPECT_FALSE(timing.is_due(kEntry, kRunningIt, kNow));
  EXPECT_TRUE(timing.is_due(kEntry, {{.executed = 5}}, kNow));
}

TEST(WriteTiming, WaitsOnlyBrieflyAndAfreshForEachWrite) {
  WriteTiming timing;
  ASSERT_FALSE(timing.is_due(kEntry, kRunningIt, kNow));
  const Instant deadline = timing.deadline();
  EXPECT_LT(deadline, kNow + 10ms);
  EXPECT_FALSE(timing.is_due(kEntry, kRunningIt, deadline - 1us));
  EXPECT_TRUE(timing.is_due(kEntry, kRunningIt, deadline));
  timing.written();
  EXPECT_FALSE(timing.is_due(kEntry, kRunningIt, deadline));
}

TEST(WriteTiming, DoesNotHoldBackAVoteOrBulkOrWaitForAServerThatIsLateOrDown) {
  EXPECT_TRUE(WriteTiming().is_due({{.first = 5, .entries_only = false}}, kRunningIt, kNow));
  EXPECT_TRUE(WriteTiming().is_due({{.first = 5, .bytes = 4 * kMiB}}, kRunningIt, kNow));
  EXPECT_TRUE(WriteTiming().is_due(kEntry, {{.executed = 4, .lag = 50ms}}, kNow));
  EXPECT_TRUE(WriteTiming().is_due(kEntry, std::nullopt, kNow));
}

}  // namespace
}  // namespace understudy::replica
