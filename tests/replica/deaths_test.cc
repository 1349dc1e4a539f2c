#include "replica/server/deaths.h"

#include <gtest/gtest.h>

#include "replica/server/coroner.h"

namespace understudy::replica {
namespace {

using runtime::Kill;
using runtime::kWholeServer;
using runtime::Point;

Death death_of(int32_t process, Index entry) {
  return {.at = {entry, 7}, .process = process};
}

TEST(Deaths, AreAccidentsWhileEachLifeGetsFurther) {
  Deaths deaths;
  for (Index entry = 10; entry < 20; ++entry) {
    deaths.ran(entry - 1);
    deaths.died(death_of(5, entry), true);
    EXPECT_FALSE(deaths.stuck());
  }
  deaths.ran(16);
  deaths.died(death_of(5, 17), true);
  EXPECT_EQ(deaths.stuck().value().at.entry, 17);
}

TEST(Deaths, AnAccidentAmongThemGetsNoBlame) {
  Deaths deaths;
  deaths.died(death_of(5, 10), true);
  deaths.died(death_of(6, 9), true);
  EXPECT_FALSE(deaths.stuck());
  deaths.died(death_of(5, 10), true);
  deaths.died(death_of(5, 10), true);
  deaths.died(death_of(7, 9), true);
  EXPECT_EQ(deaths.stuck().value().process, 5);
}

TEST(Deaths, WithEverChangingBlameStillCount) {
  Deaths deaths;
  for (const int32_t process : {5, 6, 7}) deaths.died(death_of(process, 10), true);
  EXPECT_TRUE(deaths.stuck());
}

TEST(Deaths, ACutAfterAKillIsTriedOnlyOnceDuringAReplay) {
  Deaths deaths;
  deaths.kill_logged(12);
  deaths.died(death_of(5, 10), true);
  EXPECT_FALSE(deaths.may_cut(11, false, {}));
  EXPECT_TRUE(deaths.may_cut(12, false, {}));
  deaths.died_while_cutting(death_of(5, 12), {});
  deaths.ran(12);
  EXPECT_FALSE(deaths.may_cut(12, false, {}));
  EXPECT_TRUE(deaths.may_cut(20, true, Instant{} + 1s));
}

TEST(Deaths, DeadlyCutsAreCountedAnewAfterALaterCheckpointIsCopied) {
  Deaths deaths;
  const auto cut_three_times = [&](Index first) {
    for (Index index = first; index < first + 3; ++index) {
      EXPECT_FALSE(deaths.cannot_cut());
      deaths.died_while_cutting({.at = {index}, .since = index}, {});
    }
  };
  cut_three_times(10);
  deaths.copied_checkpoint(9);
  EXPECT_EQ(deaths.cannot_cut().value().since, 10);
  deaths.kill_logged(20);
  deaths.copied_checkpoint(20);
  cut_three_times(30);
  EXPECT_EQ(deaths.cannot_cut().value().since, 30);
}

TEST(NextKill, GoesBackAndThenWidensUntilNothingIsLeft) {
  std::vector<Kill> tried;
  std::vector<std::pair<int32_t, Point>> steps;
  while (const auto kill = next_kill(death_of(5, 10), 7, tried)) {
    tried.push_back(*kill);
    steps.emplace_back(kill->process, kill->from);
  }
  EXPECT_EQ(steps,
            (decltype(steps){
                {5, {10, 7}}, {5, {8, 0}}, {kWholeServer, {10, 7}}, {kWholeServer, {8, 0}}}));
}

TEST(NextKill, EndsTheServerIfNewProcessesKeepDying) {
  std::vector<Kill> tried;
  for (int32_t process = 5; process < 14; ++process) {
    tried.push_back(next_kill(death_of(process, 10), 7, tried).value());
  }
  EXPECT_EQ(tried[7].process, 12);
  EXPECT_EQ(tried[8].process, kWholeServer);
}

}  // namespace
}  // namespace understudy::replica
