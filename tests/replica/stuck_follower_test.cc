#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

TEST(StuckFollower, HoldsABoundedPartOfTheLogHoweverOftenTheLeaderTrims) {
  Trio trio;
  log::Node& leader = trio.leader().node;
  Member& stuck = trio.backup(1);
  const SharedBytes payload{Bytes(4 * kMiB)};
  leader.set_retain_bytes(0);
  stuck.disk_is_stuck = true;
  for (int i = 0; i < 100; ++i) {
    const Index index = leader.propose(payload);
    trio.run_for(2ms);
    leader.install(leader.base_at(index));
    leader.discard_through(index);
    trio.run_for(2ms);
  }
  EXPECT_LE(stuck.node.unwritten().value().bytes, 2 * log::Options{}.window_bytes + payload.size());

  stuck.disk_is_stuck = false;
  trio.run_for(100ms);
  EXPECT_EQ(leader.peer(stuck.slot()).matched, leader.last().index);
}

}  // namespace
}  // namespace understudy::replica
