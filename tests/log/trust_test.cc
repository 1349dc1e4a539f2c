// Stories about the histories that `trust` begins.
#include "log/protocol/trust.h"

#include <gmock/gmock.h>

#include "tests/log/cluster.h"

namespace understudy::log::testing {
namespace {

using ::testing::HasSubstr;

TEST(Trust, BeginsANewAgeWhateverTheId) {
  Epoch known = 5;
  for (const uint64_t id : {uint64_t{0}, uint64_t{1}, uint64_t{999}, uint64_t{1000}, UINT64_MAX}) {
    const Epoch next = begin_age(known, id);
    EXPECT_GT(next, known);
    EXPECT_EQ(next, age_of(next));
    known = next + 7 * kEpochsPerEra;
  }
}

TEST(Trust, AnUncommittedTailDoesNotLeadToARebuiltLog) {
  std::array<Holdings, 2> all{Holdings{.first = 50, .last = {3, 60}, .first_epoch = 3},
                              Holdings{.last = {2, 55}, .reach = Position{2, 55}}};
  EXPECT_TRUE(is_stranded(all[0], all));
  all[1].reach = all[1].last = {3, 55};
  EXPECT_FALSE(is_stranded(all[0], all));
}

// The parameters are the ids of two uses: the second's age is lower, the same, or higher.
class TwoUsesOfTrust : public ::testing::TestWithParam<std::pair<uint64_t, uint64_t>> {
 protected:
  void SetUp() override {
    cluster.start();
    gateway.crash();
  }

  // The manual's steps for recovery from one disk, beside an empty `c`.
  void go_on_from(Replica& survivor, uint64_t id) {
    for (Replica& replica : cluster.replicas) replica.crash();
    c.wipe();
    for (Replica* replica : {&survivor, &c}) replica->start();
    world.run_for(2s);
    const Trust trust{begin_age(survivor.node().epoch(), id), survivor.node().last(), id};
    for (Replica* replica : {&survivor, &c}) replica->trust(trust);
    world.run_for(2s);
    ASSERT_NE(cluster.leader(), nullptr);
  }

  void use_it_on_separate_disks() {
    go_on_from(a, GetParam().first);
    go_on_from(b, GetParam().second);
    gateway.start();
    ASSERT_TRUE(cluster.settles(5s));
  }

  // Unlike Cluster::progresses(), it does not wait to pass the other history's log.
  bool serves_within(Duration limit) {
    const Position before = cluster.seen().position;
    return world.run_until([&] { return cluster.seen().position > before; }, limit);
  }

  Cluster cluster{1};
  World& world = cluster.world;
  Replica& a = cluster.replicas[0];
  Replica& b = cluster.replicas[1];
  Replica& c = cluster.replicas[2];
  Gateway& gateway = cluster.gateways[0];
};

INSTANTIATE_TEST_SUITE_P(Ids, TwoUsesOfTrust,
                         ::testing::Values(std::pair(900, 5), std::pair(5, 1005),
                                           std::pair(5, 900)));

TEST_P(TwoUsesOfTrust, TheOtherHistoryIsRefusedAndKeptUntilItIsEmptied) {
  use_it_on_separate_disks();
  const Position kept = a.disk.image.last();
  const Epoch epoch = b.node().epoch();
  a.start();
  world.run_for(10s);
  EXPECT_TRUE(serves_within(100ms));
  EXPECT_EQ(b.node().epoch(), epoch);
  EXPECT_EQ(a.disk.image.last(), kept);
  EXPECT_THAT(a.node().obstacle(), HasSubstr("different histories"));
  a.crash();
  a.wipe();
  a.start();
  EXPECT_TRUE(cluster.settles(5s));
}

TEST_P(TwoUsesOfTrust, TwoHistoriesMakeNoMajorityEvenAfterAPowerLoss) {
  use_it_on_separate_disks();
  for (Machine* machine : cluster.machines()) machine->crash();
  for (Machine* machine : std::array<Machine*, 3>{&a, &b, &gateway}) machine->start();
  EXPECT_FALSE(serves_within(10s));
  for (Replica* replica : {&a, &b}) {
    EXPECT_FALSE(replica->node().peer(1 - replica->slot()).connected);
    EXPECT_THAT(replica->node().obstacle(), HasSubstr("different histories"));
  }
}

TEST_P(TwoUsesOfTrust, AnEmptyReplicaJoinsTheHistoryThatTheGatewayKnows) {
  use_it_on_separate_disks();
  c.crash();
  c.wipe();
  cluster.cut_both_ways(b, c, 3s);
  for (Replica* replica : {&a, &c}) replica->start();
  world.run_for(3s);
  EXPECT_TRUE(serves_within(10s));
  EXPECT_EQ(c.node().lineage(), b.node().lineage());
}

TEST_P(TwoUsesOfTrust, DisksFromBeforeEitherOfTwoInARowCatchUp) {
  go_on_from(a, GetParam().first);
  const simulation::DiskImage between = c.disk.image;
  const std::optional<Base> its_checkpoint = c.checkpoint;
  go_on_from(a, GetParam().second);
  for (Machine* machine : std::array<Machine*, 2>{&b, &gateway}) machine->start();
  ASSERT_TRUE(cluster.settles(5s));
  c.crash();
  c.disk.image = between;
  c.checkpoint = its_checkpoint;
  c.start();
  EXPECT_TRUE(cluster.settles(5s));
}

TEST_P(TwoUsesOfTrust, ReplicasThatWentBackToAReleaseWithoutLineagesGoOn) {
  go_on_from(a, GetParam().first);
  for (Replica* replica : {&a, &c}) {
    replica->crash();
    replica->disk.image.note = {};
  }
  for (Machine* machine : cluster.machines()) machine->start();
  EXPECT_TRUE(cluster.settles(10s));
}

}  // namespace
}  // namespace understudy::log::testing
