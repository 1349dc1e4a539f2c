// Stories, each about one thing that the log must do. Set LOG_TRACE to see one unfold.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "log/protocol/standing.h"
#include "tests/log/cluster.h"

namespace understudy::log::testing {
namespace {

using ::testing::HasSubstr;

constexpr Duration kForEver = 1h;

class NodeStory : public ::testing::TestWithParam<uint64_t> {
 protected:
  explicit NodeStory(size_t gateways = 1)
      : cluster(GetParam(), gateways, std::getenv("LOG_TRACE") != nullptr) {}

  // Afterwards `a` leads.
  void start() {
    cluster.start();
    world.run_for(500ms);
    ASSERT_TRUE(a.leads());
  }

  // With enough entries to show that the paths are wide.
  void start_busy() {
    cluster.options.burst_bytes = 1 * kKiB;
    cluster.workload = {.interval = 1ms, .least_payload = 200};
    start();
    world.run_for(500ms);
  }

  void set_delay(const Machine& from, const Machine& to, Duration delay) {
    cluster.network.between(from, to).delay = cluster.network.between(to, from).delay = delay;
  }

  void isolate(const Machine& machine, Duration span) {
    for (Machine* other : cluster.machines()) cluster.cut_both_ways(machine, *other, span);
  }

  Duration time_until(const std::function<bool()>& done) {
    const Duration start = world.now();
    world.run_until(done, 10s);
    return world.now() - start;
  }

  Duration time_to_new_epoch() {
    const Epoch old = cluster.seen().position.epoch;
    return time_until([&] { return cluster.seen().position.epoch > old; });
  }

  static void restart(Machine& machine) {
    machine.crash();
    machine.start();
  }

  void stop(Replica& replica) {
    replica.stop();
    world.run_for(100ms);
    replica.crash();
  }

  Cluster cluster;
  World& world = cluster.world;
  Replica& a = cluster.replicas[0];
  Replica& b = cluster.replicas[1];
  Replica& c = cluster.replicas[2];
  Gateway& gateway = cluster.gateways[0];
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeStory, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeStory, EmptyReplicasFormNoGroup) {
  for (Machine* machine : cluster.machines()) machine->start();
  world.run_for(5s);
  EXPECT_EQ(cluster.leader(), nullptr);
  EXPECT_THAT(a.node().obstacle(), HasSubstr("understudy init"));
}

TEST_P(NodeStory, AGroupOutlivesItsFoundersCrashBeforeTheFirstElection) {
  for (Machine* machine : cluster.machines()) machine->start();
  world.run_for(100ms);
  for (Replica* backup : {&b, &c}) backup->crash();
  a.form();
  world.run_for(100ms);
  restart(a);
  for (Replica* backup : {&b, &c}) backup->start();
  EXPECT_TRUE(cluster.settles(20s));
}

TEST_P(NodeStory, AGroupOutlivesItsFoundersCrashAtAnyMoment) {
  for (Duration delay = 0ms; delay < 150ms; delay += 1ms + delay / 8) {
    Cluster young(GetParam());
    for (Machine* machine : young.machines()) machine->start();
    young.world.run_for(100ms);
    Replica& founder = young.replicas[0];
    founder.form();
    ASSERT_TRUE(young.world.run_until([&] { return founder.node().durable() > 0; }, 1s));
    young.world.run_for(delay);
    restart(founder);
    EXPECT_TRUE(young.settles(20s)) << delay / 1us;
  }
}

TEST_P(NodeStory, AFoundersFirstDiskBesideTwoEmptyOnesBeginsNothingThatAGatewayKnowsOf) {
  for (Machine* machine : std::array<Machine*, 2>{&a, &gateway}) machine->start();
  a.form();
  world.run_for(100ms);
  const simulation::DiskImage first = a.disk.image;
  const std::optional<Base> first_checkpoint = a.checkpoint;
  for (Replica* backup : {&b, &c}) backup->start();
  ASSERT_TRUE(cluster.settles(10s));
  for (Replica& replica : cluster.replicas) {
    replica.crash();
    replica.wipe();
  }
  world.run_for(100ms);
  a.disk.image = first;
  a.checkpoint = first_checkpoint;
  for (Replica& replica : cluster.replicas) replica.start();
  world.run_for(20s);
  EXPECT_EQ(cluster.leader(), nullptr);
}

TEST_P(NodeStory, ReplicasSayWhenNoGatewayVouchedForTheirDisks) {
  const auto one_says_so = [&] {
    return a.node().took_the_disks_word() || b.node().took_the_disks_word() ||
           c.node().took_the_disks_word();
  };
  start();
  EXPECT_FALSE(one_says_so());
  for (Replica& replica : cluster.replicas) restart(replica);
  ASSERT_TRUE(cluster.settles(10s));
  EXPECT_FALSE(one_says_so());
  for (Machine* machine : cluster.machines()) restart(*machine);
  ASSERT_TRUE(cluster.settles(10s));
  EXPECT_TRUE(one_says_so());
}

TEST_P(NodeStory, FailoverTakesDetectionAndOneElection) {
  start();
  const Epoch before = a.node().epoch();
  a.crash();
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 3ms);
  world.run_for(1s);
  EXPECT_LE(b.node().epoch(), before + 2);
}

TEST_P(NodeStory, AMachineThatHasGoneIsMissedInTwoBeats) {
  start_busy();
  a.crash();
  EXPECT_LT(time_to_new_epoch(), 2 * cluster.options.beat);
}

TEST_P(NodeStory, ABackupThatGetsItsEntriesInBatchesMissesItAsSoon) {
  start_busy();
  cluster.workload.interval = 300us;
  for (int left = 200; left > 0; --left) {
    a.order([](Node& node, Instant) { node.hold_third_copy(true); });
    world.run_for(2900us);
    a.order([](Node& node, Instant) { node.hold_third_copy(false); });
    world.run_for(100us);
  }
  a.crash();
  EXPECT_LT(time_to_new_epoch(), 2 * cluster.options.beat);
}

TEST_P(NodeStory, ALateLeaderWhoseKernelAnswersGetsTheWholePatience) {
  start_busy();
  const Epoch before = a.node().epoch();
  for (int left = 3; left > 0; --left) {
    a.starve(cluster.options.suspicion - cluster.options.beat);
    world.run_for(3s);
  }
  EXPECT_EQ(b.node().epoch(), before);
  a.starve(1s);
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 5ms);
}

TEST_P(NodeStory, ALightlyLoadedLeaderWhoseKernelAnswersGetsMoreTime) {
  start();
  const Epoch before = a.node().epoch();
  a.starve(300ms);
  world.run_for(3s);
  EXPECT_EQ(b.node().epoch(), before);
  a.starve(1s);
  EXPECT_LT(time_to_new_epoch(), 400ms);
}

TEST_P(NodeStory, ReplicasOnCrowdedMachinesWaitForEachOtherButNotForOneThatCrashed) {
  start_busy();
  const Epoch before = a.node().epoch();
  for (Replica* each : {&a, &b, &c}) each->hint({.crowding = 800ms});
  world.run_for(100ms);
  a.starve(700ms);
  world.run_for(3s);
  for (Replica* each : {&b, &c}) each->starve(700ms);
  world.run_for(3s);
  EXPECT_EQ(b.node().epoch(), before);
  a.crash();
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 5ms);
}

TEST_P(NodeStory, AMachineThatStallsAsAWholeLosesItsPlaceForThatOnlyOnce) {
  start_busy();
  int changes = 0;
  for (int left = 6; left > 0; --left) {
    Replica& leader = *cluster.leader();
    leader.pause(40ms);
    world.run_for(3s);
    changes += leader.leads() ? 0 : 1;
  }
  EXPECT_GE(changes, 1);
  EXPECT_LE(changes, kReplicas);
}

TEST_P(NodeStory, AShortStallOfAMachineCostsItsLaterCrashOnlyAsMuchAgain) {
  start_busy();
  const Duration stall = 18ms;
  for (int left = 6; left > 0; --left) {
    cluster.leader()->pause(stall);
    world.run_for(3s);
  }
  cluster.leader()->crash();
  const Duration crashed = world.now();
  ASSERT_TRUE(world.run_until([&] { return cluster.leader() != nullptr; }, 1s));
  EXPECT_LT(world.now() - crashed, cluster.options.suspicion - 5ms);
}

TEST_P(NodeStory, ABackupDoesNotWaitForOneThatIsKnownToBeMoreReluctant) {
  start_busy();
  b.hint({.reluctance = 2, .rivals_reluctance = 1});
  c.hint({.reluctance = 1, .rivals_reluctance = 2});
  world.run_for(100ms);
  a.crash();
  EXPECT_TRUE(world.run_until([&] { return c.leads(); }, 2 * cluster.options.beat));
}

TEST_P(NodeStory, ASuddenQueueOnAPathThatMayBeNarrowDeposesNobody) {
  start();
  const Epoch before = a.node().epoch();
  for (const Replica* to : {&b, &c}) cluster.network.between(a, *to).delay = 45ms;
  world.run_for(1s);
  EXPECT_EQ(b.node().epoch(), before);
}

// The voter learns of the epoch from the gateway, tires of waiting, and asks for votes itself.
TEST_P(NodeStory, ARequestForVotesThatIsHeldUpCostsNoSecondElection) {
  start();
  a.crash();
  cluster.network.between(c, b).delay = 5ms;
  ASSERT_TRUE(world.run_until([&] { return !b.node().leader() && !c.node().leader(); }, 1s));
  world.run_for(1ms);
  const Epoch before = b.node().epoch();
  cluster.network.between(b, c).delay = 150ms;
  world.run_for(20ms);
  cluster.network.between(b, c).delay = 100us;
  ASSERT_EQ(b.node().role(), Role::kCandidate);
  world.run_for(1s);
  EXPECT_EQ(c.node().epoch(), before + 1);
}

// Its rival may win with the third's vote, and would be deposed before its first entry arrived.
TEST_P(NodeStory, AWinnerThatIsDeposedAtOnceDoesNotStandAtOnce) {
  start();
  a.order([&](Node& node, Instant now) { node.hand_over(b.slot(), now); });
  ASSERT_TRUE(world.run_until([&] { return b.leads(); }, 1s));
  world.run_for(5ms);
  const Epoch rivals = b.node().epoch() + 1;
  const Message request{b.node().group(), rivals, c.node().incarnation(), b.node().incarnation(),
                        VoteRequest{}};
  b.order([&](Node& node, Instant now) { node.receive(c.slot(), request, now); });
  world.run_for(cluster.options.suspicion / 2);
  EXPECT_EQ(b.node().epoch(), rivals);
  EXPECT_TRUE(cluster.settles(1s));
}

// As when each one's first burst holds up its beats.
TEST_P(NodeStory, LeadersThatAllFallSilentForAMomentDoNotTakeTurnsForEver) {
  start();
  const auto loses_its_place = [&] {
    const Epoch before = cluster.leader()->node().epoch();
    cluster.leader()->pause(100ms);
    world.run_for(750ms);
    return cluster.leader()->node().epoch() != before;
  };
  int changes = 0;
  while (changes < 20 && loses_its_place()) ++changes;
  EXPECT_GE(changes, 4);
  EXPECT_LT(changes, 20);
  world.run_for(3s);
  EXPECT_TRUE(loses_its_place());
}

TEST_P(NodeStory, ALeaderThatHangsUpIsReplacedAtOnce) {
  start();
  a.crash();
  cluster.network.sever_links_of(a);
  EXPECT_LT(time_to_new_epoch(), 3ms);
}

TEST_P(NodeStory, TheBetterLogWinsWithoutWaitingItsTurn) {
  start();
  cluster.network.cut(a, b, kForEver);
  world.run_for(200ms);
  a.crash();
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 5ms);
  EXPECT_TRUE(c.leads());
}

TEST_P(NodeStory, ADistantBackupSeesNoLossWhileItHasALeader) {
  start();
  set_delay(a, b, 100ms);
  EXPECT_FALSE(
      world.run_until([&] { return b.node().leader() && !b.node().obstacle().empty(); }, 5s));
}

TEST_P(NodeStory, ADistantLaggardDelaysAFailoverOnlyByItsRoundTrips) {
  start();
  for (Machine* from : cluster.machines()) cluster.network.between(*from, b).delay = 100ms;
  for (Replica* backup : {&b, &c}) {
    backup->hint({.reluctance = 1});
  }
  world.run_for(2s);
  a.crash();
  EXPECT_LT(time_to_new_epoch(), 500ms);
}

TEST_P(NodeStory, TheNearerBackupWinsInThreeRoundTrips) {
  start();
  for (Machine* from : cluster.machines()) cluster.network.between(*from, b).delay = 100ms;
  world.run_for(2s);
  a.crash();
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 3 * 100ms + 40ms);
  EXPECT_TRUE(c.leads());
}

TEST_P(NodeStory, ALaggardIsSentWhatItLacksWithoutBeingAsked) {
  cluster.workload = {.least_payload = 20'000, .most_payload = 20'000, .checkpoint_odds = 100'000};
  start();
  for (Machine* from : cluster.machines()) cluster.network.between(*from, b).delay = 100ms;
  world.run_for(1s);
  cluster.network.cut(a, b, kForEver);
  world.run_for(900ms);
  a.crash();
  EXPECT_LT(time_to_new_epoch(), cluster.options.suspicion + 3 * 100ms + 60ms);
}

TEST_P(NodeStory, RoundTripsOfSecondsCostOnlyTime) {
  start();
  for (Replica& replica : cluster.replicas) set_delay(replica, cluster.after(replica), 1500ms);
  world.run_for(30s);
  ASSERT_TRUE(cluster.progresses(5s));
  cluster.leader()->crash();
  world.run_for(15s);
  EXPECT_TRUE(cluster.progresses(5s));
}

TEST_P(NodeStory, AReluctantReplicaLetsTheOtherWin) {
  cluster.workload.interval = 300ms;
  start();
  b.hint({.reluctance = 1});
  ASSERT_TRUE(cluster.settles(1s));
  a.crash();
  time_to_new_epoch();
  EXPECT_TRUE(c.leads());
}

TEST_P(NodeStory, ReplicasThatWereFrozenSuspectNobody) {
  start();
  const Epoch before = a.node().epoch();
  for (const bool leader_too : {false, true}) {
    b.pause(200ms);
    c.pause(200ms);
    if (leader_too) a.pause(205ms);
    world.run_for(1s);
    EXPECT_EQ(b.node().epoch(), before);
  }
}

TEST_P(NodeStory, NoCutBetweenReplicasCausesEndlessElections) {
  start();
  cluster.network.link_timeout = kForEver;
  for (unsigned cuts = 1; cuts < 64; ++cuts) {
    bool a_pair_is_whole = false;
    for (Replica& from : cluster.replicas) {
      const unsigned bits = (cuts >> (2 * from.slot())) & 3;
      if ((bits & 1) != 0) cluster.network.cut(from, cluster.after(from), kForEver);
      if ((bits & 2) != 0) cluster.network.cut(cluster.after(from), from, kForEver);
      a_pair_is_whole |= bits == 0;
    }
    world.run_for(1500ms);
    const Epoch settled = std::max({a.node().epoch(), b.node().epoch(), c.node().epoch()});
    world.run_for(1s);
    EXPECT_EQ(std::max({a.node().epoch(), b.node().epoch(), c.node().epoch()}), settled) << cuts;
    EXPECT_EQ(cluster.progresses(200ms), a_pair_is_whole) << cuts;
    cluster.network.heal();
    ASSERT_TRUE(cluster.settles(5s)) << cuts;
  }
}

TEST_P(NodeStory, ALeaderWithoutAMajorityStepsDown) {
  start();
  b.crash();
  c.crash();
  EXPECT_LT(time_until([&] { return !a.leads(); }), 400ms);
}

TEST_P(NodeStory, AnIdleGroupSaysLittle) {
  cluster.workload.interval = 1s;
  start();
  a.hint({.idle = true});
  world.run_for(1s);
  const auto messages = [&] { return a.messages_sent + b.messages_sent + c.messages_sent; };
  const uint64_t before = messages();
  world.run_for(10s);
  EXPECT_LT(messages() - before, 10 * 40);
  EXPECT_TRUE(a.leads());
  a.crash();
  EXPECT_LT(time_to_new_epoch(), 300ms);
}

TEST_P(NodeStory, AStuckDiskDelaysNobody) {
  start();
  for (Replica* stuck : {&a, &b}) {
    stuck->disk.stick(1s);
    world.run_for(500ms);
    EXPECT_TRUE(cluster.progresses(10ms));
    EXPECT_LT(stuck->node().oldest_unfinished_write().value(), stuck->now() - 400ms);
    world.run_for(1s);
  }
}

TEST_P(NodeStory, ASlowDisksBacklogStaysWhereItCanBeSkipped) {
  cluster.options.batch_bytes = 4 * kKiB;
  cluster.workload = {.least_payload = 1000, .most_payload = 1000};
  start();
  b.disk.bytes_per_second = 40 * kKiB;
  world.run_for(10s);
  c.crash();
  a.hint({.skipping = b.slot()});
  cluster.workload.interval = 100ms;
  EXPECT_TRUE(cluster.progresses(1s));
}

TEST_P(NodeStory, AHandOverTakesMilliseconds) {
  start();
  a.order([](Node& node, Instant now) { EXPECT_TRUE(node.hand_over(2, now)); });
  EXPECT_LT(time_to_new_epoch(), 3ms);
  EXPECT_TRUE(c.leads());
}

TEST_P(NodeStory, ALeaderThatResignsIsReplacedBeforeItCouldBeSuspected) {
  start();
  a.order([](Node& node, Instant now) { node.resign(now); });
  EXPECT_LT(time_to_new_epoch(), 30ms);
  EXPECT_FALSE(a.leads());
}

TEST_P(NodeStory, ALeaderThatResignsStaysOutThoughItsLogIsTheLongest) {
  set_delay(b, c, 5ms);
  start();
  a.order([](Node& node, Instant now) {
    node.propose(SharedBytes());
    node.resign(now);
  });
  EXPECT_LT(time_to_new_epoch(), 100ms);
  world.run_for(1s);
  EXPECT_FALSE(a.leads());
}

TEST_P(NodeStory, ALeaderThatResignsComesBackIfItIsNeeded) {
  start();
  c.crash();
  a.order([](Node& node, Instant now) {
    node.propose(SharedBytes());
    node.resign(now);
  });
  EXPECT_LT(time_to_new_epoch(), 600ms);
  EXPECT_TRUE(a.leads());
}

TEST_P(NodeStory, AHandOverToADeadReplicaIsGivenUp) {
  start();
  c.crash();
  a.order([](Node& node, Instant now) { node.hand_over(2, now); });
  world.run_for(600ms);
  EXPECT_TRUE(a.leads() && cluster.progresses(20ms));
}

TEST_P(NodeStory, ARestartBesideAHealthyPairCausesNoElection) {
  start();
  const Epoch before = a.node().epoch();
  restart(b);
  ASSERT_TRUE(cluster.settles(1s));
  cluster.cut_both_ways(a, b, 2s);
  restart(b);
  world.run_for(3s);
  EXPECT_TRUE(b.node().counts());
  EXPECT_EQ(a.node().epoch(), before);
}

TEST_P(NodeStory, ARestartBesideADeadReplicaRecoversInANewEra) {
  start();
  c.crash();
  restart(b);
  EXPECT_LT(time_to_new_epoch(), 800ms);
  EXPECT_TRUE(cluster.has_changed_era());
  c.start();
  EXPECT_TRUE(cluster.settles(1s));
}

TEST_P(NodeStory, NoEraOpensBeforeWhatTheGatewaysSaidIsStored) {
  bool is_stored = false;
  cluster.options.vote_note_is_stored = [&] { return is_stored; };
  start();
  c.crash();
  restart(b);
  world.run_for(2s);
  EXPECT_FALSE(b.node().counts());
  is_stored = true;
  EXPECT_LT(time_to_new_epoch(), 800ms);
}

TEST_P(NodeStory, AllThreeRecoverFromAPowerLossWithoutAGateway) {
  start();
  for (Machine* machine : cluster.machines()) restart(*machine);
  EXPECT_TRUE(cluster.settles(1s));
  EXPECT_FALSE(cluster.has_changed_era());
}

TEST_P(NodeStory, ALostDiskHelpsElectNoLaggard) {
  for (const bool wiped : {true, false}) {
    if (wiped) start();
    Replica& leader = *cluster.leader();
    Replica& forgetful = cluster.after(leader, 1);
    const simulation::DiskImage old = forgetful.disk.image;
    const std::optional<Base> old_checkpoint = forgetful.checkpoint;
    isolate(cluster.after(leader, 2), 1s);
    world.run_for(500ms);
    leader.crash();
    cluster.network.sever_links_of(leader);
    forgetful.crash();
    forgetful.disk.image = old;
    forgetful.checkpoint = old_checkpoint;
    if (wiped) forgetful.wipe();
    forgetful.start();
    EXPECT_FALSE(cluster.progresses(5s));
    EXPECT_THAT(forgetful.node().obstacle(), HasSubstr("clients may have seen"));
    leader.start();
    EXPECT_TRUE(cluster.settles(5s));
  }
}

TEST_P(NodeStory, WithoutWitnessesTheGroupWaitsForTheOperator) {
  start();
  for (Machine* machine : cluster.machines()) restart(*machine);
  c.crash();
  EXPECT_FALSE(cluster.progresses(5s));
  EXPECT_THAT(a.node().obstacle(), HasSubstr("1 of 2 peers and 0 of 1 gateways"));
  for (const Trust trust = cluster.survey(); Replica * replica : {&a, &b}) replica->trust(trust);
  EXPECT_TRUE(cluster.settles(1s));
}

// `c` is elected with `b`'s vote and logs an entry that nobody hears of. `b` forgets all that, and
// elects `a`. Were `a`'s new epoch below `c`'s, `c` would later win with the worse log.
TEST_P(NodeStory, AnEpochWonWithAForgottenVoteOverwritesNothing) {
  cluster.workload.interval = 100ms;
  start();
  const simulation::DiskImage old = b.disk.image;
  const std::optional<Base> old_checkpoint = b.checkpoint;
  isolate(gateway, kForEver);
  isolate(a, kForEver);
  world.run_for(500ms);
  while (!c.leads() || c.node().epoch() < a.node().epoch() + 2 * kReplicas) {
    Replica& leader = *cluster.leader();
    leader.order([&](Node& node, Instant now) { node.hand_over(3 - leader.slot(), now); });
    world.run_for(50ms);
  }
  c.crash();
  b.crash();
  b.disk.image = old;
  b.checkpoint = old_checkpoint;
  for (Machine* machine : cluster.machines()) cluster.network.sever_links_of(*machine);
  cluster.network.heal();
  b.start();
  ASSERT_TRUE(cluster.progresses(2s));
  world.run_for(2s);
  c.start();
  EXPECT_TRUE(cluster.settles(5s));
  EXPECT_GT(c.node().last().epoch, kEpochsPerEra);
}

TEST_P(NodeStory, AWipedReplicaCountsBeforeItsCheckpointArrives) {
  start();
  b.crash();
  b.wipe();
  b.fetches_checkpoints = false;
  b.start();
  world.run_for(500ms);
  c.crash();
  EXPECT_TRUE(cluster.progresses(20ms));
  EXPECT_EQ(b.node().needs_checkpoint().value().from, a.slot());
  b.fetches_checkpoints = true;
  EXPECT_TRUE(cluster.settles(2s));
}

// `b` has the live log and no state, and `c` has state that is too old to join it. Were `b` to
// lead, it could replace entries that `a`'s checkpoint, the only useful one, is built on.
TEST_P(NodeStory, NobodyLeadsWithoutACheckpointWithinReach) {
  start();
  c.crash();
  cluster.workload.checkpoint_odds = 1;
  cluster.options.retain_bytes = 0;
  for (Replica* replica : {&a, &b}) restart(*replica);
  ASSERT_TRUE(cluster.settles(5s));
  world.run_for(500ms);
  b.fetches_checkpoints = c.fetches_checkpoints = false;
  b.order([](Node& node, Instant) { node.forget_checkpoint(); });
  world.run_for(100ms);
  a.crash();
  c.start();
  world.run_for(3s);
  EXPECT_EQ(cluster.leader(), nullptr);
  EXPECT_TRUE(c.node().has_state());
  b.fetches_checkpoints = c.fetches_checkpoints = true;
  a.start();
  EXPECT_TRUE(cluster.settles(5s));
}

TEST_P(NodeStory, ALaggardKeepsItsStateWhileTheOtherPeersIsUnknown) {
  cluster.options.retain_bytes = 0;
  start();
  b.fetches_checkpoints = c.fetches_checkpoints = false;
  c.crash();
  c.wipe();
  c.start();
  world.run_for(1s);
  isolate(b, kForEver);
  world.run_for(3s);
  ASSERT_TRUE(b.node().has_state() && !c.node().has_state());
  c.crash();
  restart(a);
  cluster.network.heal();
  world.run_for(3s);
  ASSERT_TRUE(a.leads() && b.node().needs_checkpoint());
  EXPECT_TRUE(b.node().has_state());
  b.fetches_checkpoints = true;
  EXPECT_TRUE(cluster.settles(2s));
}

TEST_P(NodeStory, WhatWasKeptForAPeerOutlastsItsRestart) {
  cluster.workload.checkpoint_odds = 1'000'000;
  start();
  stop(c);
  cluster.workload.checkpoint_odds = 1;
  world.run_for(1s);
  ASSERT_GT(a.node().first_index(), c.checkpoint->position.index);
  c.fetches_checkpoints = false;
  c.start();
  EXPECT_TRUE(cluster.settles(5s));
}

TEST_P(NodeStory, AReplicaOfAnotherGroupIsRefused) {
  start();
  c.crash();
  c.disk.image.promise = {.group = 5, .epoch = 500};
  c.start();
  world.run_for(1s);
  EXPECT_THAT(a.node().peer(c.slot()).refusal, HasSubstr("belongs to group 0000000000000005"));
  EXPECT_TRUE(a.leads() && a.node().epoch() < 500);
  EXPECT_FALSE(c.node().counts());
}

// A command may have been answered on the strength of all three disks, unknown to the gateway.
// Then all three lost power.
class NodeLostLogs : public NodeStory {
 protected:
  NodeLostLogs() {
    cluster.workload = {.least_payload = 4000, .most_payload = 4000, .checkpoint_odds = 100'000};
    start();
    isolate(gateway, kForEver);
    world.run_for(100ms);
    earlier = b.disk.image;
    world.run_for(500ms);
    answered = std::min({a.disk.image.last(), b.disk.image.last(), c.disk.image.last()});
    for (Replica& replica : cluster.replicas) cut_power(replica);
    cluster.network.heal();
  }

  void cut_power(Replica& replica) {
    replica.crash();
    cluster.network.sever_links_of(replica);
  }

  void damage(Replica& replica) {
    replica.disk.image = earlier;
    replica.disk.image.promise.incomplete = true;
  }

  void start_all() {
    for (Replica& replica : cluster.replicas) replica.start();
  }

  // The others learn where its log ends, and get none of it.
  void let_c_visit() {
    const Duration span = 3s;
    for (Replica* other : {&a, &b}) cluster.network.narrow(c, *other, span);
    start_all();
    world.run_for(span - 1ms);
    cut_power(c);
  }

  void expect_a_wait_for_c() {
    EXPECT_FALSE(cluster.progresses(5s));
    EXPECT_THAT(a.node().obstacle(), HasSubstr("understudy trust"));
    c.start();
    expect_nothing_lost();
  }

  void expect_nothing_lost() {
    ASSERT_TRUE(cluster.settles(10s));
    EXPECT_FALSE(b.node().has_gone_on_without(answered));
  }

  simulation::DiskImage earlier;
  Position answered;
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeLostLogs, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeLostLogs, TwoKeepWhatOnlyTheThirdKnows) {
  a.wipe();
  damage(b);
  start_all();
  c.hint({.reluctance = 1});
  c.disk.latency = 100ms;
  expect_nothing_lost();
}

TEST_P(NodeLostLogs, TwoStillWaitOnceTheyHaveSeenTheThird) {
  damage(a);
  damage(b);
  let_c_visit();
  expect_a_wait_for_c();
}

TEST_P(NodeLostLogs, TheyStillWaitAfterAPowerLoss) {
  damage(a);
  damage(b);
  let_c_visit();
  for (Replica* replica : {&a, &b}) restart(*replica);
  expect_a_wait_for_c();
}

TEST_P(NodeLostLogs, ABorrowedFloorMakesNoOtherLogWhole) {
  damage(a);
  damage(b);
  let_c_visit();
  cut_power(b);
  damage(b);
  b.start();
  expect_a_wait_for_c();
}

TEST_P(NodeLostLogs, ASealMakesNoneWhole) {
  damage(a);
  damage(b);
  let_c_visit();
  stop(b);
  b.start();
  expect_a_wait_for_c();
}

TEST_P(NodeLostLogs, ThreeWaitForTheOperator) {
  for (Replica& replica : cluster.replicas) damage(replica);
  start_all();
  EXPECT_FALSE(cluster.progresses(10s));
  EXPECT_THAT(a.node().obstacle(), HasSubstr("no peer within reach has a whole one"));
  for (const Trust trust = cluster.survey(); Replica * replica : {&a, &b}) replica->trust(trust);
  EXPECT_TRUE(cluster.settles(5s));
}

TEST_P(NodeLostLogs, TrustWaitsForTheLatestLogThatTheOperatorSaw) {
  damage(a);
  damage(b);
  isolate(c, kForEver);
  start_all();
  EXPECT_FALSE(cluster.progresses(1s));
  for (const Trust trust = cluster.survey(); Replica & replica : cluster.replicas)
    replica.trust(trust);
  EXPECT_FALSE(cluster.progresses(10s));
  for (Replica* replica : {&a, &b}) restart(*replica);
  EXPECT_FALSE(cluster.progresses(10s));
  cluster.network.heal();
  expect_nothing_lost();
}

TEST_P(NodeLostLogs, TheWaitForGatewaysBeginsOnceThereIsANetwork) {
  for (Replica& replica : cluster.replicas) isolate(replica, 20s);
  isolate(gateway, kForEver);
  start_all();
  const auto one_counts = [&] {
    return a.node().counts() || b.node().counts() || c.node().counts();
  };
  world.run_for(20s);
  EXPECT_GE(time_until(one_counts), cluster.options.gateway_patience - 100ms);
  EXPECT_TRUE(one_counts());
}

TEST_P(NodeLostLogs, APeerThatComesAndGoesDoesNotProlongTheWaitForGateways) {
  isolate(gateway, kForEver);
  start_all();
  for (int visits = 6; visits > 0; --visits) {
    world.run_for(cluster.options.gateway_patience * 3 / 5);
    c.crash();
    world.run_for(200ms);
    c.start();
  }
  EXPECT_TRUE(a.node().counts() && b.node().counts());
}

TEST_P(NodeLostLogs, AFlappingNetworkDoesNotUseUpTheWaitForGateways) {
  isolate(gateway, kForEver);
  start_all();
  for (int flap = 0; flap < 9; ++flap) {
    world.run_for(cluster.options.gateway_patience * 3 / 5);
    ASSERT_FALSE(a.node().counts() || b.node().counts() || c.node().counts()) << flap;
    for (Replica* replica : flap < 3 ? std::vector{&c} : std::vector{&a, &b, &c}) {
      isolate(*replica, 1s);
      cluster.network.sever_links_of(*replica);
    }
    world.run_for(1s);
    if (flap >= 6) restart(c);
  }
}

// An expected failure: journal/bugs/power-loss-and-a-wiped-disk-need-trust.md.
TEST_P(NodeLostLogs, TwoGoOnWithoutATailThatOnlyALostDiskHad) {
  c.disk.image.entries.emplace_back(Position{answered.epoch, c.disk.image.last().index + 1},
                                    SharedBytes(Bytes(4000)));
  restart(gateway);
  let_c_visit();
  c.wipe();
  c.start();
  const bool goes_on = cluster.progresses(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
  EXPECT_THAT(a.node().obstacle(), HasSubstr("understudy trust"));
}

// An expected failure: journal/bugs/empty-and-old-disk-lose-a-commands-write.md.
TEST_P(NodeLostLogs, AnEmptyAndAnOldOneKeepWhatOnlyTheThirdKnows) {
  a.wipe();
  b.disk.image = earlier;
  a.start();
  b.start();
  world.run_for(5s);
  const bool waits = !b.node().has_gone_on_without(answered);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(waits), "waits");
}

TEST_P(NodeLostLogs, ALogThatMissedATenureMakesNoOtherWhole) {
  a.wipe();
  b.disk.image = earlier;
  b.start();
  b.order([](Node& node, Instant) { node.doubt_log(); });
  a.start();
  expect_a_wait_for_c();
}

// Only `c` had the entry that `a` took for its floor.
TEST_P(NodeLostLogs, OneGoesOnWithAnyWholePeer) {
  damage(a);
  while (b.disk.image.last() > answered) b.disk.image.entries.pop_back();
  c.disk.image.entries.emplace_back(Position{answered.epoch, c.disk.image.last().index + 1},
                                    SharedBytes(Bytes(4000)));
  let_c_visit();
  ASSERT_GT(a.disk.image.promise.floor, b.disk.image.last());
  expect_nothing_lost();
}

// `c` has a checkpoint of entries that the other two went on without. It has had to start its log
// again at the leader's first entry, which is before the command's, and has got no further.
class NodeDroppedCheckpoint : public NodeLostLogs {
 protected:
  NodeDroppedCheckpoint() {
    for (int i = 0; i < 10; ++i) a.disk.image.entries.pop_back();
    answered = std::min(answered, a.disk.image.last());
    damage(b);
    for (Replica* replica : {&a, &b}) checkpoint_at(*replica, earlier.last().index);
    checkpoint_at(c, answered.index + 5);
    a.start();
    b.start();
    EXPECT_TRUE(world.run_until([&] { return a.node().counts() && b.node().counts(); }, 5s));
    cluster.network.cut(a, gateway, kForEver);
    world.run_for(1s);
    EXPECT_TRUE(a.leads() && cluster.seen().position < answered);
    cluster.network.narrow(a, c, 3s);
    c.start();
    EXPECT_TRUE(world.run_until([&] { return c.checkpoint == a.checkpoint; }, 2s));
    world.run_for(100ms);
    EXPECT_LT(c.disk.image.last(), answered);
    cut_power(a);
    cluster.network.heal();
  }

  static void checkpoint_at(Replica& replica, Index index) {
    simulation::DiskImage& image = replica.disk.image;
    replica.checkpoint = image.recover().entries.at(index - image.base.position.index - 1);
    image.apply(Trim{*replica.checkpoint});
  }

  void expect_a_wait_for_a() {
    cut_power(b);
    b.wipe();
    b.start();
    EXPECT_FALSE(cluster.progresses(5s));
    a.start();
    ASSERT_TRUE(cluster.settles(10s));
    EXPECT_FALSE(c.node().has_gone_on_without(answered));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeDroppedCheckpoint, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeDroppedCheckpoint, LeavesALogThatCannotVouchForAnEmptyOne) {
  expect_a_wait_for_a();
}

TEST_P(NodeDroppedCheckpoint, IsRememberedAfterAPowerLoss) {
  restart(c);
  expect_a_wait_for_a();
}

TEST_P(NodeDroppedCheckpoint, IsMadeUpForByAnyWholePeer) {
  ASSERT_TRUE(cluster.settles(5s));
  EXPECT_FALSE(c.node().has_gone_on_without(answered));
  cut_power(b);
  b.wipe();
  b.start();
  EXPECT_TRUE(cluster.settles(10s));
}

class NodeSeal : public NodeStory {
 protected:
  NodeSeal() : NodeStory(2) { start(); }

  // `b` counts once more, and `a` hears nothing of it. Then its disk goes back to the seal.
  void live_again_without_a(bool gateway_is_heard = true) {
    const simulation::DiskImage sealed = b.disk.image;
    const std::optional<Base> checkpoint = b.checkpoint;
    isolate(a, kForEver);
    b.start();
    cluster.progresses(3s);
    for (Machine* machine : std::initializer_list<Machine*>{&b, &c, &other}) machine->crash();
    b.disk.image = sealed;
    b.checkpoint = checkpoint;
    for (Machine* machine : cluster.machines()) cluster.network.sever_links_of(*machine);
    cluster.network.heal();
    if (!gateway_is_heard) isolate(gateway, kForEver);
    b.start();
    world.run_for(3s);
  }

  void stop_b_in_the_keeping_of_a() {
    cluster.network.cut(c, b, 200ms);
    world.run_for(50ms);
    stop(b);
  }

  Gateway& other = cluster.gateways[1];
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeSeal, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeSeal, OnePeerAndOneGatewayVouchForACleanStop) {
  c.crash();
  other.crash();
  for (Replica* replica : {&b, &a, &b}) {
    world.run_for(100ms);
    stop(*replica);
    replica->start();
    EXPECT_TRUE(cluster.progresses(2s));
  }
  restart(b);
  EXPECT_FALSE(cluster.progresses(3s));
}

TEST_P(NodeSeal, IsVoidOnceTheKeeperHasMetALaterLife) {
  stop_b_in_the_keeping_of_a();
  const simulation::DiskImage sealed = b.disk.image;
  b.start();
  ASSERT_TRUE(cluster.settles(2s));
  live_again_without_a();
  b.crash();
  b.disk.image = sealed;
  b.start();
  world.run_for(3s);
  EXPECT_FALSE(b.node().counts());
}

TEST_P(NodeSeal, IsVoidAfterANewEra) {
  stop_b_in_the_keeping_of_a();
  live_again_without_a();
  ASSERT_TRUE(cluster.has_changed_era());
  EXPECT_FALSE(b.node().counts());
}

TEST_P(NodeSeal, NeedsAGatewayThatWouldKnowOfANewEra) {
  stop_b_in_the_keeping_of_a();
  live_again_without_a(false);
  EXPECT_FALSE(b.node().counts());
}

TEST_P(NodeSeal, IsVouchedForByNoOtherPeer) {
  stop_b_in_the_keeping_of_a();
  a.crash();
  other.crash();
  b.start();
  world.run_for(3s);
  EXPECT_FALSE(b.node().counts());
}

// An expected failure: journal/bugs/restart-with-a-gateway-down-stalls.md.
TEST_P(NodeSeal, OutlastsItsKeeperAndAGateway) {
  stop_b_in_the_keeping_of_a();
  a.crash();
  other.crash();
  b.start();
  const bool goes_on = cluster.progresses(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
}

using NodeTwoGateways = NodeSeal;

INSTANTIATE_TEST_SUITE_P(Seeds, NodeTwoGateways, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeTwoGateways, AnEmptyDiskAfterAPowerLossNeedsOneThatKeptRunning) {
  other.crash();
  for (const bool kept_running : {true, false}) {
    for (Replica& replica : cluster.replicas) replica.crash();
    if (!kept_running) restart(gateway);
    b.wipe();
    for (Replica& replica : cluster.replicas) replica.start();
    EXPECT_EQ(cluster.progresses(15s), kept_running);
  }
}

// `c` has just returned, and lacks about 20 MB.
class NodeCatchUp : public NodeStory {
 protected:
  NodeCatchUp() {
    cluster.workload = {
        .least_payload = 20'000, .most_payload = 20'000, .checkpoint_odds = 100'000};
    start();
    c.crash();
    world.run_for(5s);
    c.start();
  }

  Duration time_to_catch_up() {
    return time_until([&] { return c.node().last().index + 10 > a.node().last().index; });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeCatchUp, ::testing::Values(1));

TEST_P(NodeCatchUp, IsQuickWhileCommitsAre) {
  EXPECT_LT(time_to_catch_up(), 700ms);
}

TEST_P(NodeCatchUp, EndsThoughCommitsAreLateAndMakesThemNoLater) {
  b.disk.latency = 50ms;
  Index committed = 0;
  Duration committed_at = world.now();
  const Duration took = time_until([&] {
    if (a.node().commit().index > committed) committed_at = world.now();
    committed = a.node().commit().index;
    EXPECT_LT(world.now() - committed_at, 2 * b.disk.latency + 10ms);
    return c.node().last().index + 10 > a.node().last().index;
  });
  EXPECT_LT(took, 8s);
}

TEST_P(NodeCatchUp, QueuesLittleOnANarrowPathAndStillEnds) {
  simulation::Conditions& path = cluster.network.between(a, c);
  path.bytes_per_second = 30 * kMiB;
  Duration longest_queue{};
  const Duration took = time_until([&] {
    longest_queue = std::max(longest_queue, path.busy_until - world.now());
    return c.node().last().index + 10 > a.node().last().index;
  });
  EXPECT_LT(took, 1s);
  EXPECT_LT(longest_queue, 100ms);
}

TEST_P(NodeCatchUp, YieldsWhileTheLeaderIsStrainedAndStillEnds) {
  a.hint({.strained = true});
  const Duration took = time_to_catch_up();
  EXPECT_GT(took, 2s);
  EXPECT_LT(took, 8s);
}

TEST_P(NodeCatchUp, StopsYieldingOnceCommitsNeedIt) {
  a.hint({.strained = true});
  world.run_for(500ms);
  b.crash();
  EXPECT_LT(time_to_catch_up(), 200ms);
}

class NodeSkip : public NodeStory {
 protected:
  NodeSkip() {
    cluster.workload = {
        .least_payload = 20'000, .most_payload = 20'000, .checkpoint_odds = 100'000};
    start();
    c.fetches_checkpoints = false;
  }

  void return_after(Duration absence, const Hints& hints) {
    a.hint(hints);
    c.crash();
    world.run_for(absence);
    c.entries_received = 0;
    c.start();
    world.run_for(1s);
    EXPECT_GT(c.node().last().index + 10, a.node().last().index);
  }

  const Hints with_a_source{.longest_backlog = 4 * kMiB, .sources = 0b111};
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeSkip, ::testing::Values(1));

TEST_P(NodeSkip, AFollowerThatIsFarBehindJoinsAtTheLiveLog) {
  const Index left_at = a.node().last().index;
  return_after(5s, with_a_source);
  EXPECT_FALSE(c.node().has_state());
  EXPECT_LT(c.entries_received, (a.node().last().index - left_at) / 4);
}

TEST_P(NodeSkip, AShortBacklogCostsNoState) {
  return_after(500ms, with_a_source);
  EXPECT_TRUE(c.node().has_state());
}

TEST_P(NodeSkip, NorDoesALongOneIfTheOtherBackupIsNoSource) {
  return_after(5s, {.longest_backlog = 4 * kMiB, .sources = static_cast<uint8_t>(1 << c.slot())});
  EXPECT_TRUE(c.node().has_state());
}

TEST_P(NodeSkip, NothingIsSentThatTheCheckpointItAskedForCovers) {
  c.crash();
  world.run_for(5s);
  Hints hints{.longest_backlog = kGiB, .sources = 0b111};
  hints.needless.at(c.slot()) = a.node().commit().index;
  return_after(100ms, hints);
  EXPECT_EQ(c.node().first_index(), hints.needless.at(c.slot()));
}

TEST_P(NodeSkip, NorIsAnythingSkippedThatThisCheckpointLacks) {
  c.crash();
  world.run_for(5s);
  Hints hints = with_a_source;
  hints.needless.at(c.slot()) = a.node().commit().index;
  return_after(100ms, hints);
  EXPECT_EQ(c.node().first_index(), hints.needless.at(c.slot()));
}

TEST_P(NodeSkip, ASlowDiskKeepsTheLogThatItsCopyNeeds) {
  return_after(5s, with_a_source);
  const Index joined_at = c.node().first_index();
  c.disk.bytes_per_second = 100 * kKiB;
  world.run_for(30s);
  ASSERT_GT(a.node().peer(c.slot()).skippable, 4 * with_a_source.longest_backlog);
  EXPECT_EQ(c.node().first_index(), joined_at);
}

class NodeThroughput : public NodeStory {};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeThroughput, ::testing::Values(1));

TEST_P(NodeThroughput, HoldsWithBothBackupsFarAway) {
  set_delay(a, b, 100ms);
  set_delay(a, c, 100ms);
  start();
  cluster.workload = {.interval = 2ms, .least_payload = 420'000, .most_payload = 420'000};
  world.run_for(400ms);
  const uint64_t before = cluster.seen().bytes;
  world.run_for(1s);
  EXPECT_GT(cluster.seen().bytes - before, 200'000'000);
}

// No large frame leaves `a`, and it has logged an entry that needs one.
class NodeUnsentEntry : public NodeStory {
 protected:
  NodeUnsentEntry() {
    start();
    for (const Replica* backup : {&b, &c}) cluster.network.narrow(a, *backup, 25s);
    a.order([](Node& node, Instant) { node.propose(SharedBytes(Bytes(8 * kKiB))); });
    world.run_for(20ms);
  }

  // As a replica does whose entries reach neither backup.
  bool goes_on_once_a_resigns() {
    world.run_for(500ms);
    for (int left = 10; left > 0; --left) {
      if (a.leads()) a.order(&Node::resign);
      if (cluster.progresses(2s)) return true;
    }
    return false;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeUnsentEntry, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeUnsentEntry, IsLeftBehind) {
  EXPECT_TRUE(goes_on_once_a_resigns());
}

TEST_P(NodeUnsentEntry, IsLeftBehindByABackupThatRestarts) {
  restart(b);
  EXPECT_TRUE(goes_on_once_a_resigns());
  EXPECT_TRUE(cluster.settles(90s)) << "once the paths are mended";
}

TEST_P(NodeUnsentEntry, IsLeftBehindIfItsLeaderRestartsToo) {
  restart(a);
  restart(b);
  EXPECT_TRUE(goes_on_once_a_resigns());
}

TEST_P(NodeUnsentEntry, IsLeftBehindByABackupThatReturnsAfterTheResignation) {
  b.crash();
  cluster.cut_both_ways(a, c, 25s);
  world.run_for(1s);
  ASSERT_FALSE(a.leads());
  cluster.network.heal();
  for (const Replica* backup : {&b, &c}) cluster.network.narrow(a, *backup, 25s);
  b.start();
  EXPECT_TRUE(goes_on_once_a_resigns());
}

// `c` is down. Its checkpoint has all that clients saw, but the others' logs no longer reach it.
class NodeLastDisk : public NodeStory {
 protected:
  NodeLastDisk() {
    cluster.options.retain_bytes = 0;
    cluster.workload.checkpoint_odds = 1;
    start();
    gateway.crash();
    world.run_for(500ms);
    c.crash();
    world.run_for(3s);
  }

  // The manual's steps for recovery from one disk.
  bool recovers_from_c() {
    for (Replica& replica : cluster.replicas) replica.crash();
    for (Replica* lost : {&a, &b}) lost->wipe();
    for (Machine* machine : cluster.machines()) machine->start();
    world.run_for(2s);
    const Holdings last_disk = c.disk.image.holdings(c.checkpoint);
    if (is_stranded(last_disk, {&last_disk, 1})) {
      c.crash();
      c.disk.image.fall_back(*c.checkpoint);
      c.start();
      EXPECT_FALSE(cluster.progresses(10s)) << "without the operator's word";
    }
    const Trust trust = cluster.survey();
    for (Replica& replica : cluster.replicas) replica.trust(trust);
    return cluster.settles(20s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, NodeLastDisk, ::testing::Range<uint64_t>(1, 6));

TEST_P(NodeLastDisk, IsEnough) {
  EXPECT_TRUE(recovers_from_c());
}

TEST_P(NodeLastDisk, IsEnoughInMidRebuild) {
  c.fetches_checkpoints = false;
  c.start();
  world.run_for(2s);
  ASSERT_TRUE(c.node().needs_checkpoint());
  EXPECT_TRUE(recovers_from_c());
}

TEST_P(NodeLastDisk, OnlyOneOfTwoLaggardsGivesUpItsState) {
  const std::pair old_disk(b.disk.image, b.checkpoint);
  world.run_for(1s);
  b.crash();
  std::tie(b.disk.image, b.checkpoint) = old_disk;
  for (Replica* laggard : {&b, &c}) {
    laggard->fetches_checkpoints = false;
    set_delay(a, *laggard, 100ms);
    laggard->start();
  }
  world.run_for(10s);
  EXPECT_NE(b.node().has_state(), c.node().has_state());
  b.fetches_checkpoints = c.fetches_checkpoints = true;
  gateway.start();
  EXPECT_TRUE(cluster.settles(20s));
}

}  // namespace
}  // namespace understudy::log::testing
