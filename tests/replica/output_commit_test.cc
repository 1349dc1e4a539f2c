// OutputGate, Reporter and Claims together, on real logs.
#include <gmock/gmock.h>

#include "replica/commit/output_gate.h"
#include "replica/commit/reporter.h"
#include "tcp/streams.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Route kGateway = 1;

// A copy of a server that has output in every entry. Entry i has the digest `flavour` + i.
struct Copy {
  Copy(Member& owner, const CheckpointNote& checkpoint)
      : member(owner), survey(checkpoint), reporter(owner.node, owner.claims) {}

  void run(Instant now) {
    log::Node& node = member.node;
    while (const log::Entry* next = is_stopped ? nullptr : node.next_entry()) {
      const log::Entry entry = *next;
      const Index index = entry.position.index;
      const runtime::Entry content = content_of(entry, runtime::kRuntimeVersion);
      node.mark_delivered();
      survey.read(node.base_at(index), content);
      effects.delivered(entry.payload, content);
      streams.listen(index);
      effects.ran({.digest = {index, flavour + index}, .actions = streams.take_actions()}, false,
                  now);
    }
    effects.commit_through(node.commit().index, now);
  }

  // The entries for which its disk has a claim.
  std::vector<Index> stored_claims() const {
    std::vector<Index> indexes;
    for (const Claim claim :
         stored_note({.promise = {.group = kGroup}, .note = member.stored_note}).claims) {
      if (claim.digest.index != 0) indexes.push_back(claim.digest.index);
    }
    return indexes;
  }

  Member& member;
  Specimen specimen{member.slot()};
  uint64_t flavour = 100;
  bool is_stopped = false;
  Duration lag{};
  tcp::Streams streams;
  LogSurvey survey;
  Effects effects{{.seed = 1}, 1, {}};
  Reporter reporter;
};

class OutputCommit : public testing::Test, public Trio {
 protected:
  OutputCommit() { begin_epoch(); }

  Copy& copy_of(const Member& member) { return copies.at(member.slot()); }

  void begin_epoch() {
    Member& member = leader();
    Copy& copy = copy_of(member);
    for (Copy& each : copies) each.reporter.report_again();
    gate.emplace(member.view(), copy.survey, copy.effects,
                 vote_note(member.claims, member.gateways, now), now);
    settle();
  }

  void settle() {
    for (int round = 0; round < 4; ++round) {
      for (Copy& copy : copies) {
        copy.run(now);
        copy.reporter.disk_finished();
        copy.reporter.turn(&copy.effects);
        std::optional<Digests> report = copy.reporter.take_report();
        if (report) report->specimen.value = copy.specimen;
        if (report && !copy.member.is_cut_off) gate->peer_reported(copy.member.slot(), *report);
        if (copy.reporter.wants_write()) copy.reporter.add_note();
      }
      const Copy& primary = copy_of(leader());
      gate->turn({.sound = !primary.effects.digests().diverged_at(),
                  .lag = primary.lag,
                  .stored = primary.reporter.stored(),
                  .specimen = primary.specimen},
                 now);
      exchange();
    }
  }

  Index propose(std::vector<runtime::Control> controls = {}) {
    const Index index =
        leader().node.propose(runtime::encode_entry({.controls = std::move(controls)}, {}));
    settle();
    return index;
  }

  Index released() const { return gate->released().index; }

  void fail_over() {
    leader().is_cut_off = true;
    run_for(1s);
    begin_epoch();
  }

  std::deque<Copy> make_copies() {
    std::deque<Copy> made;
    for (Member& member : members) made.emplace_back(member, founding);
    return made;
  }

  std::deque<Copy> copies = make_copies();
  Copy& a = copy_of(leader());
  Copy& b = copy_of(backup(1));
  Copy& c = copy_of(backup(2));
  std::optional<OutputGate> gate;
};

using OutputGateTest = OutputCommit;
using ReporterTest = OutputCommit;
using ClaimsTest = OutputCommit;

TEST_F(OutputGateTest, ReleasesOnceThePrimaryAndOneBackupHaveStoredTheDigest) {
  c.is_stopped = true;
  const Index index = propose();
  EXPECT_TRUE(gate->open());
  EXPECT_EQ(gate->released(), (DigestAt{index, 100 + index}));
  EXPECT_TRUE(a.effects.held().empty());
}

// A sweep has found that the memory of a and b differs, and the server now uses it.
class DoubtTest : public OutputCommit {
 protected:
  DoubtTest() { doubts.raise(only(a.member.slot()) | only(b.member.slot()), {epoch, 2}); }

  void hear(const Copy& backup) {
    Condition said{.health = {.sound = true}};
    said.health.checkpoints.tell({doubts, backup.specimen});
    a.member.peers.heard(backup.member.slot(), said, now);
  }

  Index use_memory(const Copy& c_agrees_with, bool is_its_copy) {
    if (is_its_copy)
      c.specimen.provenance = Provenance::begun(c_agrees_with.member.slot(), {epoch, 1});
    hear(b);
    hear(c);
    b.flavour = 200;
    c.flavour = c_agrees_with.flavour;
    return propose();
  }

  void wait() {
    now += 400ms;
    settle();
  }

  // Another life of that backup's server reports.
  void replay(Copy& backup, Index index, uint64_t flavour) {
    backup.specimen.replayed_for = index;
    gate->peer_reported(backup.member.slot(), {.epoch = epoch,
                                               .from = backup.member.node.incarnation(),
                                               .first = index,
                                               .digests = {flavour + index},
                                               .specimen = {backup.specimen}});
    settle();
  }

  void expect_a_stall_before(Index index) {
    wait();
    EXPECT_LT(released(), index);
    EXPECT_FALSE(a.effects.digests().diverged_at());
    EXPECT_EQ(gate->vouch_at(now), kNever);
    EXPECT_THAT(gate->obstacle(), testing::HasSubstr("restart --force"));
  }

  const Epoch epoch = a.member.node.epoch();
  Doubts doubts;
};

TEST_F(DoubtTest, ThePrimaryAndItsCopyHaveOneVote) {
  expect_a_stall_before(use_memory(a, true));
}

TEST_F(DoubtTest, ABackupAndItsCopyHaveOneVote) {
  expect_a_stall_before(use_memory(b, true));
}

TEST_F(DoubtTest, ACopyThatFallsSilentDecidesNothing) {
  const Index index = use_memory(b, true);
  a.member.peers.lost(c.member.slot());
  expect_a_stall_before(index);
}

TEST_F(DoubtTest, NorDoesOneOnceTheDissenterFallsSilent) {
  const Index index = use_memory(a, true);
  a.member.peers.lost(b.member.slot());
  gate->peer_link_changed(b.member.slot());
  expect_a_stall_before(index);
}

TEST_F(DoubtTest, ACopyCountsOnceTheDissenterHasDivergedFromTheLog) {
  const Index index = use_memory(a, true);
  expect_a_stall_before(index);
  a.member.peers.heard(b.member.slot(), {.load = {.executed = index}}, now);
  settle();
  EXPECT_EQ(released(), index);
}

TEST_F(DoubtTest, APrimaryInDoubtVouchesForNothingThoughNobodyDissents) {
  b.is_stopped = c.is_stopped = true;
  a.member.peers.learn(doubts);
  const Index index = propose();
  expect_a_stall_before(index);
  b.is_stopped = false;
  settle();
  EXPECT_EQ(released(), index);
}

TEST_F(DoubtTest, ADissentAloneRaisesADoubtThatTheNextPrimaryInherits) {
  doubts = {};
  c.is_stopped = true;
  expect_a_stall_before(use_memory(a, false));
  for (Member& member : members) member.peers.learn(gate->doubts());
  a.member.is_cut_off = true;
  c.member.hints.reluctance = 2;
  run_for(1s);
  ASSERT_EQ(&leader(), &b.member);
  b.run(now);
  gate.emplace(leader().view(), b.survey, b.effects, VoteNote(), now);
  for (const Duration later : {1s, 2s})
    gate->turn({.sound = true, .specimen = b.specimen}, now + later);
  EXPECT_TRUE(gate->stalls_in_doubt());
  EXPECT_EQ(gate->vouch_at(now), kNever);
}

TEST_F(DoubtTest, AThirdThatIsLateDecidesForThePrimary) {
  c.is_stopped = true;
  const Index index = use_memory(a, false);
  expect_a_stall_before(index);
  c.is_stopped = false;
  settle();
  EXPECT_EQ(released(), index);
  EXPECT_EQ(gate->obstacle(), "");
}

TEST_F(DoubtTest, AThirdThatIsLateOutvotesThePrimary) {
  c.is_stopped = true;
  const Index index = use_memory(b, false);
  expect_a_stall_before(index);
  c.is_stopped = false;
  settle();
  EXPECT_EQ(a.effects.digests().diverged_at(), index);
}

TEST_F(DoubtTest, ABackupThatRepeatsItselfHasThePrimaryReplay) {
  c.is_stopped = true;
  const Index index = use_memory(a, false);
  wait();
  EXPECT_FALSE(gate->differs_from_a_replay());
  replay(b, index, 200);
  EXPECT_TRUE(gate->differs_from_a_replay());
  expect_a_stall_before(index);
}

TEST_F(DoubtTest, ABackupThatContradictsItselfLetsThePrimaryStand) {
  c.is_stopped = true;
  const Index index = use_memory(a, false);
  wait();
  replay(b, index, 300);
  EXPECT_EQ(gate->take_digest_to_log(now + 1s), (DigestAt{index, 100 + index}));
}

// Its memory went wrong once before c copied it, and once after.
TEST_F(DoubtTest, ThreeDigestsOfWhichOneIsItsCopysDoNotLetThePrimaryStand) {
  c.is_stopped = true;
  const Index index = use_memory(a, true);
  replay(c, index, 300);
  expect_a_stall_before(index);
}

// The primary has just run an entry that neither backup has.
class PatienceTest : public OutputCommit {
 protected:
  void run_alone(Duration took) {
    b.is_stopped = c.is_stopped = true;
    a.lag = took;
    propose();
    a.lag = 0ns;
    settle();
  }

  void hear(const Copy& backup, Duration lag) {
    a.member.peers.heard(backup.member.slot(), {.health = {.sound = true}, .load = {.lag = lag}},
                         now);
  }

  Duration patience() const { return gate->vouch_at(now) - now; }
};

TEST_F(PatienceTest, WaitsForTheQuickerOfTwoBackups) {
  run_alone(0ns);
  hear(b, 200ms);
  hear(c, 400ms);
  EXPECT_EQ(patience(), 500ms);
  hear(c, 5s);
  EXPECT_EQ(patience(), 0ns);
}

TEST_F(PatienceTest, BackupsThatShareALongComputationAreNotLate) {
  run_alone(2s);
  hear(b, 2400ms);
  hear(c, 2400ms);
  EXPECT_EQ(patience(), 2500ms);
}

TEST_F(PatienceTest, ALoneBackupHoldsNoReplyForLong) {
  run_alone(0ns);
  hear(b, 0ns);
  EXPECT_EQ(patience(), 10ms);
  hear(b, 20ms);
  EXPECT_EQ(patience(), 0ns);
}

TEST_F(OutputGateTest, ThePrimarysDiskAloneReleasesNothing) {
  b.is_stopped = c.is_stopped = true;
  const Index index = propose();
  ASSERT_EQ(a.effects.committed(), index);
  ASSERT_EQ(a.reporter.stored(), index);
  EXPECT_LT(released(), index);
}

TEST_F(OutputGateTest, OneBackupsDiskAloneReleasesNothingButTwoDo) {
  a.member.disk_is_stuck = c.is_stopped = true;
  const Index index = propose();
  ASSERT_EQ(a.effects.committed(), index);
  ASSERT_EQ(b.reporter.stored(), index);
  EXPECT_LT(released(), index);
  c.is_stopped = false;
  settle();
  EXPECT_EQ(released(), index);
}

// The backup may come back with an empty disk, and the primary has no claim to pass on to it yet.
TEST_F(OutputGateTest, AMatchedReportNoLongerCountsOnceItsLinkHasChanged) {
  a.member.disk_is_stuck = c.is_stopped = true;
  const Index index = propose();
  gate->peer_link_changed(b.member.slot());
  a.member.disk_is_stuck = false;
  settle();
  ASSERT_EQ(a.reporter.stored(), index);
  EXPECT_LT(released(), index);
  b.reporter.report_again();
  settle();
  EXPECT_EQ(released(), index);
}

TEST_F(OutputGateTest, IgnoresAReportFromAnotherEpochOrProcess) {
  b.is_stopped = c.is_stopped = true;
  const Index index = propose();
  const Epoch epoch = a.member.node.epoch();
  const log::Incarnation process = b.member.node.incarnation();
  const auto releases = [&](Epoch of, log::Incarnation from) {
    gate->peer_reported(b.member.slot(), {of, from, index, {100 + index}});
    settle();
    return released() == index;
  };
  EXPECT_FALSE(releases(epoch - 1, process));
  EXPECT_FALSE(releases(epoch, process + 10));
  EXPECT_TRUE(releases(epoch, process));
}

TEST_F(OutputGateTest, WithoutABackupsDigestOutputWaitsForTheCommitOfALoggedOne) {
  b.is_stopped = c.is_stopped = true;
  const Index index = propose();
  const std::optional<DigestAt> digest = gate->take_digest_to_log(now);
  ASSERT_EQ(digest, (DigestAt{index, 100 + index}));
  b.member.disk_is_stuck = c.member.disk_is_stuck = true;
  const Index logged = propose({runtime::LoggedDigest{*digest}});
  ASSERT_EQ(a.effects.executed(), logged);
  EXPECT_LT(released(), index);
  b.member.disk_is_stuck = false;
  settle();
  EXPECT_EQ(released(), index);
}

TEST_F(OutputGateTest, OutputDoesNotWaitForABackupThatIsCuttingOrLate) {
  copy_of(backup(1)).is_stopped = copy_of(backup(2)).is_stopped = true;
  propose();
  const auto waits_for = [&](const Condition& peer) {
    leader().peers.heard(backup(1).slot(), peer, now);
    return gate->vouch_at(now) > now;
  };
  EXPECT_TRUE(waits_for({.health = {.sound = true}}));
  EXPECT_FALSE(waits_for({.health = {.sound = true, .checkpoints = {.cutting = 1}}}));
  EXPECT_FALSE(waits_for({.health = {.sound = true}, .load = {.lag = 20ms}}));
}

TEST_F(OutputGateTest, AnExitWaitsForAPeerThatWantsACheckpointOnlyAsAShortcut) {
  b.is_stopped = c.is_stopped = true;
  const Index index = propose();
  leader().peers.lost(c.member.slot());
  for (const bool is_shortcut : {true, false}) {
    const CheckpointWish wish{leader().slot(), index, is_shortcut};
    leader().peers.heard(b.member.slot(), {.health = {.checkpoints = {.wish = wish}}}, now);
    gate->turn({.sound = true, .exited = index}, now);
    EXPECT_EQ(gate->vouch_at(now) == kNever, is_shortcut);
  }
}

TEST_F(OutputGateTest, ACopyThatWasSettledForReplaysItsExitOnlyFromACheckpointOfItsOwn) {
  b.is_stopped = c.is_stopped = true;
  const Index settled = propose();
  gate->overrule(settled + 1);
  const Index exit = propose();
  const CheckpointWish wish{leader().slot(), exit};
  leader().peers.lost(c.member.slot());
  leader().peers.heard(b.member.slot(),
                       {.health = {.checkpoints = {.wish = wish}, .stuck = Death{}}}, now);
  for (const Index checkpoint : {settled - 1, settled}) {
    gate->turn({.sound = true, .exited = exit, .checkpoint = checkpoint}, now);
    EXPECT_EQ(gate->needs_replay(now), checkpoint == settled);
    EXPECT_EQ(gate->vouch_at(now) == kNever, checkpoint == settled);
  }
}

TEST_F(OutputGateTest, APrimaryThatBothBackupsContradictIsOutvotedAndReleasesNothing) {
  a.flavour = 500;
  const Index index = propose();
  EXPECT_LT(released(), index);
  const std::optional<Divergence> divergence = a.effects.digests().take_divergence();
  ASSERT_TRUE(divergence);
  EXPECT_EQ(divergence->index, index);
  EXPECT_TRUE(divergence->outvoted);
  EXPECT_FALSE(a.effects.digests().take_divergence());
}

TEST_F(OutputGateTest, ASuccessorStaysShutUntilAMissingGatewaysLeaseHasRunOut) {
  a.member.is_cut_off = true;
  run_for(1s);
  leader().gateways.configure({{kGateway}}, now);
  begin_epoch();
  EXPECT_FALSE(gate->open());
  EXPECT_EQ(gate->deadline(now), now + link::kLeaseBound);
  run_for(link::kLeaseBound);
  settle();
  EXPECT_TRUE(gate->open());
}

// Whichever wins, the other's report may have let output leave.
TEST_F(OutputGateTest, ASuccessorMustMatchItsVotersClaimUnlessEveryGatewayTestifies) {
  for (Member& member : members) member.gateways.configure({{kGateway}}, now);
  c.flavour = 500;
  const Index index = propose();
  ASSERT_EQ(released(), index);
  fail_over();
  run_for(link::kLeaseBound);
  settle();
  EXPECT_FALSE(gate->open());
  EXPECT_THAT(gate->obstacle(), testing::HasSubstr(fmt::format("differ at log entry {}", index)));

  Copy& successor = copy_of(leader());
  GatewayRoster& gateways = leader().gateways;
  gateways.propose(leader().node.epoch());
  gateways.weigh(kReplicas);
  gateways.find(kGateway)->report = {.group = kGroup,
                                     .stamp = {.released = {index, 100 + index},
                                               .roster = gateways.identity(),
                                               .roster_version = gateways.roster().version},
                                     .witness = true,
                                     .acknowledged = leader().node.epoch()};
  settle();
  EXPECT_EQ(gate->obstacle().empty(), &successor == &b);
  EXPECT_EQ(successor.effects.digests().diverged_at().has_value(), &successor == &c);
}

TEST_F(ReporterTest, ReportsNoDigestBeforeItIsOnTheDisk) {
  c.is_stopped = b.member.disk_is_stuck = true;
  const Index index = propose();
  ASSERT_EQ(b.effects.executed(), index);
  ASSERT_EQ(a.effects.committed(), index);
  EXPECT_LT(released(), index);
  b.member.disk_is_stuck = false;
  settle();
  EXPECT_THAT(b.stored_claims(), testing::Contains(index));
  EXPECT_EQ(released(), index);
}

TEST_F(ReporterTest, StoresAClaimForTheCommitAndEveryEntryAfterIt) {
  const Index committed = propose();
  a.member.disk_is_stuck = c.member.disk_is_stuck = true;
  propose();
  propose();
  ASSERT_EQ(b.effects.committed(), committed);
  EXPECT_THAT(b.stored_claims(), testing::IsSupersetOf({committed, committed + 1, committed + 2}));
  std::vector<Index> in_a_vote;
  for (const Claim claim : b.member.claims.all()) {
    if (claim.chain) in_a_vote.push_back(claim.digest.index);
  }
  EXPECT_THAT(in_a_vote, ElementsAre(committed, committed + 1, committed + 2));
  EXPECT_EQ(released(), committed);
}

TEST_F(ReporterTest, WithdrawsAnOfferThatWasNeverReported) {
  const Index index = propose();
  ASSERT_THAT(a.stored_claims(), testing::Contains(index));
  a.reporter.turn(nullptr);
  EXPECT_EQ(a.reporter.stored(), 0U);
  ASSERT_TRUE(a.reporter.wants_write());
  a.reporter.add_note();
  exchange();
  EXPECT_THAT(a.stored_claims(), IsEmpty());
}

TEST_F(ReporterTest, SaysWhenAGatewaysStampIsOnTheDisk) {
  b.member.disk_is_stuck = true;
  b.member.claims.gateway_said({{1, 9}, {9, 109}}, false);
  EXPECT_FALSE(b.reporter.has_stored_news());
  settle();
  EXPECT_FALSE(b.reporter.has_stored_news());
  b.member.disk_is_stuck = false;
  settle();
  EXPECT_TRUE(b.reporter.has_stored_news());
  EXPECT_THAT(b.stored_claims(), testing::Contains(9));
}

TEST_F(ClaimsTest, OneAboutALostEntryDoesNotBind) {
  const Index index = propose();
  const log::Base entry = a.member.node.base_at(index);
  const Epoch epoch = entry.position.epoch;
  const auto binds = [&](Claim claim) {
    return may_have_released(a.member.view(), a.survey, claim);
  };
  EXPECT_TRUE(binds({epoch, {index, 1}, entry.chain}));
  EXPECT_TRUE(binds({epoch, {index, 1}, std::nullopt}));
  EXPECT_FALSE(binds({epoch, {index, 1}, entry.chain + 1}));
  EXPECT_FALSE(binds({epoch + 1, {index, 1}, std::nullopt}));
  EXPECT_FALSE(binds({epoch, {index + 1, 1}, std::nullopt}));
}

TEST(Claims, ALifesReportsOutliveItUnlessTheLogShowedThemWrong) {
  const Claim first{1, {5, 105}};
  const Claim second{1, {6, 106}};
  for (const bool outvoted : {true, false}) {
    Claims claims;
    claims.reported({first});
    claims.diverged({5, outvoted});
    claims.end_life();
    claims.reported({second});
    EXPECT_EQ(std::ranges::count(claims.all(), first), outvoted ? 1 : 0);
    claims.verified(5);
    EXPECT_THAT(claims.all(), ElementsAre(second, Claim{}));
  }
}

TEST(Claims, AReplicaThatMayNotVoteYetTakesOverThoseOfItsPeersAndGateways) {
  const Claim reported{1, {5, 105}};
  Claims claims;
  claims.peer_said(1, {.output = {.claims = {reported}}}, true);
  claims.gateway_said({{1, 4}, {4, 104}}, true);
  EXPECT_FALSE(claims.take_news());
  EXPECT_EQ(claims.last_released(), (Claim{1, {4, 104}}));

  claims.peer_said(1, {.output = {.claims = {reported}}}, false);
  claims.gateway_said({{1, 3}, {3, 103}}, false);
  EXPECT_TRUE(claims.take_news());
  EXPECT_THAT(claims.all(), ElementsAre(Claim{1, {3, 103}}, reported, Claim{1, {4, 104}}));
}

TEST(Claims, APeersLatestWordReplacesItsEarlierOnesOnlyOnTheSameLink) {
  Claims claims;
  for (Index index = 1; index <= 100; ++index) {
    claims.peer_said(1, {.output = {.claims = {{1, {index, 100 + index}}}}}, false);
  }
  const auto kept = ElementsAre(Claim{1, {100, 200}}, Claim{});
  EXPECT_THAT(claims.all(), kept);
  claims.peer_lost(1);
  claims.peer_said(1, {}, false);
  EXPECT_THAT(claims.all(), kept);
}

// As on a replica that is cut off from its peers while they serve.
TEST(Claims, OnlyTheLatestOfTheGatewaysStampsIsKept) {
  Claims claims;
  for (Index index = 2; index <= 100; ++index) {
    claims.gateway_said({{1, index}, {index, 100 + index}}, false);
    claims.gateway_said({{1, index - 1}, {index - 1, 99 + index}}, false);
  }
  claims.released({1, {101, 201}});
  EXPECT_THAT(claims.all(), ElementsAre(Claim{1, {100, 200}}, Claim{1, {101, 201}}));
}

TEST(Claims, WhatALoggedDigestCoversIsNoNewsWhileThatLifeLasts) {
  const Stamp stamp{{1, 4}, {4, 104}};
  Claims claims;
  claims.verified(4);
  claims.gateway_said(stamp, false);
  EXPECT_FALSE(claims.take_news());
  claims.end_life();
  claims.gateway_said(stamp, false);
  EXPECT_TRUE(claims.take_news());
}

}  // namespace
}  // namespace understudy::replica
