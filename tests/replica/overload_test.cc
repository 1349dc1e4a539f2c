// What a replica does when its server has more input than it can handle.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replica/policy/chase.h"
#include "replica/policy/pacer.h"

namespace understudy::replica {
namespace {

TEST(Pacer, LogsNoMoreThanTwoRoundsAhead) {
  Pacer pacer;
  const Instant now = Instant() + 1h;
  pacer.begin_round(1, now);
  EXPECT_TRUE(pacer.may_begin_round());
  pacer.begin_round(2, now);
  pacer.look(9, 0, 0ns, 0, now + 1s);
  EXPECT_FALSE(pacer.may_begin_round());
  pacer.look(9, 1, 1s, 0, now + 1s);
  EXPECT_TRUE(pacer.may_begin_round());
  EXPECT_LE(pacer.rested_at(now + 1s), now + 1s);
}

TEST(Pacer, RoundsGrowOnlyWhileTheServerIdlesWithWorkToDo) {
  Pacer pacer;
  Instant now = Instant() + 1h;
  const auto length_after = [&](bool has_work, Duration idle) {
    for (int round = 0; round < 1000; ++round) pacer.watch_idling(has_work, 1ms, now += 1ms + idle);
    return pacer.begin_round(1, now);
  };
  EXPECT_EQ(length_after(false, 3ms), Pacer::kShortestRound);
  EXPECT_GT(length_after(true, 3ms), 4ms);
  EXPECT_EQ(length_after(true, 20us), Pacer::kShortestRound);
}

TEST(Pacer, ANewPrimarysFirstRoundAlreadySuitsADistantBackup) {
  const Instant now = Instant() + 1h;
  Pacer pacer(7, now);
  pacer.look(7, 7, 0ns, 0, now + 140ms);
  EXPECT_GT(pacer.begin_round(8, now + 140ms), 140ms);
}

TEST(Pacer, ARoundOutlastsTheNextOnesWayToTheServer) {
  Pacer pacer;
  Instant now = Instant() + 1h;
  Index index = 0;
  const auto length_with = [&](Duration transit) {
    Duration length{};
    for (int round = 0; round < 40; ++round) {
      length = pacer.begin_round(++index, now);
      pacer.look(index, index, 0ns, 0, now += transit);
    }
    return length;
  };
  EXPECT_GT(length_with(100ms), 100ms);
  EXPECT_LT(length_with(200us), 1300us);
}

// The primary's server runs entries of a millisecond, and waits `gap` for each. A backup's runs at
// `speed` times that pace.
struct Race {
  Duration own_lag{};
  Duration backup_lag{};
  double speed = 1;
  bool is_restored = false;  // It then takes its backlog to be as old as its own start.
  Duration wait_for_turn{};
  bool is_best = false;
  Duration rested{};
  Index executed = 10'000'000;
  Instant now = Instant() + 1h;
  Chase chase;
  Pacer pacer;

  void run(Duration span, Duration gap) {
    for (const Instant began = now; now < began + span; ++executed) {
      now += 1ms;
      const Chase::Copy backup{executed - (backup_lag - own_lag) / 1ms,
                               is_restored ? 1s + (now - began) : backup_lag};
      chase.look({executed, own_lag, false, executed * 1ms, wait_for_turn}, backup, now);
      pacer.look(executed, executed, 1ms, chase.rest(is_best), now);
      const Duration rest = std::max<Duration>(pacer.rested_at(now) - now, 0ns);
      const Duration idle = std::max(rest, gap);
      rested += rest;
      backup_lag += 1ms - std::chrono::duration_cast<Duration>(speed * (1ms + idle));
      backup_lag = std::max(backup_lag, own_lag);
      now += idle;
    }
  }
};

TEST(Chase, ABackupCatchesUpWithAServerThatIsNeverIdle) {
  Race race{.backup_lag = 5s};
  race.run(21s, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
  race.run(60s, 0ms);
  EXPECT_LE(race.rested, 5100ms);
}

TEST(Chase, ABackupThatGainsNothingCostsLittle) {
  Race race{.speed = 0};
  race.run(180s, 0ms);
  EXPECT_LT(race.rested, 11s);
  EXPECT_TRUE(race.chase.state() == Chase::State::kTooSlow);
}

TEST(Chase, AServerWithTimeToSpareNeverRests) {
  Race race{.backup_lag = 1h};
  race.run(10s, 400us);
  EXPECT_EQ(race.rested, 0ms);
}

TEST(Chase, ABusyServerDoesNotRestForABackupThatGainsByItself) {
  Race race{.backup_lag = 3s};
  race.run(40s, 100us);
  EXPECT_EQ(race.rested, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
}

TEST(Chase, NorForARestoredOneThatIsSlowToBegin) {
  Race race{.backup_lag = 6s, .speed = 0.5};
  race.run(2s, 200us);
  race.speed = 1;
  race.run(60s, 200us);
  EXPECT_EQ(race.rested, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
}

TEST(Chase, NorBecauseTheServerOnceHasASecondsBacklog) {
  Race race{.backup_lag = 6s};
  race.run(10s, 200us);
  race.run(1s, 0us);
  race.run(30s, 200us);
  EXPECT_EQ(race.rested, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
}

TEST(Chase, NorWhileItReplaysFewerAndLargerEntries) {
  Chase chase;
  Instant now = Instant() + 1h;
  Index own = 1'000'000;
  Index backups = own - 5000;
  for (Duration lag = 12s; lag > 9s; lag -= 1ms) {
    chase.look({own += 20}, Chase::Copy{backups += 4, lag}, now += 10ms);
    ASSERT_EQ(chase.rest(false), 0);
  }
}

TEST(Chase, TheRestShrinksWhileClientsQueue) {
  Race race{.backup_lag = 5s, .wait_for_turn = 1s};
  race.run(20s, 0ms);
  EXPECT_LT(race.rested, 2s);
  race.run(50s, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
}

TEST(Chase, ButNotSoFarThatASlowerBackupNeverCatchesUp) {
  Race race{.backup_lag = 3s, .speed = 0.85, .wait_for_turn = 1s};
  race.run(120s, 0ms);
  EXPECT_LT(race.backup_lag, 1s);
}

// Thousands of clients want all of the server's time, so each rest makes them queue. The busiest
// wait for five turns. Returns their longest pause.
Duration pause_of_a_crowd(Race& race, Duration span) {
  Duration longest{};
  race.is_best = true;
  for (const Instant end = race.now + span; race.now < end;) {
    race.run(10ms, 0ms);
    const auto lasting = std::chrono::duration_cast<Duration>(43ms + 900ms * race.chase.rest(true));
    race.wait_for_turn += (lasting - race.wait_for_turn) / 20;
    longest = std::max(longest, 5 * race.wait_for_turn);
  }
  return longest;
}

TEST(Chase, NoBackupMakesACrowdWaitBeyondThePromise) {
  for (const Duration lag : {0ms, 490ms, 13'000ms}) {
    for (const double speed : {0.3, 0.6, 1.0}) {
      Race race{.backup_lag = lag, .speed = speed, .wait_for_turn = 43ms};
      EXPECT_LT(pause_of_a_crowd(race, 120s), 1200ms) << lag / 1ms << " ms behind, at " << speed;
      EXPECT_EQ(race.backup_lag <= kFarBehind, speed == 1);
    }
  }
}

// An expected failure: journal/bugs/busy-crowd-rejoins-slowly.md
TEST(Chase, AJoinerBesideABusyCrowdIsStillSlowToCatchUp) {
  Race race{.backup_lag = 8s, .wait_for_turn = 43ms};
  pause_of_a_crowd(race, 25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(race.backup_lag, kReadyLag), "backup_lag");
}

TEST(Chase, ASlowerBackupCatchesUpUnderOverload) {
  Race race{.own_lag = kLongestLag, .backup_lag = 5s, .speed = 0.85};
  race.run(60s, 0ms);
  EXPECT_LE(race.backup_lag, kLongestLag + kFarBehind + 1ms);
  EXPECT_LE(race.rested, 15s);
  EXPECT_FALSE(race.chase.state() == Chase::State::kTooSlow);
}

TEST(Chase, TheLagOfACutIsExcusedWhileItShrinks) {
  Chase chase;
  Instant now = Instant() + 1h;
  Index executed = 1'000'000;
  const auto rest_at = [&](Duration lag, bool is_cutting) {
    executed += 20;
    chase.look({executed}, Chase::Copy{executed - lag / 1ms, lag, is_cutting}, now += 20ms);
    return chase.rest(true);
  };
  for (Duration lag = 0ms; lag < 900ms; lag += 15ms) EXPECT_EQ(rest_at(lag, true), 0);
  for (Duration lag = 900ms; lag > 400ms; lag -= 2ms) EXPECT_EQ(rest_at(lag, false), 0);
  now += 10s;
  executed += 10s / 1ms;
  EXPECT_GT(rest_at(400ms, false), 0);
  EXPECT_GT(rest_at(400ms, true), 0) << "it was slow before this cut";
  rest_at(0ms, false);
  EXPECT_GT(rest_at(400ms, false), 0);
  EXPECT_GT(rest_at(400ms, true), 0) << "likewise";
}

TEST(Pacer, ALongEntryEarnsItsFullRest) {
  Pacer pacer;
  const Instant now = Instant() + 1h;
  pacer.look(1, 1, 450ms, 1. / kWorkPerRest, now);
  EXPECT_GE(pacer.rested_at(now), now + 140ms);
}

TEST(Chase, ALongReplayIsHelpedThoughItsLagSeemsToGrow) {
  Race race{.backup_lag = 20s, .is_restored = true};
  race.run(60s, 0ms);
  EXPECT_LE(race.backup_lag, 6s);
  EXPECT_FALSE(race.chase.state() == Chase::State::kTooSlow);
}

}  // namespace
}  // namespace understudy::replica
