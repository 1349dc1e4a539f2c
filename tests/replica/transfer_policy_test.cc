#include "replica/policy/transfer_policy.h"

#include <gtest/gtest.h>

#include "replica/policy/backup_choice.h"
#include "replica/policy/recent_sources.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

// Seen from a backup.
class TransferPolicyTest : public testing::Test, public Trio {
 protected:
  Condition current() const {
    return {.epoch = own.node.epoch(),
            .health = {.sound = true, .checkpoints = {.latest = 10}},
            .load = {.executed = 100},
            .catch_up = {.run = {100, 0}},
            .output = {.released = {own.node.epoch()}}};
  }

  void hear_peers() {
    own.peers.heard(primary, of_primary, now);
    own.peers.heard(other, of_other, now);
  }

  std::optional<CheckpointWish> wish() {
    hear_peers();
    policy.review(copy, now);
    return policy.wish();
  }

  Member& own = backup(1);
  const Slot primary = leader().slot();
  const Slot other = backup(2).slot();
  Condition of_primary = current();
  Condition of_other = current();
  TransferPolicy::Copy copy{.checkpoint = 10, .run = {20, 0}};
  TransferPolicy policy{own.view()};
};

using BackupChoice = TransferPolicyTest;

TEST_F(BackupChoice, ABackupWhoseDiskIsStuckIsNoSource) {
  hear_peers();
  EXPECT_EQ(ready_backup(own.view(), now), other);
  of_other.fitness.waits[Cause::kDisk] = 1s;
  hear_peers();
  EXPECT_FALSE(ready_backup(own.view(), now));
  copy.stuck = Death{};
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(BackupChoice, ASourceGetsTimeToCatchUpAfterItsPeerHasTheCopy) {
  RecentSources sources;
  of_primary.health.checkpoints.wish = {other, 20};
  hear_peers();
  sources.look(own.peers, now);
  EXPECT_FALSE(sources.has(primary, now));
  EXPECT_TRUE(sources.has(other, now + 5s));
  EXPECT_FALSE(sources.has(other, now + kLagAfterCut));
}

TEST_F(TransferPolicyTest, ASourceIsNotLeftForAMomentsStallOfItsDisk) {
  copy.lag = 1s;
  of_other.catch_up.run.bytes = of_primary.catch_up.run.bytes = own.settings.log_size;
  const CheckpointWish first = wish().value();
  ASSERT_EQ(first.from, other);
  of_other.health.checkpoints.cutting = first.at_least;
  of_other.load.executed = of_primary.load.executed = 2 * first.at_least;
  of_other.fitness.waits[Cause::kDisk] = 800ms;
  EXPECT_EQ(wish(), first);
  ASSERT_EQ(policy.should_fetch(copy, now), first);
  EXPECT_TRUE(policy.may_go_on(1s, now));
  of_other.fitness.waits[Cause::kDisk] = kPatienceOnceAsked;
  hear_peers();
  EXPECT_FALSE(policy.may_go_on(1s, now));
}

TEST_F(TransferPolicyTest, ASourceThatFallsBehindSkipsAheadOnlyOnceItsPeerHasTheCopy) {
  copy.lag = 5s;
  of_other.health = {.checkpoints = {.wish = CheckpointWish{own.slot(), 20}}};
  wish();
  of_primary.catch_up.run.bytes = 2 * own.settings.log_size;
  EXPECT_FALSE(wish());
  of_other.health.checkpoints.wish.reset();
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(TransferPolicyTest, ADivergedCopyRunsOnUntilThePrimaryHasANewerCheckpoint) {
  EXPECT_FALSE(wish());
  copy.diverged_at = 15;
  EXPECT_EQ(wish(), (CheckpointWish{primary, 15}));
  EXPECT_FALSE(policy.should_fetch(copy, now));
  of_primary.health.checkpoints.latest = 15;
  wish();
  EXPECT_TRUE(policy.should_fetch(copy, now));
}

TEST_F(BackupChoice, ABackupWhoseMemoryDifferedIsNoSource) {
  Doubts doubts;
  doubts.raise(only(other), {own.node.epoch(), 15});
  of_primary.health.checkpoints.tell({doubts, {primary}});
  hear_peers();
  EXPECT_FALSE(ready_backup(own.view(), now));
  copy.stuck = Death{};
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(TransferPolicyTest, ACheckpointIsGivenUpOnlyBesideTwoThatStay) {
  hear_peers();
  EXPECT_TRUE(policy.may_give_up_checkpoint(now));
  own.peers.lost(other);
  EXPECT_FALSE(policy.may_give_up_checkpoint(now));
  of_other.health.checkpoints.wish = {primary, 20};
  hear_peers();
  EXPECT_FALSE(policy.may_give_up_checkpoint(now));
}

TEST_F(TransferPolicyTest, ACopyInDoubtAsksThePrimaryForNoFreshCut) {
  of_primary.health.checkpoints = {.latest = 5};
  copy.to_replay = {primary, 5};
  wish();
  EXPECT_EQ(policy.should_fetch(copy, now), copy.to_replay);
}

TEST_F(TransferPolicyTest, ALaggardTakesNoShortcutThroughMemoryInDoubt) {
  copy.lag = 10s;
  of_primary.catch_up.run.bytes = of_other.catch_up.run.bytes = 100 * kGiB;
  EXPECT_TRUE(wish());
  Doubts doubts;
  doubts.raise(only(primary) | only(other), {own.node.epoch(), 15});
  own.peers.learn(doubts);
  EXPECT_FALSE(wish());
}

TEST_F(TransferPolicyTest, AStuckCopyAsksAPeerThatGotPastAndPrefersTheBackup) {
  copy.stuck = Death{.at = {50}};
  EXPECT_EQ(wish(), (CheckpointWish{other, 50}));
  of_other.load.executed = 49;
  EXPECT_EQ(wish(), (CheckpointWish{primary, 50}));
}

TEST_F(TransferPolicyTest, TheGapThatACopyLeavesBringsNoOtherUntilTheCopyHasCaughtUp) {
  copy.lag = 1s;
  EXPECT_FALSE(wish());
  of_other.catch_up.run.bytes = own.settings.log_size / 2;
  EXPECT_EQ(wish(), (CheckpointWish{.from = other, .at_least = 100, .is_shortcut = true}));
  policy.ended(true, now);
  EXPECT_FALSE(wish());
  policy.caught_up();
  EXPECT_TRUE(wish());
}

TEST_F(TransferPolicyTest, ACopyThatKeepsFallingBehindNeverHoldsMuchOfTheLog) {
  copy.lag = 1s;
  for (int copies = 0; copies < 10; ++copies) {
    EXPECT_FALSE(wish());
    of_other.catch_up.run.bytes += own.settings.log_size * 3 / 4;
    EXPECT_TRUE(wish());
    policy.ended(true, now);
    copy.run.bytes = of_other.catch_up.run.bytes;
  }
}

TEST_F(TransferPolicyTest, ACopyThatGainsSlowlyOnLittleLogSkipsAheadOnce) {
  const auto wish_after = [&](Index entries) {
    wish();
    run_for(6s);
    copy.run.index += entries;
    return wish();
  };
  copy.lag = 8s;
  EXPECT_FALSE(wish_after(0)) << "it is frozen";
  EXPECT_FALSE(wish_after(50)) << "it will soon be there";
  EXPECT_TRUE(wish_after(1));
  policy.ended(true, now);
  EXPECT_FALSE(wish_after(1));
  policy.caught_up();
  EXPECT_TRUE(wish_after(1));
}

TEST_F(TransferPolicyTest, EveryKindOfCopyTurnsToTheOtherPeerAfterAFailure) {
  const auto expect_turns = [&](Slot first, Slot second) {
    for (const Slot source : {first, second, first}) {
      EXPECT_EQ(wish().value().from, source);
      policy.ended(false, now);
    }
    wish();
    policy.ended(true, now);
    policy.caught_up();
  };
  copy.lag = 1s;
  of_other.catch_up.run.bytes = of_primary.catch_up.run.bytes = own.settings.log_size;
  expect_turns(other, primary);
  copy.lag = 0s;
  copy.diverged_at = 15;
  expect_turns(primary, other);
  copy.stuck = Death{.at = {50}};
  expect_turns(other, primary);
  own.node.forget_checkpoint();
  expect_turns(other, primary);
}

TEST_F(TransferPolicyTest, NeverSkipsBackToAPeerThatHasOnlyBegunItsReplay) {
  copy.lag = 1s;
  of_other.catch_up.run.bytes = own.settings.log_size;
  of_other.load.executed = 10;
  EXPECT_FALSE(wish());
  of_other.load.executed = 21;
  EXPECT_EQ(wish().value().at_least, 21);
}

TEST_F(TransferPolicyTest, MendsOnlyAfterWaitingForAnOffer) {
  copy.checkpoint.reset();
  wish();
  EXPECT_FALSE(policy.should_mend(true, now));
  run_for(2s);
  EXPECT_FALSE(policy.should_mend(false, now));
  EXPECT_TRUE(policy.should_mend(true, now));
}

TEST_F(TransferPolicyTest, ALongRestoreIsNotThrownAwayWhileTheDiskHasRoomForItsLog) {
  copy.lag = 1s;
  copy.log_room = 4 * own.settings.log_size;
  copy.is_restoring = true;
  wish();
  run_for(10s);
  of_other.catch_up.run.bytes = 2 * own.settings.log_size;
  EXPECT_FALSE(wish());
  copy.is_restoring = false;
  copy.lag = 11s;
  EXPECT_FALSE(wish());
  of_other.catch_up.run.bytes = 3 * own.settings.log_size;
  EXPECT_TRUE(wish());
}

TEST_F(TransferPolicyTest, AShortcutStopsThePrimaryOnlyIfTheDiskIsShortOfRoom) {
  copy.lag = 1s;
  copy.log_room = 4 * own.settings.log_size;
  of_other.health.sound = false;
  of_primary.catch_up.run.bytes = 2 * own.settings.log_size;
  EXPECT_FALSE(wish());
  of_primary.catch_up.run.bytes = 3 * own.settings.log_size;
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(TransferPolicyTest, AnEmptyDiskOfABusyGroupGetsAFreshCheckpoint) {
  own.node.forget_checkpoint();
  copy = {};
  of_other.catch_up.run.bytes = own.settings.log_size;
  EXPECT_EQ(wish(), (CheckpointWish{other, 100}));
}

TEST_F(TransferPolicyTest, AFreshCheckpointIsNotReplacedForGainingSlowly) {
  const TransferPolicy::Copy restored = std::exchange(copy, {});
  const log::Base base = own.node.base_at(own.node.commit().index);
  own.node.forget_checkpoint();
  of_other.catch_up.run.bytes = own.settings.log_size;
  ASSERT_EQ(wish(), (CheckpointWish{other, 100}));
  policy.ended(true, now);
  own.node.install(base);
  copy = restored;
  copy.lag = 8s;
  for (int looks = 0; looks < 3; ++looks, ++copy.run.index) {
    EXPECT_FALSE(wish());
    run_for(6s);
  }
}

TEST_F(TransferPolicyTest, ACopyBeginsWithItsSourcesCutAndEndsIfThatFails) {
  const auto may_go_on_with = [&](const CheckpointNews& news) {
    of_other.health.checkpoints = news;
    hear_peers();
    return policy.may_go_on({}, now);
  };
  copy.lag = 1s;
  of_other.catch_up.run.bytes = own.settings.log_size;
  wish();
  EXPECT_FALSE(policy.should_fetch(copy, now));
  of_other.health.checkpoints.cutting = 101;
  wish();
  ASSERT_TRUE(policy.should_fetch(copy, now));
  EXPECT_EQ(policy.coming(), 101U);
  EXPECT_TRUE(may_go_on_with({.latest = 10, .cutting = 101}));
  EXPECT_FALSE(may_go_on_with({.latest = 10}));
  EXPECT_TRUE(may_go_on_with({.latest = 101}));
  EXPECT_TRUE(may_go_on_with({}));
  EXPECT_FALSE(may_go_on_with({.latest = 10})) << "it is back on an old disk";
}

TEST_F(TransferPolicyTest, ADivergedCopyIsNotStoppedForACut) {
  copy.diverged_at = 15;
  of_primary.health.checkpoints.cutting = 20;
  ASSERT_EQ(wish().value().from, primary);
  EXPECT_FALSE(policy.should_fetch(copy, now));
}

TEST_F(TransferPolicyTest, ACopyWaitsForItsSourcesControlLink) {
  copy.stuck = Death{.at = {5}};
  ASSERT_EQ(wish().value().from, other);
  EXPECT_TRUE(policy.should_fetch(copy, now));
  own.node.link_down(other, log::Channel::kControl);
  EXPECT_FALSE(policy.should_fetch(copy, now));
}

TEST_F(BackupChoice, ABackupWhoseCutsAreDeadlyIsNotAskedForOne) {
  own.node.forget_checkpoint();
  of_other.health.cannot_cut = Death{};
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(BackupChoice, ABackupThatBeginsNoCutIsGivenUp) {
  own.node.forget_checkpoint();
  const auto source_after = [&](Duration wait) {
    wish();
    run_for(wait);
    return wish().value().from;
  };
  of_other.health.checkpoints = {.cutting = 50};
  EXPECT_EQ(source_after(20s), other);
  of_other.health.checkpoints = {};
  EXPECT_EQ(source_after(5s), other);
  EXPECT_EQ(source_after(6s), primary);
}

TEST_F(BackupChoice, ABackupThatLagsAfterItsCutStillSparesThePrimary) {
  own.node.forget_checkpoint();
  of_other.load.lag = 5s;
  EXPECT_EQ(wish().value().from, other);
  leader().peers.heard(other, of_other, now);
  EXPECT_EQ(image_maker(leader().view(), 0ms, {}, now).slot, other);
  of_other.load.lag = 10s;
  EXPECT_EQ(wish().value().from, primary);
}

TEST_F(BackupChoice, TheImageComesFromTheFitBackupWithTheOlderCheckpoint) {
  const auto maker = [&](std::optional<Slot> failed = {}) {
    leader().peers.heard(own.slot(), current(), now);
    leader().peers.heard(other, of_other, now);
    return image_maker(leader().view(), 0ms, failed, now).slot;
  };
  of_other.health.checkpoints.latest = 11;
  EXPECT_EQ(maker(), own.slot());
  of_other.health.checkpoints.latest = 9;
  EXPECT_EQ(maker(), other);
  EXPECT_EQ(maker(other), own.slot());
  of_other.load.lag = kReadyLag;
  EXPECT_EQ(maker(), own.slot());
  of_other.load.lag = 0ms;
  of_other.health.last_divergence = 5;
  EXPECT_EQ(maker(own.slot()), own.slot());
}

}  // namespace
}  // namespace understudy::replica
