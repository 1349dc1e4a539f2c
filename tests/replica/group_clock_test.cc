#include "replica/group/group_clock.h"

#include <gtest/gtest.h>

#include "replica/policy/spin_watch.h"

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

TEST(GroupClock, MonotonicTimeStandsStillUntilThePrimaryServes) {
  GroupClock clock = clock_after(kTrue);
  for (int turn = 1; turn <= 50; ++turn) clock.advance({kTrue, 5s}, kStart + turn * 100ms, false);
  EXPECT_EQ(clock.monotonic(), 5s);
  clock.advance({kTrue, 5s}, kStart + 5100ms, true);
  EXPECT_EQ(clock.monotonic(), 5100ms);
}

TEST(GroupClock, MonotonicTimeKeepsPaceThroughARestButNotThroughAFreeze) {
  GroupClock clock = clock_after(kTrue);
  Rest rest;
  rest.set(true, kStart);
  clock.advance({kTrue, 5s}, kStart + kRest, true, rest);
  EXPECT_EQ(clock.monotonic(), 5s + kRest);
  clock.advance({kTrue, 5s}, kStart + 1min, true, rest);
  EXPECT_EQ(clock.monotonic(), 5s + 2 * kRest + kLongestStep);
}

TEST(SpinWatch, AFreezeOfTheReplicaIsNoSilenceOfTheServer) {
  SpinWatch watch;
  watch.turn(1, true, kStart);
  watch.turn(1, true, kStart + 11s);
  EXPECT_LT(watch.silence(kStart + 11s), kSpinning);
  for (int turn = 1; turn <= 10; ++turn) watch.turn(1, true, kStart + 11s + turn * 100ms);
  EXPECT_GE(watch.silence(kStart + 12s), kSpinning);
}

TEST(GroupClock, IgnoresOneMachineThatJumps) {
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {kTrue, kTrue}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {kTrue}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + kMonth, {}, false).real, kTrue);
  EXPECT_EQ(clock_after(kTrue).read(kTrue + 1ms, {kTrue - kMonth}, false).real, kTrue + 1ms);
}

TEST(GroupClock, OneSlowClockOfTwoDoesNotHoldTheTimeBackAfterAnOutage) {
  EXPECT_EQ(clock_after(kTrue).read(kTrue + 4s, {kTrue - 1h}, false).real, kTrue + 4s);
  EXPECT_EQ(clock_after(kTrue).read(kTrue - 1h, {kTrue + 4s}, false).real, kTrue + 4s);

  // The slow one is now nearer to the logged time, but was the odd one of three.
  AgreedTime agreed;
  agreed.compare(kTrue, {kTrue, kTrue - 50s}, kStart);
  agreed.compare(kTrue + 1min, {kTrue + 10s}, kStart + 1min);
  EXPECT_EQ(
      clock_after(kTrue).read(kTrue + 1min, {kTrue + 10s}, false, agreed.at(kStart + 1min)).real,
      kTrue + 1min);
}

TEST(GroupClock, OneClockOfTwoThatDriftsMovesTheTimeByASecondAtMost) {
  for (const bool own_drifts : {true, false}) {
    for (const Duration drift : {-30ms, -1ms, 1ms, 300ms}) {
      GroupClock clock = clock_after(kTrue);
      AgreedTime agreed;
      for (int step = 0; step < 5000; ++step) {
        const Instant now = kStart + step * 50ms;
        const Duration right = kTrue + step * 50ms;
        const Duration own = own_drifts ? right + step * drift : right;
        const Duration peer = own_drifts ? right : right + step * drift;
        agreed.compare(own, {peer}, now);
        clock.advance({kTrue, 5s}, now);
        ASSERT_LE(abs(clock.read(own, {peer}, false, agreed.at(now)).real - right), 1s);
      }
    }
  }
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

TEST(GroupClock, TheFirstEntryAfterAFreezeHasThePresentTimeWhateverIsKnownOfThePeers) {
  for (size_t old_readings = 0; old_readings <= 2; ++old_readings) {
    GroupClock clock = clock_after(kTrue);
    AgreedTime agreed;
    agreed.compare(kTrue, {kTrue, kTrue}, kStart);
    const std::vector<Duration> peers(old_readings, kTrue);
    agreed.compare(kTrue + 6s, peers, kStart + 6s);
    clock.advance({kTrue, 5s}, kStart + 6s);
    EXPECT_EQ(clock.read(kTrue + 6s, peers, false, agreed.at(kStart + 6s)).real, kTrue + 6s);
    EXPECT_EQ(clock.read(kTrue + kMonth, peers, false, agreed.at(kStart + 6s)).real, kTrue + 6s);
  }
}

TEST(GroupClock, TwoClocksThatStayBackAreBelieved) {
  AgreedTime agreed;
  agreed.compare(kTrue + kMonth, {kTrue + kMonth, kTrue + kMonth}, kStart);
  for (const Duration age : {0s, 1s}) {
    agreed.compare(kTrue + kMonth + age, {kTrue + age, kTrue + age}, kStart + age);
  }
  EXPECT_EQ(agreed.at(kStart + 1s), kTrue + 1s);
}

}  // namespace
}  // namespace understudy::replica
