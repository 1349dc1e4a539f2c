// What a replica does when its server has more input than it can handle.
#include <gtest/gtest.h>

#include "replica/policy/backlog_limit.h"
#include "replica/policy/headroom.h"
#include "replica/policy/intake.h"
#include "runtime/channel/duty.h"

namespace understudy::replica {
namespace {

TEST(Intake, AFullEntryDoesNotWaitForABusyServer) {
  EXPECT_EQ(entry_spacing(400ms, 400ms, true), 0ms);
  EXPECT_EQ(entry_spacing(0ms, 200ms, true), 0ms);
  EXPECT_GT(entry_spacing(100ms, 0ms, false), 0ms);
}

TEST(Intake, WaitsBeforeAFailoverWouldTakeTooLong) {
  EXPECT_GT(entry_spacing(kReadyLag, 0ms, true), 0ms);
  EXPECT_GT(entry_spacing(0ms, 400ms, true), 0ms);
  EXPECT_GT(entry_spacing(400ms, 800ms, true), 0ms);
}

TEST(Intake, DoesNotWaitForABackupThatIsLost) {
  EXPECT_EQ(entry_spacing(0ms, 5s, true), 0ms);
  EXPECT_EQ(entry_spacing(0ms, 5s, false), 0ms);
}

TEST(BacklogLimit, OnlyAServerThatCouldRunABurstInTimeIsQuick) {
  BacklogLimit limit;
  Instant now = Instant() + 1h;
  const auto run_at = [&](uint64_t bytes_per_second) {
    for (int i = 0; i < 300; ++i) limit.ran(bytes_per_second / 100, now += 10ms);
  };
  EXPECT_FALSE(limit.server_is_quick());
  run_at(90 * kMiB);
  limit.ran(0, now += 500ms);
  EXPECT_TRUE(limit.server_is_quick()) << "a checkpoint's cut does not make it slow";
  run_at(13 * kMiB);
  EXPECT_FALSE(limit.server_is_quick());
}

// The primary's server runs entries of a millisecond, and waits `gap` for each. A backup's runs at
// `speed` times that pace.
struct Race {
  Duration own_lag{};
  Duration backup_lag{};
  double speed = 1;
  bool is_restored = false;  // It then takes its backlog to be as old as its own start.
  Duration rested{};
  Index executed = 10'000'000;
  Instant now = Instant() + 1h;
  Headroom headroom;
  runtime::Duty duty;

  void run(Duration span, Duration gap) {
    for (const Instant began = now; now < began + span; ++executed) {
      now += 1ms;
      const Headroom::Copy backup{executed - (backup_lag - own_lag) / 1ms,
                                  is_restored ? 1s + (now - began) : backup_lag};
      headroom.look({executed, own_lag}, backup, now);
      const Duration rest = headroom.is_wanted() ? duty.stop_work(kWorkPerRest, now) : 0ns;
      const Duration idle = std::max(rest, gap);
      rested += rest;
      backup_lag += 1ms - std::chrono::duration_cast<Duration>(speed * (1ms + idle));
      backup_lag = std::max(backup_lag, own_lag);
      duty.start_work(now += idle);
    }
  }
};

TEST(Headroom, ABackupCatchesUpWithAServerThatIsNeverIdle) {
  Race race{.backup_lag = 5s};
  race.run(24s, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
  race.run(60s, 0ms);
  EXPECT_LE(race.rested, 5100ms);
}

TEST(Headroom, ABackupThatGainsNothingCostsLittle) {
  Race race{.speed = 0};
  race.run(180s, 0ms);
  EXPECT_LT(race.rested, 11s);
  EXPECT_TRUE(race.headroom.backup_is_too_slow());
}

TEST(Headroom, AServerWithTimeToSpareNeverRests) {
  Race race{.backup_lag = 1h};
  race.run(10s, 400us);
  EXPECT_EQ(race.rested, 0ms);
}

TEST(Headroom, ABusyServerDoesNotRestForABackupThatGainsByItself) {
  Race race{.backup_lag = 3s};
  race.run(40s, 100us);
  EXPECT_EQ(race.rested, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
}

TEST(Headroom, ASlowerBackupCatchesUpUnderOverload) {
  Race race{.own_lag = kLongestLag, .backup_lag = 5s, .speed = 0.85};
  race.run(60s, 0ms);
  EXPECT_LE(race.backup_lag, kLongestLag + kFarBehind + 1ms);
  EXPECT_LE(race.rested, 15s);
  EXPECT_FALSE(race.headroom.backup_is_too_slow());
}

TEST(Duty, ALongEntryEarnsItsFullRest) {
  runtime::Duty duty;
  const Instant now = Instant() + 1h;
  duty.start_work(now);
  EXPECT_GE(duty.stop_work(kWorkPerRest, now + 450ms), 140ms);
}

TEST(Headroom, ALongReplayIsHelpedThoughItsLagSeemsToGrow) {
  Race race{.backup_lag = 20s, .is_restored = true};
  race.run(60s, 0ms);
  EXPECT_LE(race.backup_lag, 6s);
  EXPECT_FALSE(race.headroom.backup_is_too_slow());
}

}  // namespace
}  // namespace understudy::replica
