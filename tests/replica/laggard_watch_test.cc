#include "replica/policy/laggard_watch.h"

#include <gtest/gtest.h>

#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

// One backup is 20 MiB behind, and gains nothing.
class LaggardWatchTest : public testing::Test, public Trio {
 protected:
  LaggardWatchTest() {
    laggard.hints.full = true;
    run_for(10ms);
    for (int i = 0; i < 20; ++i) primary.node.propose(SharedBytes(Bytes(kMiB)));
    run_for(100ms);
  }

  // For how long commits stand still before the laggard is told to skip.
  Duration time_to_skip(Duration disk_has_waited = 0ns) {
    for (Duration waited = 10ms; waited < 2s; waited += 10ms) {
      run_for(10ms);
      Condition condition;
      primary.peers.heard(laggard.slot(), condition, now);
      condition.fitness.waits[Cause::kDisk] = disk_has_waited + waited;
      if (!other.is_cut_off) primary.peers.heard(other.slot(), condition, now);
      if (watch.look(waited, true, now) == laggard.slot()) return waited;
    }
    return Duration::max();
  }

  Member& primary = leader();
  Member& laggard = backup(1);
  Member& other = backup(2);
  LaggardWatch watch{primary.view()};
};

TEST_F(LaggardWatchTest, ADisksHiccupCostsNoCopyOfTheServerButAStuckDiskIsNotAwaited) {
  const Duration waited = time_to_skip();
  EXPECT_GT(waited, 650ms);
  EXPECT_LT(waited, 800ms);
}

TEST_F(LaggardWatchTest, ASilentBackupIsNotAwaited) {
  other.is_cut_off = true;
  EXPECT_LT(time_to_skip(), 400ms);
}

TEST_F(LaggardWatchTest, NorIsADiskThatStuckUnderTheLastLeader) {
  EXPECT_LT(time_to_skip(400ms), 400ms);
}

}  // namespace
}  // namespace understudy::replica
