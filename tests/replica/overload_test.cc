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

// The primary's server runs entries of a millisecond, and waits `gap` for each. A backup's is as
// fast.
struct Race {
  Duration own_lag{};
  Duration backup_lag{};
  bool frozen = false;
  Duration rested{};
  Instant now = Instant() + 1h;
  Headroom headroom;
  runtime::Duty duty;

  void run(Duration span, Duration gap) {
    for (const Instant end = now + span; now < end;) {
      now += 1ms;
      const uint32_t ratio = headroom.work_per_rest(own_lag, backup_lag, now);
      const Duration rest = ratio == 0 ? 0ns : duty.stop_work(ratio, now);
      const Duration idle = std::max(rest, gap);
      rested += rest;
      backup_lag = frozen ? backup_lag + 1ms + idle : std::max(backup_lag - idle, own_lag);
      duty.start_work(now += idle);
    }
  }
};

TEST(Headroom, ABackupCatchesUpWithAServerThatIsNeverIdle) {
  Race race{.backup_lag = 5s};
  race.run(21s, 0ms);
  EXPECT_LE(race.backup_lag, 25ms);
  race.run(60s, 0ms);
  EXPECT_LE(race.rested, 5100ms);
}

TEST(Headroom, ABackupThatGainsNothingCostsLittle) {
  Race race{.frozen = true};
  race.run(180s, 0ms);
  EXPECT_LT(race.rested, 11s);
}

TEST(Headroom, AServerWithTimeToSpareNeverRests) {
  Race race{.backup_lag = 1h};
  race.run(10s, 400us);
  EXPECT_EQ(race.rested, 0ms);
}

TEST(Headroom, ClientsThatWaitLongComeFirst) {
  Race race{.own_lag = kLongestLag, .backup_lag = 1h};
  race.run(10s, 0ms);
  EXPECT_GT(race.rested, 0ms);
  EXPECT_LT(race.rested, 1s);
}

}  // namespace
}  // namespace understudy::replica
