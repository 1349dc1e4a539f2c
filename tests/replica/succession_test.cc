#include "replica/policy/succession.h"

#include <gtest/gtest.h>

#include "replica/group/takeovers.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

Condition healthy(uint64_t machine) {
  return {.health = {.sound = true}, .load = {.executed = 10}, .host = {.machine = machine}};
}

class SuccessionTest : public testing::Test, public Trio {
 protected:
  void hear_backups() {
    own.peers.heard(b, of_b, now);
    own.peers.heard(c, of_c, now);
  }

  std::optional<Slot> successor() {
    hear_backups();
    const std::optional<Succession::Choice> choice = succession.consider({of_own}, now);
    return choice ? std::optional(choice->successor) : std::nullopt;
  }

  // Its timers run that late for that long.
  Slowness::Verdict after_delays(Duration late, Duration span) {
    for (const Instant end = now + span; now < end; run_for(25ms)) {
      hear_backups();
      succession.slowness().measure(late, false, now);
    }
    return succession.slowness().compared_with(of_b, now);
  }

  Member& own = leader();
  const Slot b = backup(1).slot();
  const Slot c = backup(2).slot();
  Condition of_own = healthy(own.slot());
  Condition of_b = healthy(b);
  Condition of_c = healthy(c);
  LagMeter lag;
  Succession succession{own.view(), lag, 1};
};

using SlownessTest = SuccessionTest;
using TakeoversTest = SuccessionTest;

TEST_F(SuccessionTest, AHealthyLeaderStays) {
  EXPECT_FALSE(successor());
}

TEST_F(SuccessionTest, ALeaderWithAStuckDiskLeavesForTheFitBackupThatLagsLeast) {
  of_own.load.disk_wait = 1s;
  of_b.load.lag = 20ms;
  EXPECT_EQ(successor(), c);
  of_c.health.draining = true;
  EXPECT_EQ(successor(), b);
  of_b.load.disk_wait = 1s;
  EXPECT_FALSE(successor());
}

TEST_F(SuccessionTest, LagIsAReasonOnlyIfABackupHasNone) {
  of_own.load.executed = 5;
  of_own.load.lag = 1s;
  of_b.load.lag = of_c.load.lag = 300ms;
  EXPECT_FALSE(successor());
  run_for(700ms);
  EXPECT_FALSE(successor());
  of_c.load.lag = 0ms;
  EXPECT_EQ(successor(), c);
}

TEST_F(SuccessionTest, ABackupThatFinishesABurstALittleSoonerIsNoBetter) {
  of_own.load.executed = 9;
  of_own.load.lag = 800ms;
  EXPECT_FALSE(successor());
  run_for(400ms);
  EXPECT_FALSE(successor());
  run_for(300ms);
  EXPECT_TRUE(successor());
}

TEST_F(SuccessionTest, TheOperatorsChoiceIsWaitedForButNotForEver) {
  succession.request(c, now);
  of_c.load.lag = 100ms;
  EXPECT_FALSE(successor());
  of_c.load.lag = 0ms;
  EXPECT_EQ(successor(), c);
  run_for(Succession::kRequestLife);
  EXPECT_FALSE(successor());
}

TEST_F(SuccessionTest, DoesNotGoByTheLastWordsOfASilentBackup) {
  hear_backups();
  EXPECT_EQ(succession.refusal(b, now), "");
  run_for(300ms);
  EXPECT_EQ(succession.refusal(b, now), "it is not reachable");
}

TEST_F(SlownessTest, AStarvedLeaderLeavesWithinASecondUnlessItsPeerIsAsSlow) {
  EXPECT_EQ(after_delays(40ms, 200ms), Slowness::Verdict::kStay);
  EXPECT_EQ(after_delays(40ms, 700ms), Slowness::Verdict::kStarved);
  of_b.fitness.slowness = 30ms;
  EXPECT_EQ(after_delays(40ms, 1s), Slowness::Verdict::kStay);
}

TEST_F(SlownessTest, ASluggishLeaderHesitatesAndLeavesOnlyForAnotherMachine) {
  EXPECT_EQ(after_delays(8ms, 3s), Slowness::Verdict::kStay);
  EXPECT_EQ(after_delays(8ms, 3s), Slowness::Verdict::kSluggish);
  of_b.host.machine = own.settings.machine;
  EXPECT_EQ(after_delays(8ms, 1s), Slowness::Verdict::kStay);
}

TEST_F(SlownessTest, AFreezeSaysNothingOfTheMachine) {
  after_delays(2s, 25ms);
  after_delays(40ms, 900ms);
  EXPECT_EQ(succession.slowness().reported(), 0ns);
}

TEST_F(TakeoversTest, NameThePredecessorAndWhyItWent) {
  Takeovers takeovers(members.at(b).view());
  const std::string& name = own.settings.names.at(own.slot());
  EXPECT_EQ(takeovers.add(0s, now).cause, "the group had no primary");
  takeovers.watch_leader(now);
  EXPECT_EQ(takeovers.add(0s, now).cause, name + " fell silent");
  takeovers.watch_leader(now);
  takeovers.leader_said({.handing_over = "the operator asked"});
  EXPECT_TRUE(takeovers.was_handed_over());
  EXPECT_EQ(takeovers.add(0s, now).cause, name + " handed over: the operator asked");
  EXPECT_EQ(takeovers.count(), 3U);
}

}  // namespace
}  // namespace understudy::replica
