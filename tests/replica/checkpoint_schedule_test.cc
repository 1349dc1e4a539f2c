#include "replica/policy/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

constexpr Instant kStart = Instant() + 1h;

class Schedule : public testing::Test {
 protected:
  Schedule() { schedule_.restart(kGiB, 0, kStart); }

  void write_checkpoint(Index index, Duration takes) {
    schedule_.cut({.base = {.position = {1, index}}}, 0, kStart);
    schedule_.written({index}, kStart + takes);
  }

  CheckpointSchedule schedule_;
};

TEST_F(Schedule, CommitsOnlyWhatALoggedDigestConfirms) {
  write_checkpoint(50, 1ms);
  EXPECT_FALSE(schedule_.commit_is_due(10, 49, false));
  EXPECT_TRUE(schedule_.commit_is_due(10, 50, false));
}

TEST_F(Schedule, APeerThatIsCopyingDelaysACommitOnlyWhileTheLogHasRoom) {
  write_checkpoint(50, 1ms);
  EXPECT_FALSE(schedule_.commit_is_due(10, 50, true));
  schedule_.count_entry(kGiB / 2);
  EXPECT_TRUE(schedule_.commit_is_due(10, 50, true));
}

TEST_F(Schedule, APeerThatIsCopyingDoesNotDelayACommitThatSomeoneWants) {
  write_checkpoint(50, 1ms);
  schedule_.wanted_at(40);
  EXPECT_TRUE(schedule_.commit_is_due(10, 50, true));
}

TEST_F(Schedule, RestsAfterASlowCheckpointUnlessTheLogIsFull) {
  write_checkpoint(50, 2s);
  schedule_.commit();
  schedule_.committed(kStart + 2s);
  schedule_.count_entry(kGiB / 4);
  EXPECT_FALSE(schedule_.cut_is_due(50, 60, false, kStart + 3s));
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, false, kStart + 10s));
  schedule_.count_entry(kGiB / 2);
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, false, kStart + 3s));
}

TEST_F(Schedule, AReplicaThatIsAwaitedCutsOnlyWhenItsLogIsFull) {
  schedule_.count_entry(kGiB / 4);
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, false, kStart));
  EXPECT_FALSE(schedule_.cut_is_due(50, 60, true, kStart));
  schedule_.count_entry(kGiB / 2);
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, true, kStart));
}

TEST_F(Schedule, SpareRoomPutsACutOffUntilItIsUsedOrGoneOrAMinuteHasPassed) {
  schedule_.set_spare_room(8 * kGiB);
  schedule_.count_entry(8 * kGiB);
  EXPECT_FALSE(schedule_.cut_is_due(50, 60, true, kStart + 59s));
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, true, kStart + 60s));
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, false, kStart));
  schedule_.set_spare_room(4 * kGiB);
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, true, kStart));
}

TEST_F(Schedule, ReplicasThatStartedTogetherDoNotCutTogetherByTheClock) {
  CheckpointSchedule other;
  other.restart(kGiB, 0x9e3779b97f4a7c15, kStart);
  for (CheckpointSchedule* each : {&schedule_, &other}) each->count_entry(4 * kMiB);
  Instant now = kStart;
  while (!other.cut_is_due(50, 60, true, now)) now += 100ms;
  EXPECT_FALSE(schedule_.cut_is_due(50, 60, true, now));
  schedule_.set_peer_is_cutting(true);
  EXPECT_FALSE(schedule_.cut_is_due(50, 60, true, kStart + 89s));
  EXPECT_TRUE(schedule_.cut_is_due(50, 60, true, kStart + 90s));
}

TEST_F(Schedule, CutsForAPeerOnceItHasRunFarEnough) {
  schedule_.wanted_at(70);
  EXPECT_FALSE(schedule_.cut_is_due(50, 69, false, kStart));
  EXPECT_TRUE(schedule_.cut_is_due(50, 70, false, kStart));
  EXPECT_FALSE(schedule_.cut_is_due(70, 80, false, kStart));
}

}  // namespace
}  // namespace understudy::replica
