#include <gtest/gtest.h>

#include "replica/group/takeovers.h"
#include "replica/policy/role_review.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

using enum Cause;

Condition healthy(uint64_t machine) {
  Condition condition{
      .health = {.sound = true}, .load = {.executed = 10}, .host = {.machine = machine}};
  condition.fitness.lately[kPlacement] = condition.fitness.waits[kPlacement] = kPenalty;
  return condition;
}

void set(Condition& condition, Cause cause, Duration wait) {
  condition.fitness.waits[cause] = condition.fitness.lately[cause] = wait;
  if (cause == kServer) condition.load.lag = wait;
}

class VerdictTest : public testing::Test, public Trio, public IdleHost {
 protected:
  uint64_t random() override { return 128; }
  void report(Severity, const std::string& message) override { said = message; }

  // What the leader decides within that long, if anything. A hand-over is then left to time out.
  std::string within(Duration span) {
    said.clear();
    of_own.epoch = own.node.epoch();
    for (const Instant end = now + span; now < end && said.empty();) {
      run_for(25ms);
      own.peers.heard(b, of_b, now);
      own.peers.heard(c, of_c, now);
      for (const auto& [route, carries] : of_own.gateways.reached) {
        own.gateways.find(route)->data_link = true;
        own.gateways.find(route)->note_report(route == leased ? 100ms : 0ms, now);
      }
      review.saw_traffic(now);
      run_for(late);
      const Duration awake = std::min<Duration>(25ms + late, 150ms);
      review.review({of_own.fitness.waits, awake, is_busy ? awake : 0ns}, {of_own, tenure}, now);
    }
    while (own.node.handing_over()) {
      own.node.tick(now, {});
      own.node.take_messages();
      run_for(600ms);
    }
    return said;
  }

  std::string leaves_for(Slot slot, Cause cause) const {
    return fmt::format("handing over to {}: {}", own.settings.names.at(slot),
                       rule_for(cause).words);
  }

  Member& own = leader();
  const Slot b = backup(1).slot();
  const Slot c = backup(2).slot();
  Condition of_own = {.health = {.sound = true}, .load = {.executed = 5}};
  Condition of_b = healthy(b);
  Condition of_c = healthy(c);
  std::optional<Route> leased;
  Duration late{};
  bool is_busy = false;
  RoleReview::Tenure tenure = RoleReview::Tenure::kSettled;
  std::string said;
  RoleReview review{own.view(), own.node, *this, now};
};

using TakeoversTest = VerdictTest;

TEST_F(VerdictTest, ALeaderThatReplaysHandsOverToNoBackupThatWouldForgetItsDoubt) {
  Doubts doubts;
  doubts.raise(only(own.slot()) | only(b), {own.node.epoch(), 2});
  own.peers.learn(doubts);
  of_own.health.sound = of_c.health.sound = false;
  EXPECT_EQ(within(2s), "");
  of_b.health.checkpoints.tell({doubts, {b}});
  EXPECT_NE(within(2s), "");
}

TEST_F(VerdictTest, ALeaderLeavesItsGatewayOnlyForOneThatStandsBy) {
  own.gateways.configure({{0, own.slot()}, {1, b}, {2, c}}, now);
  of_own.gateways.reached = {{0, false}, {1, false}, {2, false}};
  of_b.gateways = of_c.gateways = of_own.gateways;
  leased = 0;
  own.gateways.find(0)->carried_packets = now;
  EXPECT_EQ(within(500ms), "");
  leased.reset();
  EXPECT_EQ(within(20s), "") << "for one request";
  // Their packets went to an earlier leader.
  for (const Route route : {1, 2}) {
    leased = route;
    EXPECT_EQ(within(500ms), "");
  }
  leased = 0;
  EXPECT_EQ(within(50s), "");
  EXPECT_EQ(within(30s), leaves_for(b, kBesideGateway));
}

TEST_F(VerdictTest, ALeaderWhoseServerAloneIsThrottledLeavesAndStaysAway) {
  set(of_own, kServer, 40ms);
  of_b.fitness.server_was_late.value = 30;
  EXPECT_EQ(within(2s), "");
  of_own.fitness.server_was_late = review.meter().fitness({}, now).server_was_late;
  EXPECT_EQ(within(10s), "") << "one backup is often late too, and the other does not say";
  of_c.fitness.server_was_late.value = 0;
  EXPECT_EQ(within(4s), leaves_for(c, kSluggish));
  own.node.resign(now);
  set(of_own, kServer, 0ms);
  within(10s);
  EXPECT_EQ(review.meter().fitness({}, now).server_was_late.value, 100);
}

TEST_F(VerdictTest, AHealthyLeaderStays) {
  EXPECT_EQ(within(10s), "");
}

TEST_F(VerdictTest, ALeaderWithAStuckDiskLeavesForTheFitBackupThatLagsLeast) {
  set(of_own, kDisk, 1s);
  set(of_b, kServer, 20ms);
  EXPECT_EQ(within(25ms), leaves_for(c, kDisk));
  of_c.health.draining = true;
  EXPECT_EQ(within(25ms), leaves_for(b, kDisk));
  set(of_b, kDisk, 1s);
  EXPECT_EQ(within(1s), "");
}

TEST_F(VerdictTest, ADiskThatIsAsSlowIsNoBetterForHavingJustFinishedAWrite) {
  set(of_own, kDisk, 400ms);
  of_b.fitness.lately[kDisk] = of_c.fitness.lately[kDisk] = 350ms;
  EXPECT_EQ(within(1s), "");
  set(of_own, kDisk, 0ms);
  within(500ms);
  EXPECT_EQ(review.meter().fitness({}, now).lately[kDisk], 400ms);
  within(500ms);
  EXPECT_EQ(review.meter().fitness({}, now).lately[kDisk], 0ms);
}

TEST_F(VerdictTest, AStallIsBorneLongerAgainstABackupOnTheSameDisk) {
  of_b.host = of_c.host = of_own.host;
  set(of_own, kDisk, 900ms);
  EXPECT_EQ(within(1s), "");
  ++of_c.host.disk;
  EXPECT_EQ(within(25ms), leaves_for(c, kDisk));
  set(of_own, kDisk, 1s);
  EXPECT_EQ(within(25ms), leaves_for(b, kDisk));
}

TEST_F(VerdictTest, StallsCountForLongOnlyIfTheyKeepComing) {
  const auto stall_thrice = [&] {
    for (int left = 3; left > 0; --left) {
      set(of_own, kDisk, late = 100ms);
      within(25ms);
      set(of_own, kDisk, late = 0ms);
      within(2s);
    }
    return review.meter().fitness({}, now).lately;
  };
  EXPECT_EQ(stall_thrice()[kDisk], 0ms);
  EXPECT_LT(review.hints().crowding, 10ms);
  const Waits lately = stall_thrice();
  EXPECT_EQ(lately[kDisk], 300ms);
  EXPECT_GT(lately[kStarved], 10ms);
  EXPECT_GE(review.hints().crowding, 400ms);
  within(30s);
  EXPECT_LT(review.hints().crowding, 10ms);
}

TEST_F(VerdictTest, LagIsAReasonOnlyIfABackupHasNone) {
  set(of_own, kServer, 1s);
  set(of_b, kServer, 300ms);
  set(of_c, kServer, 300ms);
  EXPECT_EQ(within(700ms), "");
  set(of_c, kServer, 0ms);
  EXPECT_EQ(within(25ms), leaves_for(c, kServer));
}

TEST_F(VerdictTest, ABackupThatFinishesABurstALittleSoonerIsNoBetter) {
  of_own.load.executed = 9;
  set(of_own, kServer, 800ms);
  EXPECT_EQ(within(400ms), "");
  EXPECT_EQ(within(300ms), leaves_for(b, kServer));
}

TEST_F(VerdictTest, ALeaderThatWasJustElectedLeavesForLessLag) {
  set(of_own, kServer, 100ms);
  EXPECT_EQ(within(25ms), "");
  tenure = RoleReview::Tenure::kElected;
  EXPECT_EQ(within(25ms), leaves_for(b, kServer));
}

TEST_F(VerdictTest, ButNotIfTheMoveWouldTakeLonger) {
  set(of_own, kServer, 200ms);
  const auto leaves = [&](Duration round_trip) {
    const std::array fit{Candidate{.slot = b, .condition = of_b, .round_trip = round_trip}};
    return judge(of_own, fit, true, kInStep).has_value();
  };
  EXPECT_TRUE(leaves(10ms));
  EXPECT_FALSE(leaves(100ms));
}

TEST_F(VerdictTest, ButNotForItsDeadPredecessor) {
  own.is_cut_off = true;
  run_for(80ms);
  Member& elected = leader();
  elected.peers.heard(own.slot(), healthy(own.slot()), now - 80ms);
  set(of_own, kServer, 100ms);
  RoleReview(elected.view(), elected.node, *this, now)
      .review({of_own.fitness.waits}, {of_own, RoleReview::Tenure::kElected}, now);
  EXPECT_EQ(said, "");
}

TEST_F(VerdictTest, OfTwoBackupsThatAreAlikeTheOneWithTheBetterPathIsFitter) {
  EXPECT_TRUE(is_fitter({.slot = c, .condition = of_c, .round_trip = 1ms},
                        {.slot = b, .condition = of_b, .round_trip = 20ms}));
}

// Only a leader with state can log the Kill that ends a spin.
TEST_F(VerdictTest, ALeaderWithoutStateDoesNotWaitForEverOnServersThatAreStuck) {
  own.node.forget_checkpoint();
  of_own.health.sound = false;
  for (Condition* each : {&of_b, &of_c}) set(*each, kServer, 2s);
  EXPECT_EQ(within(1s), "");
  for (Condition* each : {&of_b, &of_c}) set(*each, kServer, 1min);
  EXPECT_EQ(within(25ms), "handing over to c: it has no copy of the server");
}

TEST_F(VerdictTest, AFaultThatAllShareHidesNoOther) {
  for (Condition* each : {&of_own, &of_b, &of_c}) set(*each, kHost, 1min);
  EXPECT_EQ(within(1s), "");
  set(of_own, kDrained, kPenalty);
  EXPECT_EQ(within(25ms), leaves_for(b, kDrained));
}

TEST_F(VerdictTest, NobodyLeavesForAGraverFault) {
  set(of_own, kDrained, kPenalty);
  set(of_b, kHost, 1s);
  set(of_c, kGateway, 1s);
  EXPECT_EQ(within(1s), "");
  set(of_own, kDisk, 1s);
  EXPECT_EQ(within(25ms), leaves_for(b, kDisk));
}

TEST_F(VerdictTest, AGatewayCountsIfItHasClientsAndBothBackupsReachIt) {
  own.gateways.configure({{1}, {2}}, now);
  of_own.gateways.reached = {{1, true}};
  of_b.gateways.reached = of_c.gateways.reached = {{1, true}, {2, false}};
  EXPECT_EQ(within(2s), "");
  of_b.gateways.reached[2] = true;
  of_c.gateways.reached.erase(2);
  EXPECT_EQ(within(2s), "");
  of_c.gateways.reached[2] = true;
  EXPECT_EQ(within(250ms), "");
  EXPECT_EQ(within(100ms), leaves_for(b, kGateway));
}

TEST_F(VerdictTest, AGatewayThatEachReplicaKeepsLosingIsBorneForLonger) {
  own.gateways.configure({{1}}, now);
  of_b.gateways.reached = of_c.gateways.reached = {{1, true}};
  const auto lose_it_for = [&](Duration span) {
    of_own.gateways.reached = {{1, true}};
    within(1s);
    of_own.gateways.reached.clear();
    return within(span);
  };
  const auto lately = [&] { return review.meter().fitness({}, now).lately[kGateway]; };
  lose_it_for(300ms);
  lose_it_for(300ms);
  EXPECT_EQ(lately(), 0ms) << "only one lapse has ended";
  lose_it_for(0ms);
  of_b.fitness.lately[kGateway] = of_c.fitness.lately[kGateway] = lately();
  EXPECT_EQ(lose_it_for(1100ms), "");
  EXPECT_EQ(within(100ms), leaves_for(b, kGateway));
}

TEST_F(VerdictTest, TheOperatorsChoiceIsWaitedForButNotForEver) {
  set(of_c, kServer, 100ms);
  within(25ms);
  review.switch_over(c, now);
  EXPECT_EQ(within(1s), "");
  set(of_c, kServer, 0ms);
  EXPECT_EQ(within(25ms), "handing over to c: the operator asked");
  run_for(RoleReview::kRequestLife);
  EXPECT_EQ(within(25ms), "");
}

TEST_F(VerdictTest, OfTwoBackupsThatLagTheMuchCloserOneStandsFirst) {
  of_b.gateways.reached = of_c.gateways.reached = {{1, true}};
  const auto reluctance = [&](Member& member, Condition& condition, Slot rival,
                              Condition& of_rival) {
    RoleReview its_review{member.view(), member.node, *this, now};
    member.peers.heard(rival, of_rival, now);
    its_review.review({condition.fitness.waits}, {condition, tenure}, now);
    return its_review.hints().reluctance;
  };
  set(of_b, kServer, 400ms);
  set(of_c, kServer, 40ms);
  EXPECT_GT(reluctance(backup(1), of_b, c, of_c), reluctance(backup(2), of_c, b, of_b));
  set(of_b, kServer, 0ms);
  EXPECT_LT(reluctance(backup(1), of_b, c, of_c), reluctance(backup(2), of_c, b, of_b));
}

TEST_F(VerdictTest, ADrainedReplicaStandsAfterOneThatLagsALittleAndSoonLeavesForIt) {
  of_b.gateways.reached = of_c.gateways.reached = {{1, true}};
  of_b.health.draining = true;
  set(of_c, kServer, 150ms);
  EXPECT_GT(reluctance_of(of_b), reluctance_of(of_c));
  review.drain(true);
  set(of_own, kDrained, kPenalty);
  EXPECT_EQ(within(1s), "");
  EXPECT_EQ(within(2s), leaves_for(c, kDrained));
}

TEST_F(VerdictTest, DoesNotGoByTheLastWordsOfASilentBackup) {
  within(25ms);
  EXPECT_EQ(review.switch_over(b, now), b);
  run_for(300ms);
  EXPECT_THROW(review.switch_over(b, now), Error);
}

TEST_F(VerdictTest, AStarvedLeaderLeavesWithinASecondUnlessItsPeerIsAsSlow) {
  late = 40ms;
  EXPECT_EQ(within(200ms), "");
  EXPECT_EQ(within(700ms), leaves_for(b, kStarved));
  for (const Cause cause : {kStarved, kSluggish}) {
    set(of_b, cause, 30ms);
    set(of_c, cause, 30ms);
  }
  EXPECT_EQ(within(10s), "");
}

TEST_F(VerdictTest, AStarvedLeaderDoesNotResignForASuccessorThatHasJustDied) {
  late = 40ms;
  of_b.health.draining = of_c.health.draining = true;
  EXPECT_EQ(within(2s), "");
  members.at(b).is_cut_off = true;
  for (int left = 2; left > 0; --left) {
    run_for(65ms);
    for (const Slot slot : {b, c}) own.peers.heard(slot, healthy(slot), now - 65ms);
    review.review({{}, 65ms}, {of_own, tenure}, now);
    EXPECT_TRUE(own.node.handing_over());
  }
}

TEST_F(VerdictTest, ASluggishLeaderHesitatesAndLeavesOnlyForAnotherMachine) {
  late = 8ms;
  EXPECT_EQ(within(3s), "");
  EXPECT_EQ(within(3s), leaves_for(b, kSluggish));
  of_b.host.machine = of_c.host.machine = own.settings.machine;
  EXPECT_EQ(within(10s), "");
}

TEST_F(VerdictTest, ALeaderThatIsLateThroughItsOwnWorkStays) {
  late = 40ms;
  is_busy = true;
  EXPECT_EQ(within(10s), "");
}

TEST_F(VerdictTest, AFreezeSaysNothingOfTheMachine) {
  late = 2s;
  EXPECT_EQ(within(25ms), "");
  late = 40ms;
  EXPECT_EQ(within(900ms), "");
  EXPECT_EQ(review.meter().fitness({}, now).lately[kSluggish], 0ns);
  late = 0ms;
  EXPECT_EQ(within(10s), "");
}

TEST_F(VerdictTest, ALeaderThatIsDeposedInAStandstillIsNotReadyForAWhile) {
  set(of_own, kCommit, 600ms);
  EXPECT_EQ(within(25ms), "");
  own.is_cut_off = true;
  run_for(500ms);
  set(of_own, kCommit, 0ms);
  within(5s);
  EXPECT_EQ(hold_up(review.meter().fitness({}, now).waits), kCommit);
  within(6s);
  EXPECT_FALSE(hold_up(review.meter().fitness({}, now).waits));
}

TEST_F(VerdictTest, ANewGroupGoesHomeAtOnceEvenIfThatReplicaLags) {
  own.settings.first_primary = c;
  set(of_c, kServer, 100ms);
  tenure = RoleReview::Tenure::kFounder;
  EXPECT_EQ(within(25ms), "handing over to c: the group is new");
}

TEST_F(VerdictTest, AGroupGoesHomeAfterMinutesUnlessTheOperatorMovedIt) {
  own.settings.first_primary = c;
  set(of_c, kPlacement, 0ns);
  EXPECT_EQ(within(5min), "");
  EXPECT_EQ(within(5min), leaves_for(c, kPlacement));
  tenure = RoleReview::Tenure::kChosen;
  EXPECT_EQ(within(1s), "");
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
