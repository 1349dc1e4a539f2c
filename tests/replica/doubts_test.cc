#include "replica/group/doubts.h"

#include <gtest/gtest.h>

#include "replica/group/messages.h"
#include "replica/policy/backup_choice.h"
#include "replica/server/own_memory.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

TEST(Doubts, ASweepThatEndedBeforeTheDifferenceClearsNothing) {
  Doubts doubts;
  doubts.raise(only(0) | only(1), {3, 20});
  doubts.pass(0, {3, 19});
  doubts.pass(1, {3, 20});
  EXPECT_EQ(doubts.all(), only(0));
}

TEST(Doubts, OldNewsNeitherRaisesNorClearsOne) {
  Doubts raised;
  raised.raise(only(1), {3, 20});
  Doubts cleared = raised;
  cleared.pass(1, {4, 30});
  Doubts again = cleared;
  again.raise(only(1), {4, 25});
  cleared.merge(raised);
  again.merge(cleared);
  EXPECT_FALSE(cleared.has(1));
  EXPECT_TRUE(again.has(1));
}

TEST(Doubts, AnEarlierReleasesFindingPutsItsLeaderInDoubtToo) {
  Comparisons findings;
  findings[2] = {10, true, {4}};
  EXPECT_EQ(as_doubts(findings, 0).all(), only(1) | only(2));
  findings[2].epoch.value = 0;
  EXPECT_EQ(as_doubts(findings, 0).all(), only(0) | only(2));
}

TEST(Doubts, PassThroughAnEarlierReleaseUnchanged) {
  Doubts doubts;
  doubts.raise(only(0) | only(1), {3, 20});
  EXPECT_EQ(as_doubts(as_comparisons(doubts), 2), doubts);
  doubts.pass(0, {3, 30});
  doubts.pass(2, {3, 30});
  EXPECT_EQ(as_doubts(as_comparisons(doubts), 2).all(), only(1));
  Doubts heard = doubts;
  heard.merge(as_doubts(as_comparisons(doubts), 2));
  EXPECT_EQ(heard, doubts);
}

TEST(Provenance, ACheckpointOf050IsNotTakenForAgreed) {
  const CheckpointNote note = founding_note(kGroup);
  EXPECT_TRUE(decode_note<CheckpointNote>(encode(note)).provenance(1).is_agreed());
  Bytes of_050;
  Writer{of_050}(note.group, note.base, note.times, note.cpu, note.starts, note.epochs,
                 note.program, note.moves, note.retired_at);
  EXPECT_EQ(decode_note<CheckpointNote>(of_050).provenance(1).hands, only(1));
}

// Seen from a backup, whose checkpoint is its own cut of entry 2.
class OwnMemoryTest : public testing::Test, public Trio {
 protected:
  OwnMemoryTest() {
    checkpoint.base.position = {own.node.epoch(), 2};
    checkpoint.set_provenance(Provenance::begun(own.slot(), checkpoint.base.position));
    memory.adopt(checkpoint);
    memory.runtime_restored(checkpoint, now);
    hear(primary, {});
  }

  void hear(Slot slot, Provenance provenance, Index latest = 1) {
    Condition peer{.health = {.sound = true, .checkpoints = {.latest = latest}}};
    peer.health.checkpoints.tell({doubts, {slot, provenance}});
    own.peers.heard(slot, peer, now);
    memory.turn({}, now);
  }

  void raise(Slots slots) {
    doubts.raise(slots, {own.node.epoch(), ++entry});
    own.peers.learn(doubts);
  }

  void copy_from(Slot source) {
    checkpoint.set_provenance(Provenance::begun(source, checkpoint.base.position));
    hear(source, checkpoint.provenance(source), 2);
    memory.adopt(checkpoint, source, now);
    memory.runtime_restored(checkpoint, now);
  }

  Member& own = backup(1);
  const Slot primary = leader().slot();
  const Slot third = backup(2).slot();
  CheckpointNote checkpoint = founding;
  Doubts doubts;
  Index entry = 10;
  OwnMemory memory{own.view()};
};

TEST_F(OwnMemoryTest, ACopyInDoubtIsNotReadyWhileBothPeersAreAboutToJudgeIt) {
  copy_from(third);
  raise(kEverySlot);
  EXPECT_FALSE(memory.awaits_verdict(now));
  hear(third, {});
  EXPECT_TRUE(memory.awaits_verdict(now));
}

TEST_F(OwnMemoryTest, GoesBackToThePrimarysAgreedCheckpointUnlessAThirdCanDecide) {
  EXPECT_FALSE(memory.wish(now));
  raise(only(own.slot()) | only(primary));
  EXPECT_EQ(memory.wish(now), (CheckpointWish{primary, 1}));
  hear(third, {});
  EXPECT_FALSE(memory.wish(now) || memory.should_replay(now));
}

TEST_F(OwnMemoryTest, TakesNoOtherAndReplaysItsOwnOnceForEachDifference) {
  hear(primary, Provenance::begun(primary, {own.node.epoch(), 3}), 3);
  for (int round = 0; round < 2; ++round) {
    raise(only(own.slot()) | only(primary));
    EXPECT_FALSE(memory.wish(now));
    EXPECT_TRUE(memory.should_replay(now));
    memory.runtime_restored(checkpoint, now);
    EXPECT_FALSE(memory.should_replay(now));
    EXPECT_TRUE(memory.doubts().has(own.slot()));
  }
}

TEST_F(OwnMemoryTest, ACopyHasItsOwnVoteOnceThatVeryCheckpointIsAgreed) {
  copy_from(third);
  EXPECT_TRUE(memory.specimen().is_copy());
  hear(third, {}, 2);
  EXPECT_FALSE(memory.specimen().is_copy());
}

TEST_F(OwnMemoryTest, ACopyStaysInDoubtThoughItsSourceHasBeenCured) {
  copy_from(third);
  doubts.raise(only(third) | only(primary), {own.node.epoch(), 10});
  for (const Slot slot : {third, primary}) doubts.pass(slot, {own.node.epoch(), 20});
  hear(third, {}, 15);
  EXPECT_TRUE(memory.specimen().is_copy());
  EXPECT_EQ(memory.doubts().all(), only(own.slot()));
}

TEST_F(OwnMemoryTest, ItsProvenanceOutlastsARestart) {
  copy_from(third);
  hear(third, {}, 2);
  OwnMemory later{own.view()};
  later.adopt(checkpoint);
  later.recall(decode<StoredDoubts>(encode(memory.stored())));
  EXPECT_TRUE(later.specimen().provenance.is_agreed());
}

TEST_F(OwnMemoryTest, APeerOfAnEarlierReleaseGetsNoVoteWhileItIsInDoubt) {
  own.peers.heard(third, {}, now);
  raise(only(third) | only(primary));
  ASSERT_EQ(would_forget_doubt(own.view()), only(third));
  own.hints = {.reluctance = 2, .shunned = would_forget_doubt(own.view())};
  leader().is_cut_off = true;
  run_for(3s);
  EXPECT_EQ(leader().slot(), own.slot());
}

}  // namespace
}  // namespace understudy::replica
