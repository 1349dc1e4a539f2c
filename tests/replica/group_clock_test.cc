#include "replica/group/group_clock.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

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

// A primary with right wall clocks, which turns and logs every 50 ms.
struct Timeline {
  Instant now = kStart;
  GroupClock clock{now};
  Clients clients{.may_wait = true};
  bool clients_speak = true;
  Times logged{kTrue, 0s};

  Timeline() { run(1s); }

  Duration truth() const { return kTrue + (now - kStart); }
  Duration lag() const { return truth() - logged.real; }
  Duration parting() const { return logged.real - kTrue - logged.monotonic; }

  void turn(bool serving = true) {
    now += 50ms;
    clients.bytes_so_far += serving && clients_speak ? 1 : 0;
    clock.advance(logged, now, serving, {}, clients);
  }

  // Returns the most that either clock has shown of it.
  Duration run(Duration time, bool serving = true) {
    const Times began = logged;
    for (const Instant end = now + time; now < end;) {
      turn(serving);
      const Times next = clock.read(truth(), {truth(), truth()}, false, truth());
      EXPECT_TRUE(next.real >= logged.real && next.monotonic >= logged.monotonic);
      logged = next;
    }
    return std::max(logged.real - began.real, logged.monotonic - began.monotonic);
  }

  enum Fault : uint8_t { kNoGateway, kFreeze, kFailover, kPowerLoss };

  Duration suffer(Fault fault, Duration time) {
    if (fault == kNoGateway) return run(time, false) + run(50ms);
    now += time;
    if (fault == kFailover) clock = GroupClock(now, clock.reading());
    if (fault == kPowerLoss) clock = GroupClock(now);
    return run(50ms);
  }
};

constexpr std::array kFaults{Timeline::kNoGateway, Timeline::kFreeze, Timeline::kFailover,
                             Timeline::kPowerLoss};

TEST(Outages, NeitherClockShowsOneAndBothMakeItUpGently) {
  for (const auto fault : kFaults) {
    for (const Duration outage : {3s, 65s, 260s}) {
      Timeline line;
      EXPECT_LT(line.suffer(fault, outage), 1500ms);
      EXPECT_TRUE(line.clock.take_outage());
      for (Duration left = 10 * outage + 3min; left > 0s; left -= 1s) {
        ASSERT_LE(line.run(1s), 1100ms);
      }
      EXPECT_EQ(line.lag(), 0s);
      EXPECT_LT(abs(line.parting()), 10ms);
      EXPECT_FALSE(line.clock.take_outage());
    }
  }
}

TEST(Outages, AFailoverLeavesTheTimeOfDayRight) {
  Timeline line;
  for (int count = 0; count < 100; ++count) {
    line.suffer(Timeline::kFailover, 500ms);
    ASSERT_EQ(line.lag(), 0s);
    ASSERT_FALSE(line.clock.take_outage());
    ASSERT_LT(line.run(1min), 60600ms);
  }
  EXPECT_LT(line.parting(), 100ms);
}

TEST(Outages, ASecondFaultDoesNotLeapOverTheFirst) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.suffer(Timeline::kPowerLoss, 65s);
    line.run(5s);
    EXPECT_LT(line.suffer(fault, 500ms), 1500ms);
  }
}

TEST(Outages, TheTimeOfDayStaysWithinWhatKerberosAllows) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.suffer(fault, 10min);
    EXPECT_LE(line.lag(), 270s);
    line.suffer(fault, 1h);
    EXPECT_EQ(line.lag(), 0s);
    EXPECT_LT(line.logged.monotonic, 3s);
  }
}

// An expected failure: journal/bugs/long-outage-ends-leases.md
TEST(Outages, ALeaseOutlastsTenMinutes) {
  const Duration shown = Timeline().suffer(Timeline::kPowerLoss, 10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shown, 1min), "shown");
}

TEST(Outages, TheTimeOfDayIsNotHeldForNobody) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.clients_speak = false;
    line.suffer(fault, 4s);
    for (int turn = 0; turn < 60; ++turn) ASSERT_LT(line.run(50ms), 1100ms);
    EXPECT_EQ(line.lag(), 0s);
    EXPECT_LE(line.parting(), 1s);
    line.clients.may_wait = false;
    line.suffer(fault, 65s);
    EXPECT_EQ(line.lag(), 0s);
    EXPECT_TRUE(line.clock.take_outage());
  }
}

TEST(Outages, ClocksCrawlForAsLongAsAClientMayHaveBackedOff) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.suffer(fault, 20s);
    line.clients.must_resend = true;
    EXPECT_LT(line.run(20s), 1500ms);
    EXPECT_EQ(line.clock.instant_of(line.logged.monotonic + 5ms), line.now + 100ms);
    line.run(5s);
    EXPECT_GE(line.run(1s), 1s);
  }
}

TEST(Outages, ASecondFaultDoesNotEndTheWaitForAResend) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.clients.must_resend = true;
    line.run(20s, false);
    line.run(5s);
    line.suffer(fault, 500ms);
    EXPECT_LT(line.run(15s), 1500ms);
  }
}

TEST(Outages, HiccupsDoNotProlongTheWaitForAClientThatHasVanished) {
  for (const auto fault : {Timeline::kFreeze, Timeline::kFailover}) {
    Timeline line;
    line.clients.must_resend = true;
    line.run(5s, false);
    for (int count = 0; count < 10; ++count) {
      line.suffer(fault, 600ms);
      line.run(1s);
    }
    EXPECT_GE(line.run(1s), 1s);
  }
}

TEST(Outages, ANewServerGoesOnFromTheLateTime) {
  Timeline line;
  line.suffer(Timeline::kNoGateway, 25s);
  EXPECT_EQ(line.clock.read(line.truth(), {line.truth()}, true).real, line.logged.real);
}

TEST(Outages, EachCommandInOneHasASecondOfItsOwn) {
  Timeline line;
  line.run(10s, false);
  line.clock.note_command();
  EXPECT_EQ(line.run(5s, false), 1s);
}

// An expected failure: journal/bugs/command-sleeps-through-an-outage.md
TEST(Outages, ACommandsSleepEndsInOne) {
  Timeline line;
  line.clock.note_command();
  const Duration due = line.logged.monotonic + 1s;
  line.run(1min, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(line.logged.monotonic, due), "due");
}

TEST(Outages, ASuccessorCountsWhatWasServedAfterTheLastEntry) {
  Timeline line;
  for (int count = 0; count < 58; ++count) line.turn();
  line.suffer(Timeline::kFailover, 300ms);
  EXPECT_EQ(line.lag(), 0s);
  EXPECT_LT(line.parting(), 400ms);
}

}  // namespace
}  // namespace understudy::replica
