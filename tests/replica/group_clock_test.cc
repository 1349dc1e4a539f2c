#include "replica/group/group_clock.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>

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

constexpr OutageRules kHeld{.holds_clock = true};
const OutageRules kUsual = OutageSettings{}.rules_for({});
const OutageRules kSmb = OutageSettings{}.rules_for(std::array{kSmbPort});
const OutageRules kNfs = OutageSettings{.has_keytab = true}.rules_for(std::array{kNfsPort});
const OutageRules kNfsWithoutKerberos = OutageSettings{}.rules_for(std::array{kNfsPort});

// A primary with right wall clocks, which turns and logs every 50 ms.
struct Timeline {
  Instant now = kStart;
  GroupClock clock{now};
  Clients clients{.connected = true};
  std::optional<OutageRules> rules;
  bool clients_speak = true;
  Times logged{kTrue, 0s};
  Duration logged_hold{};
  Haste logged_haste;

  explicit Timeline(OutageRules chosen = kHeld) : rules(chosen) { run(1s); }

  Duration truth() const { return kTrue + (now - kStart); }
  Duration lag() const { return truth() - logged.real; }
  Duration parting() const { return logged.real - kTrue - logged.monotonic; }

  void turn(bool serving = true) {
    now += 50ms;
    clients.bytes_so_far += serving && clients_speak ? 1 : 0;
    clock.advance(logged, now, serving, {}, clients, rules);
  }

  void log(bool server_starts = false) {
    const Times next =
        clock.read(truth(), {truth(), truth()}, server_starts, truth(), logged_hold, logged_haste);
    EXPECT_TRUE(next.real >= logged.real && next.monotonic >= logged.monotonic);
    logged_haste.follow(std::exchange(logged, next), next);
    logged_hold = clock.held().seen;
    EXPECT_EQ(logged.real + clock.held().total(), truth());  // Files are dated so.
  }

  // Returns the most that either clock has shown of it.
  Duration run(Duration time, bool serving = true) {
    const Times began = logged;
    for (const Instant end = now + time; now < end;) {
      turn(serving);
      log();
    }
    return std::max(logged.real - began.real, logged.monotonic - began.monotonic);
  }

  enum Fault : uint8_t { kNoGateway, kFreeze, kFailover, kPowerLoss };

  Duration suffer(Fault fault, Duration time) {
    if (fault == kNoGateway) {
      const Duration shown = run(time, false);
      return shown + run(50ms);
    }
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
      for (Duration left = 100 * outage + 3min; left > 0s; left -= 1s) {
        ASSERT_LE(abs(line.parting()), 1s);
        ASSERT_LE(line.run(1s), 1010ms);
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
    for (const Duration outage : {10min, 60min}) {
      line.suffer(fault, outage);
      EXPECT_EQ(line.lag(), 0s);
    }
    EXPECT_LT(line.logged.monotonic, 3s);
    for (const Duration outage : {5min, 5min, 10min}) {
      line.run(3min);
      line.suffer(fault, outage);
      EXPECT_LE(line.lag(), 270s);
    }
  }
}

TEST(Outages, TheTimeOfDayIsNotHeldForNobody) {
  for (const auto fault : kFaults) {
    for (const bool server_computes : {false, true}) {
      Timeline line;
      line.clients_speak = false;
      line.clients.connected = line.clients.wait_for_server = server_computes;
      line.run(1s);
      line.suffer(fault, 65s);
      EXPECT_EQ(line.lag(), 0s);
      EXPECT_TRUE(line.clock.take_outage());
      EXPECT_GE(line.run(1s), 1s);
    }
  }
}

TEST(Outages, WhileClientsAreSilentTheTimeOfDayIsSoonRight) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.clients_speak = false;
    line.suffer(fault, 30s);
    for (int second = 0; second < 60; ++second) ASSERT_LE(line.run(1s), 1500ms);
    EXPECT_EQ(line.lag(), 0s);
  }
}

TEST(Outages, TheClocksPartByASecondAndHalfOfTheClientsSilence) {
  for (const auto fault : kFaults) {
    for (const Duration silence : {0s, 3s, 10s}) {
      Timeline line;
      const Duration began = line.logged.monotonic;
      line.clients_speak = false;
      line.suffer(fault, 4s);
      line.run(silence);
      EXPECT_LE(abs(line.parting()), 1s + (line.logged.monotonic - began) / 2);
      line.run(10min);
      EXPECT_EQ(line.lag(), 0s);
      EXPECT_LT(abs(line.parting()), 10ms);
    }
  }
}

TEST(Outages, AClientThatDialsForEachRequestIsAwaitedUntilItIsOverdue) {
  for (const auto fault : {Timeline::kFreeze, Timeline::kFailover}) {
    Timeline line;
    line.clients_speak = line.clients.connected = false;
    line.run(5s);
    ++line.clients.bytes_so_far;
    line.run(4s);
    EXPECT_LT(line.suffer(fault, 65s), 1500ms);
    line.run(7s);
    EXPECT_EQ(line.lag(), 0s);
  }
}

TEST(Outages, SoIsOneThatGaveUpItsConnection) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.clients_speak = false;
    line.suffer(fault, 20s);
    line.run(50ms);
    line.clients.connected = false;
    EXPECT_LT(line.run(20s), 1500ms);
    line.run(5s);
    EXPECT_EQ(line.lag(), 0s);
  }
}

TEST(Outages, ButNotOneThatWasServedAndLeft) {
  Timeline line;
  line.suffer(Timeline::kNoGateway, 20s);
  line.clients_speak = line.clients.connected = false;
  EXPECT_GE(line.run(1s), 1s);
}

// An expected failure: journal/bugs/some-waits-still-count-against-clients.md
TEST(Outages, OneWhoseSynHasBackedOffIsAwaitedWhileOthersAreServed) {
  Timeline line;
  line.suffer(Timeline::kNoGateway, 20s);
  const Duration shown = line.run(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shown, 7s), "shown");
}

// An expected failure: journal/bugs/computation-counts-against-clients.md
TEST(Outages, ALeaseThatFollowsAComputationCountsFromItsEnd) {
  Timeline line;
  line.clients.wait_for_server = true;
  const Duration shown = line.run(3s, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shown, 1500ms), "shown");
}

TEST(Outages, NoLeaseIsEverOnePercentShort) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Timeline line;
    // What the clocks may show, by the tightest lease that may have been given.
    Times most = line.logged;
    for (int step = 0; step < 300; ++step) {
      const Instant began = line.now;
      line.clients_speak = false;
      line.clients.connected = random() % 2 == 0;
      line.clients.must_resend = random() % 4 == 0;
      const Duration time = 50ms * (1 << random() % 14);
      const unsigned what = random() % 8;
      if (what < 2) {
        line.suffer(kFaults.at(random() % kFaults.size()), time);
      } else if (what == 2) {
        line.log(true);
      } else {
        line.run(std::min<Duration>(time, 10s));
      }
      const Duration passed = (line.now - began) * 101 / 100;
      most = {most.real + passed, most.monotonic + passed};
      ASSERT_LE(line.logged.real, most.real) << seed;
      ASSERT_LE(line.logged.monotonic, most.monotonic) << seed;
      if (random() % 2 == 0) continue;
      ++line.clients.bytes_so_far;
      line.clock.advance(line.logged, line.now, true, {}, line.clients, line.rules);
      line.log();
      most = line.logged;
    }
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

TEST(Outages, OneThatLosesALateResendDoublesTheWait) {
  Timeline line;
  line.clients.must_resend = true;
  line.run(7s, false);
  line.run(5s);
  line.run(1500ms, false);
  EXPECT_LT(line.run(13s), 1s);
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

TEST(Outages, ANewServerGoesOnFromTheLateTimeThatClientsHaveSeen) {
  Timeline line;
  line.suffer(Timeline::kNoGateway, 25s);
  const Duration seen = line.lag();
  line.clock.drop_hold_at_start(true);  // That restart gives up.
  line.run(25s, false);
  line.log(true);
  EXPECT_EQ(line.lag(), seen);
  line.clock.drop_hold_at_start(true);
  line.log(true);
  EXPECT_EQ(line.lag(), 0s);
}

TEST(Outages, CommandsCountOneUnlessTheyWereFrozenToo) {
  Timeline line;
  line.run(1min, false);
  EXPECT_EQ(line.clock.take_stood(), 1min);
  line.suffer(Timeline::kFreeze, 1min);
  EXPECT_EQ(line.clock.take_stood(), 0s);
}

TEST(Outages, ASuccessorCountsWhatWasServedAfterTheLastEntry) {
  Timeline line;
  for (int count = 0; count < 58; ++count) line.turn();
  line.suffer(Timeline::kFailover, 300ms);
  EXPECT_EQ(line.lag(), 0s);
  EXPECT_LT(line.parting(), 400ms);
}

TEST(TrueDates, TheTimeOfDayIsTrueInAndAfterAnOutageWhileMonotonicTimeStands) {
  for (const auto fault : kFaults) {
    for (const Duration outage : {1500ms, 4000ms, 65000ms, 600000ms}) {
      Timeline line(kUsual);
      const Duration began = line.logged.monotonic;
      line.suffer(fault, outage);
      EXPECT_EQ(line.lag(), 0s);
      EXPECT_LT(line.logged.monotonic - began, 500ms);
      EXPECT_FALSE(line.clock.restart_is_due());
      line.run(5s, false);
      EXPECT_EQ(line.lag(), 0s);
    }
  }
}

TEST(TrueDates, AnSmbHolderHasSecondsToAnswerAndTheDateIsSoonTrue) {
  for (const auto fault : kFaults) {
    for (const Duration outage : {40s, 60s, 400s, 1100s}) {
      Timeline line(kSmb);
      const Duration began = line.logged.monotonic;
      const Duration shown = line.suffer(fault, outage);
      EXPECT_LT(shown, 1500ms);
      EXPECT_LT(shown + line.run(6s), 35s);
      for (Duration left = outage / 4 - 6s; left > 0s; left -= 1s) ASSERT_LE(line.run(1s), 5s);
      EXPECT_EQ(line.lag(), 0s);
      EXPECT_LT(line.logged.monotonic - began, outage / 4 + 2s);
      EXPECT_FALSE(line.clock.restart_is_due());
    }
  }
}

// An expected failure: journal/bugs/long-outage-lets-an-smb-rival-in.md
TEST(TrueDates, AnSmbHolderHasSambasWholeTimeToAnswer) {
  Timeline line(kSmb);
  line.suffer(Timeline::kPowerLoss, 1min);
  const Duration shown = line.run(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shown, 35s), "shown");
}

TEST(TrueDates, AShortOutageLeavesAnSmbServersDateTrue) {
  for (const auto fault : kFaults) {
    Timeline line(kSmb);
    for (int count = 0; count < 3; ++count) {
      line.suffer(fault, 19s);
      EXPECT_EQ(line.lag(), 0s);
      line.run(20s);
    }
  }
}

// Whenever its lease break begins, it is served for 6 s before Samba's 35 s are over.
TEST(TrueDates, NoRunOfOutagesUsesUpAnSmbHoldersTime) {
  struct Mark {
    Duration date;
    Duration served;
    int outages;
  };
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    Timeline line(kSmb);
    std::deque<Mark> marks{{line.logged.real, 0s, 0}};
    const auto shown_after = [&](Duration served, int outages) {
      const Mark now{line.logged.real, marks.back().served + served,
                     marks.back().outages + outages};
      marks.push_back(now);
      while (now.served - marks.front().served > 6s) marks.pop_front();
      // Each outage has its second that always counts.
      return now.date - marks.front().date - 1s * (now.outages - marks.front().outages);
    };
    for (int step = 0; step < 10; ++step) {
      const Duration time =
          random() % 2 == 0 ? 50ms * (1 << random() % 12) : 50ms * int(random() % 500);
      line.suffer(kFaults.at(random() % kFaults.size()), time);
      ASSERT_LT(shown_after(50ms, 1), 32s) << seed;
      line.clients.must_resend = random() % 4 == 0;
      for (int turns = random() % (random() % 2 == 0 ? 4 : 80); turns > 0; --turns) {
        ASSERT_LE(line.run(250ms), 1263ms) << seed;
        ASSERT_LT(shown_after(250ms, 0), 32s) << seed;
      }
    }
    line.clients.must_resend = false;
    line.run((line.lag() + line.logged_haste.beyond_hurry) / 4 + 2s);
    ASSERT_EQ(line.lag(), 0s) << seed;
  }
}

TEST(TrueDates, TheDateWaitsForAnSmbHolderWhoseTcpHasBackedOff) {
  Timeline line(kSmb);
  line.clients.must_resend = true;
  const Duration shown = line.suffer(Timeline::kNoGateway, 100s);
  EXPECT_LT(shown + line.run(100s), 10s);
}

TEST(TrueDates, TheDateDoesNotHurryWhileALeaseBreakMayBeBeingResent) {
  Timeline line(kSmb);
  line.suffer(Timeline::kPowerLoss, 1min);
  line.clients.have_lost_output = true;
  EXPECT_LT(line.run(4s), 4100ms);
  line.clients.have_lost_output = false;
  line.run(15s);
  EXPECT_EQ(line.lag(), 0s);
}

TEST(TrueDates, AnSmbServerThatAsksForNoHoldGetsNone) {
  Timeline line(OutageSettings{.hold_clock = false}.rules_for(std::array{kSmbPort}));
  line.suffer(Timeline::kPowerLoss, 1min);
  EXPECT_EQ(line.lag(), 0s);
}

TEST(TrueDates, MonotonicTimeStillWaitsForThoseWhoHaveBackedOff) {
  for (const bool gave_up : {false, true}) {
    Timeline line(kUsual);
    line.clients_speak = false;
    line.suffer(Timeline::kNoGateway, 20s);
    line.run(50ms);
    line.clients.connected = line.clients.must_resend = !gave_up;
    const Duration began = line.logged.monotonic;
    line.run(20s);
    EXPECT_LT(line.logged.monotonic - began, 1500ms);
    EXPECT_EQ(line.lag(), 0s);
  }
}

TEST(TrueDates, AnInheritedHoldDrainsAndNeverLeaps) {
  for (const auto fault : kFaults) {
    Timeline line;
    line.suffer(Timeline::kNoGateway, 21s);
    line.run(1s);
    line.rules = kUsual;
    const Duration inherited = line.lag();
    ASSERT_GT(inherited, 19s);
    line.suffer(fault, 30s);
    line.log(true);
    EXPECT_LT(abs(line.lag() - inherited), 10ms);
    for (int second = 0; second < 2100; ++second) ASSERT_LE(line.run(1s), 1010ms);
    EXPECT_EQ(line.lag(), 0s);
  }
}

TEST(TrueDates, APrimaryThatHasYetToReplayShowsNoLeapThatItCouldNotTakeBack) {
  for (const OutageRules rules : {kUsual, kNfs}) {
    Timeline line(rules);
    line.rules.reset();
    line.now += 65s;
    line.clock = GroupClock(line.now);
    EXPECT_LT(line.run(3s, false), 1500ms);
    line.rules = rules;
    line.run(50ms);
    EXPECT_EQ(line.lag() == 0s, !rules.holds_clock);
  }
}

TEST(Settling, LastsUntilClientsHaveAcknowledged) {
  for (const auto fault : kFaults) {
    Timeline line(kUsual);
    line.clients.owe_acknowledgments = true;
    line.suffer(fault, 500ms);
    EXPECT_FALSE(line.clock.is_settling());
    line.clients.are_unheard = true;
    line.suffer(fault, 20s);
    line.run(5s);
    line.clients.are_unheard = false;
    line.run(500ms);
    EXPECT_TRUE(line.clock.is_settling());
    line.clients.owe_acknowledgments = false;
    line.run(50ms);
    EXPECT_FALSE(line.clock.is_settling());
  }
}

TEST(Settling, CostsTheOthersASecondAtMostForAClientThatIsDead) {
  for (const auto fault : kFaults) {
    Timeline line(kUsual);
    line.clients.owe_acknowledgments = true;
    line.suffer(fault, 20s);
    line.run(1s);
    EXPECT_FALSE(line.clock.is_settling());
  }
}

TEST(RestartAfterOutage, TheOldServerNeverSeesTheLeapAndTheNewOneHasTheTrueDate) {
  for (const OutageRules rules : {kNfs, OutageRules{true, 10s}, OutageRules{false, 10s}}) {
    for (const auto fault : kFaults) {
      for (const Duration beyond : {1s, 3600s}) {
        Timeline line(rules);
        EXPECT_LT(line.suffer(fault, rules.restart_after + beyond), 1500ms);
        EXPECT_TRUE(line.clock.restart_is_due());
        line.clock.expect_nobody();
        line.clients.connected = false;
        EXPECT_LE(line.run(5s), 5050ms);
        EXPECT_TRUE(line.clock.restart_is_due());
        line.log(true);
        EXPECT_EQ(line.lag(), 0s);
        line.run(1s);
        EXPECT_FALSE(line.clock.restart_is_due());
      }
    }
  }
}

TEST(RestartAfterOutage, ASecondFaultDoesNotCancelItOrRepeatIt) {
  for (const OutageRules rules : {kNfs, OutageRules{false, 10s}}) {
    for (const auto fault : kFaults) {
      Timeline line(rules);
      line.suffer(Timeline::kNoGateway, rules.restart_after + 5s);
      line.run(1s);
      EXPECT_LT(line.suffer(fault, 500ms), 1500ms);
      EXPECT_TRUE(line.clock.restart_is_due());
      const std::optional<ClockReading> stale = line.clock.reading();
      line.log(true);
      line.clock = GroupClock(line.now, stale);
      line.run(1s);
      EXPECT_FALSE(line.clock.restart_is_due());
      EXPECT_LE(line.lag(), 50ms);  // The failover's own time.
    }
  }
}

TEST(RestartAfterOutage, WaitsUntilClientsCanUseTheGracePeriod) {
  Timeline line(kNfs);
  line.clients_speak = false;
  line.clients.are_unheard = line.clients.must_resend = true;
  EXPECT_LT(line.run(10min, false), 1500ms);
  EXPECT_FALSE(line.clock.restart_is_due());
  line.run(20s);
  EXPECT_FALSE(line.clock.restart_is_due());
  line.clients.are_unheard = false;
  line.run(50ms);
  EXPECT_TRUE(line.clock.restart_is_due());
}

TEST(RestartAfterOutage, AlsoForClientsWhoseResetsArriveFirst) {
  Timeline line(kNfs);
  line.clients_speak = false;
  line.run(10min, false);
  line.clients.connected = false;
  EXPECT_LT(line.run(100ms, false), 1s);
  EXPECT_LT(line.run(50ms), 1s);
  EXPECT_TRUE(line.clock.restart_is_due());
}

TEST(RestartAfterOutage, NotAfterAShorterOneOrWithoutClientsOrForAComputation) {
  for (const OutageRules rules : {kNfs, OutageRules{true, 10s}, OutageRules{false, 10s}}) {
    for (const auto fault : kFaults) {
      Timeline shorter(rules);
      shorter.suffer(fault, rules.restart_after - 1s);
      EXPECT_EQ(shorter.lag() == 0s, !rules.holds_clock);
      for (int failover = 0; failover < 100; ++failover) {
        shorter.run(5s);
        shorter.suffer(Timeline::kFailover, 1s);
        ASSERT_FALSE(shorter.clock.restart_is_due());
      }
      for (const bool server_computes : {false, true}) {
        Timeline line(rules);
        line.clients_speak = false;
        line.clients.connected = line.clients.wait_for_server = server_computes;
        line.run(1s);
        line.suffer(fault, 1h);
        EXPECT_FALSE(line.clock.restart_is_due());
        EXPECT_EQ(line.lag(), 0s);
      }
    }
  }
}

TEST(RestartAfterOutage, ClientsAreHurriedOnlyIfTheirBackOffCouldBringIt) {
  for (const Duration outage : {100s, 240s}) {
    Timeline line(kNfs);
    line.clients.must_resend = true;
    line.run(outage, false);
    line.run(1s);
    EXPECT_EQ(line.clock.cannot_wait(), outage == 240s);
  }
}

TEST(RestartAfterOutage, WithoutKerberosOnlyASingleLongOneBringsIt) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    Timeline line(kNfsWithoutKerberos);
    for (int step = 0; step < 8; ++step) {
      const Duration time = 1s * (100 + random() % 169);
      ASSERT_LT(line.suffer(kFaults.at(random() % kFaults.size()), time), 1500ms) << seed;
      line.clients.must_resend = random() % 2 == 0;
      for (int second = random() % 130; second > 0; --second) ASSERT_LE(line.run(1s), 1010ms);
      ASSERT_FALSE(line.clock.restart_is_due() || line.clock.cannot_wait()) << seed;
    }
    line.suffer(Timeline::kFreeze, 280s);
    EXPECT_TRUE(line.clock.restart_is_due());
  }
}

// An expected failure, under Kerberos, for a client that cannot be hurried:
// journal/bugs/back-off-counts-towards-a-restart.md.
TEST(RestartAfterOutage, NotForTheBackOffThatFollowsAShorterOne) {
  Timeline line(kNfs);
  line.clients.must_resend = true;
  line.run(240s, false);
  line.run(20s);
  EXPECT_FALSE(line.clock.restart_is_due());
  line.run(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(line.clock.restart_is_due()), "restart_is_due");
}

// An expected failure, of the same page.
TEST(RestartAfterOutage, NotForTwoShorterOnesWithinAnHour) {
  Timeline line(kNfs);
  line.suffer(Timeline::kFreeze, 200s);
  line.run(1h);
  EXPECT_FALSE(line.clock.restart_is_due());
  line.suffer(Timeline::kFreeze, 200s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(line.clock.restart_is_due()), "restart_is_due");
}

// Whatever happens, an NFS client's lease is either spared or can be reclaimed.
TEST(RestartAfterOutage, NoRunOfOutagesShowsAnNfsServerALeap) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Timeline line(kNfs);
    for (int step = 0; step < 30; ++step) {
      const Duration time = 50ms * (1 << random() % 14);
      ASSERT_LT(line.suffer(kFaults.at(random() % kFaults.size()), time), 1500ms) << seed;
      line.clients.must_resend = random() % 4 == 0;
      for (int second = random() % 20; second > 0; --second) {
        if (line.clock.restart_is_due()) line.log(true);
        ASSERT_LE(line.lag(), 272s) << seed;
        ASSERT_LE(line.run(1s), 1010ms) << seed;
      }
    }
  }
}

}  // namespace
}  // namespace understudy::replica
