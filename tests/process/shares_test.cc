// How much a busy thread may do in a round. The tests make up the turns' times.
#include <gtest/gtest.h>

#include <csignal>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

TEST(Shares, TheyGrowInAQuickLoopButALaterLoopStartsAfresh) {
  Rig rig;
  Ran ran = rig.settle(
      {stepper({"for _ in range(600_000): os.getppid()", "for _ in range(10_000): os.getppid()"})});
  const auto quick_round = [&] {
    return tcp::Round{1ms, {ran.last_turn, std::vector<uint32_t>(ran.turn_times.size(), 100)}};
  };
  int rounds = 1;
  for (ran = rig.run({Signal{SIGUSR1}, quick_round()}); ran.runnable; ++rounds) {
    ran = rig.run({quick_round()});
  }
  EXPECT_LT(rounds, 30);
  EXPECT_TRUE(rig.run({Signal{SIGUSR1}, quick_round()}).runnable);
}

}  // namespace
}  // namespace understudy::runtime
