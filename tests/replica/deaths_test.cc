#include "replica/server/deaths.h"

#include <gtest/gtest.h>

#include "replica/server/coroner.h"
#include "tests/replica/trio.h"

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

TEST(Deaths, OneWhileIdleGotFurtherIfReplaysDieOfTheSameProcess) {
  for (const int32_t process : {5, 6}) {
    Deaths deaths;
    deaths.died(death_of(5, 20), false);
    for (int life = 0; life < 3; ++life) deaths.died(death_of(process, 10), true);
    EXPECT_EQ(deaths.stuck().value().furthest, process == 5 ? 20 : 10);
  }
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

TEST(Deaths, AKillAsksForNoSecondCutIfTheFirstWasDeadly) {
  Deaths deaths;
  deaths.kill_logged(12);
  deaths.died_while_cutting(death_of(5, 11), {});
  EXPECT_EQ(deaths.wanted_cut(), 12);
  deaths.died_while_cutting(death_of(5, 13), {});
  EXPECT_EQ(deaths.wanted_cut(), 0);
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

struct DeadlyCuts : testing::Test {
  // Returns how long that was put off.
  Duration die_in_the_next() {
    const Instant began = now;
    while (!deaths.may_cut(++index, true, now)) now += 1s;
    deaths.died_while_cutting({.at = {index}, .since = index}, now);
    return now - began;
  }

  Deaths deaths;
  Instant now;
  Index index = 0;
};

TEST_F(DeadlyCuts, ACountThatStartsAgainWaitsAsLittleAsTheFirst) {
  for (const bool copied : {true, false}) {
    for (int i = 0; i < 10; ++i) {
      die_in_the_next();
      die_in_the_next();
      if (copied) deaths.kill_logged(++index);
      copied ? deaths.copied_checkpoint(++index) : deaths.checkpoint_committed();
    }
    const Instant began = now;
    while (!deaths.cannot_cut()) die_in_the_next();
    EXPECT_EQ((now - began) / 1s, 1);
  }
}

TEST_F(DeadlyCuts, BecomeRareEvenIfACopyFollowsEach) {
  for (int i = 0; i < 10; ++i) {
    die_in_the_next();
    EXPECT_EQ(deaths.cannot_cut().has_value(), i >= 2);
    deaths.copied_checkpoint(++index);
  }
  EXPECT_EQ(die_in_the_next(), 1min);
}

TEST(Deaths, ACutIsBlamedOnlyIfTheReplayGetsFurther) {
  Deaths deaths;
  const auto die_in_a_cut = [&](Index entry) {
    deaths.died(death_of(5, entry), true);
    deaths.died_while_cutting({.at = {entry - 1}, .since = entry}, {});
  };
  for (const Index entry : {10, 20, 30}) {
    die_in_a_cut(entry);
    deaths.died(death_of(5, entry), true);
    deaths.died(death_of(5, entry), true);
    deaths.ran(entry);
  }
  for (const Index entry : {40, 50, 60}) {
    EXPECT_FALSE(deaths.cannot_cut());
    die_in_a_cut(entry);
    deaths.ran(entry);
  }
  deaths.died(death_of(5, 70), true);
  EXPECT_EQ(deaths.cannot_cut().value().since, 40);
}

TEST(Inquest, OneReplicasDeathsMustBlameAProcessIfTheOthersOnlyLackRoom) {
  const Death crowded{.at = {10}, .blameless = true};
  const auto proof = [&](int32_t process, const Death& second) {
    const Death own{.at = {10}, .process = process};
    return Coroner::deaths_after(5, {3, {{0, own}, {1, second}, {2, crowded}}}).size();
  };
  EXPECT_EQ(proof(runtime::kWholeServer, crowded), 0);
  EXPECT_EQ(proof(7, crowded), 1);
  EXPECT_EQ(proof(runtime::kWholeServer, {.at = {4}}), 1);
}

TEST(NextKillForCheckpoints, IsOfTheLargestProcessWhateverElseWasKilled) {
  const runtime::ServerUse use{.entry = 10, .largest_process = 7};
  std::vector<Kill> tried{{.process = 5}, {.process = kWholeServer}};
  for (const int32_t victim : {7, kWholeServer}) {
    tried.push_back(next_kill_for_checkpoints(use, 10, tried).value());
    EXPECT_EQ(tried.back().process, victim);
    tried.push_back({.process = 6});
  }
  EXPECT_FALSE(next_kill_for_checkpoints(use, 10, tried));
}

TEST(NextKillForCheckpoints, WaitsUntilTheReplayHasBeenMeasured) {
  EXPECT_FALSE(next_kill_for_checkpoints({.entry = 9, .largest_process = 7}, 10, {}));
  EXPECT_FALSE(next_kill_for_checkpoints({.entry = 10}, 10, {}));
}

TEST(BothPeersAwaitACut, OnlyIfNeitherHasAnotherWay) {
  Trio trio;
  auto& own = trio.leader();
  const auto with_second = [&](std::optional<CheckpointWish> wish) {
    own.peers.heard(trio.backup(1).slot(),
                    {.health = {.checkpoints = {.wish = {{own.slot(), 11}}}}}, trio.now);
    own.peers.heard(trio.backup(2).slot(), {.health = {.checkpoints = {.wish = wish}}}, trio.now);
    return both_peers_await_a_cut(own.view(), 10, trio.now);
  };
  EXPECT_TRUE(with_second({{own.slot(), 11}}));
  EXPECT_FALSE(with_second(std::nullopt));
  EXPECT_FALSE(with_second({{own.slot(), 10}}));
  EXPECT_FALSE(with_second({{trio.backup(1).slot(), 11}}));
  EXPECT_FALSE(with_second({{.from = own.slot(), .at_least = 11, .is_shortcut = true}}));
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

TEST(LogSurvey, TellsTheRuntimeBeforehandOfAKillThatCouldGoNoFurtherBack) {
  const auto passed_before = [](Kill kill, uint32_t version = runtime::kRuntimeVersion) {
    CheckpointNote note = founding_note(kGroup);
    note.base.position.index = 9;
    kill.until = 10;
    note.program.version = version;
    LogSurvey survey(note);
    survey.read({{1, 10}}, {.controls = {kill}});
    EXPECT_TRUE(survey.kills_in(7).empty());
    EXPECT_EQ(survey.kills_to_pass(10).size(), 1);
    return survey.kills_to_pass(7).size();
  };
  const Kill first = next_kill(death_of(5, 10), 7, {}).value();
  const Kill second = next_kill(death_of(5, 10), 7, {first}).value();
  EXPECT_EQ(passed_before(first), 0);
  EXPECT_EQ(passed_before(second), 1);
  EXPECT_EQ(passed_before(second, 7), 0);
  EXPECT_EQ(passed_before({.from = {10}, .process = 5, .is_largest = true}), 0);
}

TEST(NextKill, SparesEachObjectWhoseDestructorKeepsDying) {
  Deaths deaths;
  std::vector<Kill> tried;
  for (uint64_t object = 100; object < 120; ++object) {
    Death death = death_of(5, 10);
    death.object.value = object;
    deaths.died(death, true);
    EXPECT_EQ(deaths.stuck().value_or(Death()).object.value, 0);
    deaths.died(death, true);
    tried.push_back(next_kill(deaths.stuck().value(), 7, tried).value());
    EXPECT_EQ(tried.back().spared.value, object);
  }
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
