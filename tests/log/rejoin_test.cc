// What a replica is sent when it comes back.
#include <gtest/gtest.h>

#include "tests/log/cluster.h"

namespace understudy::log::testing {
namespace {

class Rejoin : public ::testing::TestWithParam<Duration> {};

// The new leader's log is longer than the old one's after the first of these, and else shorter.
INSTANTIATE_TEST_SUITE_P(TimeWithoutCommits, Rejoin, ::testing::Values(50ms, 400ms));

TEST_P(Rejoin, AFormerLeaderIsSentNothingThatItHas) {
  Cluster cluster(1);
  cluster.workload.checkpoint_odds = UINT32_MAX;
  cluster.start();
  cluster.world.run_for(5s);
  Replica& old = *cluster.leader();
  for (Machine* other : cluster.machines()) cluster.cut_both_ways(old, *other, GetParam());
  old.order([](Node& node, Instant) {
    for (Duration left = GetParam(); left > 0ms; left -= 1ms) node.propose(SharedBytes());
  });
  cluster.world.run_for(GetParam() - 1ms);
  const Index shared = old.node().commit().index;
  old.crash();
  cluster.world.run_for(1s);

  old.entries_received = 0;
  old.start();
  ASSERT_TRUE(cluster.settles(5s));
  EXPECT_LE(old.entries_received, cluster.leader()->node().last().index - shared);
}

}  // namespace
}  // namespace understudy::log::testing
