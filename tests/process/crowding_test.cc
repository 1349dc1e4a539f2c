// A server within its limit on mappings runs on any host, though the host would need more of them.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/process/rig.h"

namespace understudy::runtime {
namespace {

class Crowding : public testing::TestWithParam<const char*> {};

TEST_P(Crowding, LeavesMemoryAsItIsAcrossACheckpoint) {
  Rig rig;
  Start start = start_of({CROWD_PROGRAM, GetParam()});
  start.server.memory_limit = 2 * kGiB;
  ASSERT_TRUE(rig.settle({start}).server_alive) << rig.output();
  rig.checkpoint();
  const Ran first = rig.settle({Signal{SIGUSR1}});
  ASSERT_TRUE(first.server_alive) << rig.output();

  rig.restart();
  Outcome again;
  while (!rig.has_caught_up()) {
    rig.resend();
    again = rig.receive().value();
  }
  EXPECT_EQ(std::get<Ran>(again).digest, first.digest);
}

INSTANTIATE_TEST_SUITE_P(, Crowding, testing::Values("threads", "fragments", "file"));

}  // namespace
}  // namespace understudy::runtime
