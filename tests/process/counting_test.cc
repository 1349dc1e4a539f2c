// Once a slow loop has a counting point, it spans entries, and computes what it did before.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "tests/process/rig.h"

namespace understudy::runtime {
namespace {

std::string result_on_linux(const std::string& loop) {
  FILE* const output = popen(fmt::format("{} {} once", SLOW_LOOPS_PROGRAM, loop).c_str(), "r");
  std::array<char, 64> line{};
  EXPECT_NE(fgets(line.data(), line.size(), output), nullptr);
  pclose(output);
  return line.data();
}

const ProposedPoints& proposed(Rig& rig) {
  return rig.launcher().vitals().proposed_points;
}

// The runtime creates the file of the server's output in the background, and writes it there too.
std::string await_output(const Rig& rig, size_t size) {
  const auto has_come = [&] {
    return exists(rig.state() / "logs/output.log") && rig.output().size() >= size;
  };
  for (const Instant end = Clock::now() + 20s; !has_come() && Clock::now() < end;)
    std::this_thread::sleep_for(10ms);
  return rig.output();
}

class Counting : public testing::TestWithParam<std::string> {};

TEST_P(Counting, ALoopSpansEntriesAndGivesTheSameResultOnEveryReplica) {
  const std::string result = result_on_linux(GetParam());
  Rig rig;
  std::string expected = result;
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, GetParam()})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs, expected += result) {
    ASSERT_LT(runs, 20);
    rig.let_pass(2h), rig.settle();
  }

  rig.let_pass(2h);
  ASSERT_TRUE(rig.run({CountAt{proposed(rig).after(0)}}).runnable);
  ASSERT_TRUE(rig.run().runnable);
  rig.checkpoint();
  const Index amid = rig.next_index();
  const DigestAt end = rig.settle().digest;
  EXPECT_GT(end.index, amid + 20);
  expected += result;
  EXPECT_EQ(await_output(rig, expected.size()), expected);

  rig.restart();
  EXPECT_EQ(rig.catch_up().digest, end);
  Rig backup(rig.log());
  EXPECT_EQ(backup.catch_up().digest, end);
}

INSTANTIATE_TEST_SUITE_P(Loops, Counting, testing::Values("short", "distant", "midway", "faulting"),
                         [](const auto& each) { return each.param; });

TEST(CountingPoints, ALoopThatWaitsForAnotherThreadEndsWhenItsEntryIsRunAgain) {
  Rig rig;
  rig.run_until_spinning({start_of({SLOW_LOOPS_PROGRAM, "waiting"})});
  const Index stuck = rig.next_index() - 1;
  for (const Instant end = Clock::now() + 60s; rig.launcher().standstill().loops.empty();) {
    ASSERT_LT(Clock::now(), end);
    std::this_thread::sleep_for(10ms);
  }
  const Kill kill{.from = {stuck, 0},
                  .until = stuck + 1,
                  .process = kNoProcess,
                  .points = {rig.launcher().standstill().loops}};
  rig.restart();
  while (!rig.has_caught_up()) {
    if (rig.next_index() == stuck) rig.kills = {kill};
    rig.resend();
    ASSERT_TRUE(rig.receive());
  }
  rig.settle();
  EXPECT_EQ(await_output(rig, 2), "1\n");

  // The points outlast the server.
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, "waiting"})});
  EXPECT_EQ(await_output(rig, 4), "1\n1\n");
}

TEST(CountingPoints, OneForOtherCodeChangesNothing) {
  Rig rig;
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, "short"})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs) {
    ASSERT_LT(runs, 20);
    rig.let_pass(2h), rig.settle();
  }
  const CountingPoint point = proposed(rig).after(0).front();
  std::vector<CountingPoint> others(3, point);
  ++others[0].file, ++others[1].offset, ++others[2].code;
  rig.let_pass(2h);
  EXPECT_FALSE(rig.run({CountAt{others}}).runnable);
}

// An expected failure: journal/bugs/loop-in-a-large-program-gets-no-point.md
TEST(CountingPoints, ALoopFarIntoAProgramAtAFixedAddressGetsOne) {
  Rig rig;
  rig.run_until_spinning({start_of({LARGE_LOOP_PROGRAM})});
  for (const Instant end = Clock::now() + 2s; proposed(rig).count() == 0 && Clock::now() < end;)
    std::this_thread::sleep_for(10ms);
  const bool has_a_point = proposed(rig).count() > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_a_point), "has_a_point");
}

}  // namespace
}  // namespace understudy::runtime
