#include "replica/server/log_feed.h"

#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

class LogFeedTest : public testing::Test, public Trio {
 protected:
  LogFeedTest() {
    feed.start_from(founding);
    read();
  }

  Index propose(std::vector<runtime::Control> controls = {}) {
    const Index index =
        leader().node.propose(runtime::encode_entry({.controls = std::move(controls)}, {}));
    exchange();
    return index;
  }

  // One turn's share. Returns how far it has got.
  Index read() {
    feed.begin_turn();
    while (feed.next()) continue;
    return leader().node.delivered();
  }

  void stick_backups_disks(bool stuck) {
    backup(1).disk_is_stuck = backup(2).disk_is_stuck = stuck;
    exchange();
  }

  LogFeed feed{leader().node};
};

TEST_F(LogFeedTest, GivesNoEntryThatOnlyThisReplicaHolds) {
  backup(1).is_cut_off = backup(2).is_cut_off = true;
  const Index index = propose();
  EXPECT_EQ(read(), index - 1);
}

TEST_F(LogFeedTest, RunsAheadOfTheCommitButNotIntoAnEntryThatReachesBack) {
  stick_backups_disks(true);
  const Index plain = propose();
  const Index abandon = propose({runtime::Abandon{}});
  ASSERT_LT(leader().node.commit().index, plain);
  EXPECT_EQ(read(), plain);
  stick_backups_disks(false);
  EXPECT_EQ(read(), abandon);
}

TEST_F(LogFeedTest, GivesASwitchOnceCommittedAndNoMoreUntilItsCheckpoint) {
  stick_backups_disks(true);
  const Index moved = propose({runtime::Switch{}});
  const Index next = propose();
  EXPECT_EQ(read(), moved - 1);
  stick_backups_disks(false);
  feed.read_ahead();
  EXPECT_EQ(read(), moved);
  EXPECT_TRUE(feed.has_read_ahead());
  feed.start_from({.base = leader().node.base_at(moved)});
  EXPECT_EQ(read(), next);
}

TEST_F(LogFeedTest, StopsAtAnEntryThatItCannotDecode) {
  const Index garbled = leader().node.propose(SharedBytes(Bytes{0xff}));
  propose();
  feed.read_ahead();
  EXPECT_EQ(read(), garbled - 1);
  EXPECT_NE(feed.obstacle(), "");
  EXPECT_TRUE(feed.has_read_ahead());
}

TEST_F(LogFeedTest, EndsATurnAfterItsShareOfBytes) {
  const Index large = propose({runtime::HostAnswer{1, Bytes(LogFeed::kBytesPerTurn)}});
  const Index next = propose();
  run_for(100ms);
  EXPECT_EQ(read(), large);
  EXPECT_TRUE(feed.was_cut_short());
  EXPECT_EQ(read(), next);
  EXPECT_FALSE(feed.was_cut_short());
}

}  // namespace
}  // namespace understudy::replica
