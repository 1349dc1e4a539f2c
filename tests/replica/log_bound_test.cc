#include "replica/policy/log_bound.h"

#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

class SmallDisk : public Storage {
 public:
  void ask_disk(log::DiskRequest) override {}
  uint64_t spare_log_room() const override { return 0; }
  uint64_t utmost_log_room() const override { return 24 * kMiB; }
  std::optional<CheckpointNote> stored_checkpoint() override { return {}; }
  void fetch_checkpoint(Slot, Index) override {}
  void fetch_image(Slot, uint64_t) override {}
  void stop_fetching_image() override {}
  void examine_blocks(std::vector<volume::BlockName>, bool) override {}
  bool mend_checkpoint() override { return false; }
  std::vector<Index> checkpoints_being_copied() const override { return {}; }
};

// Seen from a backup that is copying a checkpoint.
class LogBoundTest : public testing::Test, public Trio {
 protected:
  LogBoundTest() { own.settings.log_size = 8 * kMiB; }

  // Returns the most entries that its log held.
  Index log_mebibytes(int count) {
    Index most = 0;
    for (; count > 0; --count) {
      primary.node.propose(SharedBytes(Bytes(kMiB)));
      run_for(20ms);
      for (const Member* peer : {&primary, &other}) {
        if (peer->is_cut_off) continue;
        own.peers.heard(peer->slot(),
                        {.epoch = peer->node.epoch(),
                         .health = {.sound = true},
                         .catch_up = {.kept = peer->node.durable()}},
                        now);
      }
      bound.turn({.transferring = copies, .wish = wish, .coming = coming, .next_cut = cut}, now);
      own.hints.full = bound.is_full();
      exchange();
      most = std::max(most, own.node.last().index - own.node.first_index());
    }
    return most;
  }

  Member& primary = leader();
  Member& own = backup(1);
  Member& other = backup(2);
  SmallDisk disk;
  std::optional<CheckpointWish> wish;
  std::optional<Index> coming;
  bool copies = true;
  std::optional<Index> cut;
  LogBound bound{own.view(), own.node, disk};
};

TEST_F(LogBoundTest, DropsWhatBothPeersHoldButForWhatFollowsTheComingCheckpoint) {
  EXPECT_LE(log_mebibytes(40), 8U);
  EXPECT_FALSE(own.node.has_state());
  coming = own.node.last().index;
  log_mebibytes(30);
  EXPECT_EQ(own.node.first_index(), coming);
  EXPECT_EQ(log_mebibytes(5), 31U) << "the disk has no more room";
  EXPECT_LE(log_mebibytes(40), 8U) << "that copy can no longer join it";
  EXPECT_EQ(own.node.last(), primary.node.last());
}

TEST_F(LogBoundTest, DropsWhatPrecedesTheAwaitedCheckpointFirst) {
  log_mebibytes(5);
  wish = {other.slot(), own.node.last().index};
  log_mebibytes(7);
  EXPECT_EQ(own.node.first_index(), wish->at_least);
  EXPECT_LE(log_mebibytes(20), 8U);
}

TEST_F(LogBoundTest, ALeaderKeepsAllThatItHasRoomForWhileAPeerIsBeingRebuilt) {
  primary.settings.log_size = 8 * kMiB;
  LogBound leaders(primary.view(), primary.node, disk);
  const Index needed = own.node.commit().index;
  own.is_cut_off = true;
  log_mebibytes(6);
  while (primary.node.next_entry()) primary.node.mark_delivered();
  const Index checkpoint = primary.node.delivered();
  primary.peers.heard(own.slot(), {.health = {.checkpoints = {.wish = CheckpointWish{}}}}, now);
  leaders.turn({checkpoint}, now);
  primary.node.discard_through(checkpoint);
  EXPECT_LE(primary.node.first_index(), needed);
  primary.peers.lost(own.slot());
  leaders.turn({checkpoint}, now);
  primary.node.discard_through(checkpoint);
  EXPECT_GT(primary.node.first_index(), needed);
}

TEST_F(LogBoundTest, OneWhoseCutNeverEndsTakesNoMoreAtItsLimit) {
  copies = false;
  cut = own.node.last().index;
  EXPECT_LE(log_mebibytes(60), 8 * 3 / 2 + 24 + 2U);
  EXPECT_EQ(bound.room_left(), 0);
  EXPECT_TRUE(own.node.has_state());
  EXPECT_EQ(primary.node.commit(), primary.node.last());

  cut = own.node.last().index;
  bound.turn({.next_cut = cut}, now);
  EXPECT_FALSE(bound.is_full()) << "only later entries can confirm a cut at its end";
}

TEST_F(LogBoundTest, AnAbsentPeersAgreedCheckpointHoldsTheLogOnlyWithinItsRoom) {
  log_mebibytes(1);
  const Index agreed = own.node.commit().index;
  other.is_cut_off = true;
  Condition holder{.epoch = other.node.epoch(), .health = {.checkpoints = {.latest = agreed}}};
  holder.health.checkpoints.memory.value.emplace();
  ASSERT_TRUE(holder.health.checkpoints.is_agreed());
  copies = false;
  log_mebibytes(20);
  while (own.node.next_entry()) own.node.mark_delivered();
  const auto trim = [&] {
    bound.turn({.checkpoint = own.node.delivered(), .may_go_back = true}, now);
    own.node.discard_through(own.node.delivered());
    return own.node.first_index();
  };
  own.peers.heard(other.slot(), holder, now);
  EXPECT_LE(trim(), agreed);
  own.peers.lost(other.slot());
  EXPECT_GT(trim(), agreed);
}

TEST_F(LogBoundTest, StallsRatherThanDropTheSecondCopyOfAnEntry) {
  const Index first = own.node.first_index();
  other.is_cut_off = true;
  EXPECT_LE(log_mebibytes(40), 34U);
  EXPECT_EQ(own.node.first_index(), first);
  EXPECT_LT(primary.node.commit(), primary.node.last());

  other.is_cut_off = false;
  primary.node.link_up(other.slot(), log::Channel::kData);
  log_mebibytes(5);
  run_for(2s);
  EXPECT_EQ(own.node.last(), primary.node.last());
}

}  // namespace
}  // namespace understudy::replica
