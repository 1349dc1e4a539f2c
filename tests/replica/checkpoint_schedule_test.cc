#include "replica/policy/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

using enum CheckpointSchedule::Need;

constexpr Instant kStart = Instant() + 1h;

TEST(Schedule, ALeaderIsDueLongBeforeAnyLogIsFull) {
  CheckpointSchedule schedule(kStart, {});
  EXPECT_EQ(schedule.need(kGiB / 8 - 1, kGiB, kStart), kNone);
  EXPECT_EQ(schedule.need(kGiB / 8, kGiB, kStart), kDue);
  EXPECT_EQ(schedule.need(kGiB / 2, kGiB, kStart), kDue);
  EXPECT_EQ(schedule.need(kGiB / 4 * 3, kGiB, kStart), kOverdue);
}

TEST(Schedule, LightTrafficBringsACheckpointInTime) {
  CheckpointSchedule schedule(kStart, {});
  EXPECT_EQ(schedule.need(2 * kMiB, kGiB, kStart + 19s), kNone);
  EXPECT_EQ(schedule.need(2 * kMiB, kGiB, kStart + 20s), kDue);
  EXPECT_EQ(schedule.need(2 * kMiB, kGiB, kStart + 60s), kOverdue);
}

TEST(Schedule, ReplicasThatStartedTogetherDoNotCutTogetherByTheClock) {
  CheckpointSchedule one(kStart, {}, 0);
  CheckpointSchedule other(kStart, {}, 1);
  Instant now = kStart;
  for (; one.need(4 * kMiB, kGiB, now) != kOverdue; now += 100ms) other.need(4 * kMiB, kGiB, now);
  EXPECT_EQ(other.need(4 * kMiB, kGiB, now + 4s), kDue);
}

TEST(Schedule, ABurstAfterAnIdleHourLeavesTimeToBorrow) {
  CheckpointSchedule schedule(kStart, {});
  EXPECT_EQ(schedule.need(kMiB, kGiB, kStart + 1h), kNone);
  EXPECT_EQ(schedule.need(100 * kMiB, kGiB, kStart + 1h), kDue);
}

TEST(Schedule, RestsAfterASlowCheckpointUnlessTheLogGrows) {
  CheckpointSchedule schedule(kStart, {.took = 30s});
  EXPECT_EQ(schedule.need(100 * kMiB, kGiB, kStart + 59s), kNone);
  EXPECT_EQ(schedule.need(200 * kMiB, kGiB, kStart + 59s), kDue);
  EXPECT_EQ(schedule.need(200 * kMiB, kGiB, kStart + 170s), kDue);
}

TEST(Schedule, ALargeCheckpointComesLessOftenWhileTheNextHasRoom) {
  CheckpointSchedule schedule(kStart, {.took = 5s, .bytes = kGiB, .logged = 3 * kGiB});
  EXPECT_EQ(schedule.need(4 * kGiB - 1, 16 * kGiB, kStart), kNone);
  EXPECT_EQ(schedule.need(4 * kGiB, 16 * kGiB, kStart), kDue);
  EXPECT_EQ(schedule.need(3 * kGiB - 1, 12 * kGiB, kStart), kNone);
  EXPECT_EQ(schedule.need(3 * kGiB, 12 * kGiB, kStart), kDue);
  EXPECT_EQ(schedule.need(kGiB / 8, kGiB, kStart), kDue);
  EXPECT_EQ(schedule.need(kGiB, 16 * kGiB, kStart + 20s), kDue);
}

TEST(Schedule, ALongLogWaitsOnlyUntilTheDiskHasRestedAsLongAsItWorked) {
  CheckpointSchedule slow(kStart, {.took = 8s, .bytes = 4 * kGiB, .logged = 3 * kGiB / 2});
  EXPECT_EQ(slow.need(3 * kGiB - 1, 16 * kGiB, kStart), kNone);
  EXPECT_EQ(slow.need(3 * kGiB, 16 * kGiB, kStart), kDue);
  CheckpointSchedule quick(kStart, {.took = 1s, .bytes = 4 * kGiB, .logged = 100 * kMiB});
  EXPECT_EQ(quick.need(kGiB - 1, 4 * kGiB, kStart), kNone);
  EXPECT_EQ(quick.need(kGiB, 4 * kGiB, kStart), kDue);
}

}  // namespace
}  // namespace understudy::replica
