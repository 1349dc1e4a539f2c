#include "replica/group/group_clock.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

constexpr Instant kStart = Instant() + 1h;
constexpr Duration kTrue = 500'000h;
constexpr Duration kMonth = 720h;

GroupClock clock_after(Duration logged_real) {
  GroupClock clock(kStart);
  clock.advance({logged_real, 5s}, kStart);
  return clock;
}

TEST(GroupClock, IgnoresOneMachineThatJumps) {
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {kTrue, kTrue}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {kTrue}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + 1ms, {kTrue - kMonth}, false).real, kTrue + 1ms);
}

TEST(GroupClock, RealTimeCatchesUpAfterAnOutageAndMonotonicTimeDoesNot) {
  GroupClock clock = clock_after(kTrue);
  clock.advance({kTrue, 5s}, kStart + kMonth);
  const Times times = clock.read(kTrue + kMonth, {kTrue + kMonth}, false);
  EXPECT_EQ(times.real, kTrue + kMonth);
  EXPECT_LT(times.monotonic, 6s);
}

TEST(GroupClock, ATimeThatIsAheadKeepsRunningUntilTheServerStartsAgain) {
  GroupClock clock = clock_after(kTrue + kMonth);
  EXPECT_EQ(clock.read(kTrue, {kTrue, kTrue}, false).real, kTrue + kMonth);
  clock.advance({kTrue + kMonth, 5s}, kStart + 100ms);
  EXPECT_EQ(clock.read(kTrue, {kTrue, kTrue}, false).real, kTrue + kMonth + 90ms);
  EXPECT_GT(clock.ahead(), kMonth);
  EXPECT_EQ(clock.read(kTrue, {kTrue, kTrue}, true).real, kTrue);
  clock.advance({kTrue + kMonth, 5s}, kStart + 100ms);
  EXPECT_EQ(clock.read(kTrue, {kTrue, kTrue}, false).real, kTrue);
}

}  // namespace
}  // namespace understudy::replica
