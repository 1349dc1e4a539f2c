// How much a busy thread may do in a round. The tests make up the turns' times.
// A busy thread's turn is timed in two parts, which are added up.
#include <gtest/gtest-spi.h>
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
    return tcp::Round{1ms, {ran.last_turn, std::vector<uint32_t>(ran.turn_times.size(), 100 / 2)}};
  };
  int rounds = 1;
  for (ran = rig.run({Signal{SIGUSR1}, quick_round()}); ran.runnable; ++rounds) {
    ran = rig.run({quick_round()});
  }
  EXPECT_LT(rounds, 30);
  EXPECT_TRUE(rig.run({Signal{SIGUSR1}, quick_round()}).runnable);
}

TEST(Shares, ANewThreadMakesFewCallsUntilItHasProvedQuick) {
  for (const uint32_t microseconds : {10, 50'000}) {
    Rig rig;
    Ran ran =
        rig.settle({stepper({"__import__('_thread').start_new_thread("
                             "lambda: [os.getppid() for _ in range(1000)], ())"})});
    ran = rig.run({Signal{SIGUSR1}, tcp::Round{1ms}});
    for (int rounds = 0; rounds < 12; ++rounds) {
      const std::vector<uint32_t> times(ran.turn_times.size(), microseconds);
      ran = rig.run({tcp::Round{1ms, {ran.last_turn, times}}});
    }
    EXPECT_EQ(ran.runnable, microseconds > 10);
  }
}

TEST(Shares, NewThreadsDoNotEachKeepALockForARound) {
  Rig rig;
  Ran ran =
      rig.settle({stepper({"import _thread\n"
                           "def work(lock=_thread.allocate_lock()):\n"
                           "  with lock: [os.getppid() for _ in range(1000)]\n"
                           "for _ in range(300): _thread.start_new_thread(work, ())"})});
  int rounds = 1;
  for (ran = rig.run({Signal{SIGUSR1}, tcp::Round{5ms}}); ran.runnable; ++rounds) {
    const std::vector<uint32_t> times(ran.turn_times.size(), 10);
    ran = rig.run({tcp::Round{5ms, {ran.last_turn, times}}});
  }
  EXPECT_LT(rounds, 100);
}

// How many rounds a step takes whose turns all seem slow, once its process has so many children.
int rounds_beside(int children, const std::string& sharing, const std::string& step) {
  Rig rig;
  rig.settle({stepper({fmt::format("table = os.open('/tmp/f', os.O_CREAT | os.O_RDWR)\n"
                                   "os.write(table, bytes(4096))\n"
                                   "kept.append(mmap.mmap(table, 0, mmap.MAP_{}))\n"
                                   "for _ in range({}): os.fork() or signal.pause()",
                                   sharing, children),
                       step})});
  take_steps(rig);
  int rounds = 1;
  for (Ran ran = rig.run({Signal{SIGUSR1}, tcp::Round{1ms}}); ran.runnable; ++rounds) {
    const std::vector<uint32_t> times(ran.turn_times.size(), 1000 / 2);
    ran = rig.run({tcp::Round{1ms, {ran.last_turn, times}}});
  }
  return rounds;
}

TEST(Shares, OnlyOneOfACrowdThatSharesAFileMayFinishWhatItWasWokenFor) {
  const std::string request = "for _ in range(5000): os.getppid()";
  EXPECT_EQ(rounds_beside(70, "SHARED", request), 1);
  EXPECT_GT(rounds_beside(70, "PRIVATE", request), 50);
  EXPECT_GT(rounds_beside(3, "SHARED", request), 50);
}

TEST(Shares, ItsLongLoopsAndItsForksStillGiveWay) {
  EXPECT_GT(rounds_beside(70, "SHARED", "for _ in range(20_000): os.getppid()"), 50);
  EXPECT_GE(rounds_beside(70, "SHARED", "for _ in range(5): os.fork() or signal.pause()"), 5);
}

// Whether the step outlasts a round, in a thread that has just proved quick.
bool runs_out(const std::string& first, Duration wait, const std::string& step) {
  Rig rig;
  Ran ran = rig.settle({stepper({first + "\nfor _ in range(1_000_000): os.getppid()", step})});
  const auto quick_round = [&] {
    return tcp::Round{1ms, {ran.last_turn, std::vector<uint32_t>(ran.turn_times.size(), 100 / 2)}};
  };
  ran = rig.run({Signal{SIGUSR1}, quick_round()});
  for (int idle = 0; idle < 100; idle += ran.runnable ? 0 : 1) ran = rig.run({quick_round()});
  rig.let_pass(wait);
  return rig.run({Signal{SIGUSR1}, quick_round()}).runnable;
}

// An expected failure: journal/bugs/quick-loop-lends-its-share-to-a-slow-one.md
TEST(Shares, AfterALongWaitAThreadMustProveQuickAgain) {
  EXPECT_FALSE(runs_out("", 0s, "for _ in range(100): os.getppid()"));
  const bool is_doubted = runs_out("", 1s, "for _ in range(100): os.getppid()");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_doubted), "is_doubted");
}

TEST(Shares, ACallThatVisitsEveryProcessCountsThem) {
  const std::string crowd =
      "kept += [libc.shmget(0, 4096, 0o600), os.open('/tmp/f', os.O_CREAT | os.O_RDWR)]\n"
      "os.ftruncate(kept[1], 8192); kept.append(mmap.mmap(kept[1], 0, mmap.MAP_PRIVATE))\n"
      "for _ in range(50): os.fork() or signal.pause()";
  for (const std::string step : {"for _ in range(1000): os.kill(0, 0)",
                                 "for _ in range(200): c(libc.shmctl(kept[0], 2, bytes(200)))",
                                 "for size in (0, 8192) * 4: os.ftruncate(kept[1], size)"}) {
    EXPECT_TRUE(runs_out(crowd, 0s, step)) << step;
  }
}

}  // namespace
}  // namespace understudy::runtime
