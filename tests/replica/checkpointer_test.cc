#include "replica/server/checkpointer.h"

#include <gtest/gtest.h>

#include "replica/core.h"
#include "replica/group/log_survey.h"
#include "replica/policy/backup_choice.h"
#include "tests/replica/trio.h"

namespace understudy::replica {
namespace {

// Notes what is asked about checkpoints.
struct Surroundings : Links, Storage, Runtime, IdleHost {
  void send_to_peer(Slot, log::Channel, const PeerMessage& message) override {
    const auto* appointment = std::get_if<Appointment>(&message);
    if (appointment && appointment->task == Appointment::Task::kCut) asked += "turn;";
  }
  void fetch_image(Slot, uint64_t) override { asked += "fetch;"; }
  void stop_fetching_image() override { asked += "stop;"; }
  void stop_examining() override { asked += "stop examining;"; }
  void command(const runtime::Command& command) override {
    if (const auto* cut = std::get_if<runtime::CutCheckpoint>(&command)) {
      asked += cut->files_only ? "cut files;" : "cut;";
    } else if (std::holds_alternative<runtime::CommitCheckpoint>(command)) {
      asked += "commit;";
    } else if (std::holds_alternative<runtime::BeginSweep>(command)) {
      asked += "sweep;";
    } else if (std::holds_alternative<runtime::GiveUp>(command)) {
      asked += "give up;";
    }
  }

  void probe(Slot) override {}
  void clear_data_link(Slot) override {}
  void send_grant(Route, const link::Grant&) override {}
  void send_outbound(Route, const link::Outbound&) override {}
  size_t queued_for(Route) const override { return 0; }
  link::Delivery delivery_to(Route) const override { return {}; }
  void send_trial(Route, const link::Trial&) override {}
  void pause_intake(bool) override {}
  void send_to_caller(const runtime::FromJob&) override {}
  void ask_disk(log::DiskRequest) override {}
  uint64_t spare_log_room() const override { return 0; }
  uint64_t utmost_log_room() const override { return utmost; }
  std::optional<CheckpointNote> stored_checkpoint() override { return {}; }
  void fetch_checkpoint(Slot, Index) override {}
  void examine_blocks(std::vector<volume::BlockName>, bool) override {}
  bool mend_checkpoint() override { return false; }
  std::vector<Index> checkpoints_being_copied() const override { return {}; }
  void start_runtime(const runtime::ProgramId&, bool) override {}
  void stop_runtime() override {}
  bool runtime_lingers() const override { return false; }
  void abandon(uint64_t) override {}
  void hurry_checkpoints(bool wanted) override { hurries = wanted; }
  void give_up_cut(Index) override { asked += "give up the cut;"; }
  void set_seeks_largest(bool) override {}
  uint64_t server_calls() const override { return 0; }
  bool server_reads_disk() const override { return false; }
  Duration wait_for_turn() const override { return {}; }
  runtime::Standstill standstill() const override { return {}; }
  const runtime::ProposedPoints& proposed_points() const override { return points; }
  runtime::ProposedPoints points;
  runtime::ServerUse server_use() const override { return {}; }
  void mark_server_size() override {}
  uint64_t server_growth() override { return 0; }
  void leave_testament(const Testament&, bool) override {}
  Testament inherited_testament() const override { return {}; }

  std::string asked;
  bool hurries = false;
  uint64_t utmost = 0;
};

// Seen from the leader.
class CheckpointerTest : public testing::Test, public Trio {
 protected:
  CheckpointerTest() {
    own.settings.log_size = 8 * kMiB;
    own.settings.names = {"a", "b", "c"};
    checkpointer.runtime_restored(now);
    log({});
  }

  void log(std::vector<runtime::Control> controls) {
    own.node.propose(runtime::encode_entry({.controls = std::move(controls)}, {}));
    deliver();
  }

  void deliver() {
    exchange();
    while (const log::Entry* next = own.node.next_entry()) {
      const log::Entry entry = *next;
      own.node.mark_delivered();
      execution.deliver(entry, content_of(entry, runtime::kRuntimeVersion), {});
      execution.ran({.digest = {entry.position.index, 1}}, now);
    }
    execution.effects().commit_through(own.node.commit().index, now);
  }

  void log_mebibytes(int count) {
    for (; count > 0; --count) log({runtime::Filler{Bytes(kMiB)}});
  }
  void log_digest() { log({runtime::LoggedDigest{{execution.executed(), 1}}}); }

  void hear_wish(Index at_least) {
    const CheckpointWish wish{own.slot(), at_least};
    own.peers.heard(backup(1).slot(), {.health = {.checkpoints = {.wish = wish}}}, now);
  }
  void hear_maker(Index latest, std::optional<SweepNews> sweep = {}, Index executed = 0) {
    Condition maker{.health = {.sound = true, .checkpoints = {.latest = latest, .sweep = sweep}}};
    maker.load.executed = executed;
    own.peers.heard(backup(2).slot(), maker, now);
  }
  // This replica's hash is 1.
  void end_sweeps(uint64_t makers_hash, Index entries = 0) {
    const Index began = checkpointer.sweeps().own()->began_after;
    checkpointer.swept({began, began + entries, 1});
    hear_maker(began, SweepNews{began, makers_hash});
  }

  std::string turn(Duration lag = {}) {
    checkpointer.turn({execution, deaths, 1, lag}, now);
    own.peers.learn(memory.doubts());
    return std::exchange(around.asked, {});
  }

  // The present checkpoint, of entry 1, is being copied, and a later one is ready to commit.
  void borrow_beside_a_copy() {
    hear_wish(1);
    begin_fetch();
    checkpointer.image_fetched({1});
    end_sweeps(1);
    log_digest();
    EXPECT_EQ(turn(), "");
  }

  void begin_fetch() {
    hear_maker(1);
    log_mebibytes(1);
    EXPECT_EQ(turn(), "turn;cut files;");
    checkpointer.written({}, now);
    EXPECT_EQ(turn(), "");
    hear_maker(execution.delivered());
    EXPECT_EQ(turn(), "fetch;sweep;");
  }

  Member& own = leader();
  Surroundings around;
  Deaths deaths;
  Execution execution{around, {.seed = 1}, founding, {}, now};
  OwnMemory memory{own.view()};
  Checkpointer checkpointer{own.view(), {around, around, around, around}, memory};
};

TEST_F(CheckpointerTest, HurriesWhileAPeerWaitsForTheNextCheckpoint) {
  for (const Index wish : {1, 2, 1}) {
    hear_wish(wish);
    turn();
    EXPECT_EQ(around.hurries, wish == 2);
  }
}

TEST_F(CheckpointerTest, HurriesOnceTheLogHasOutgrownItsRoom) {
  log_mebibytes(7);
  EXPECT_EQ(turn(), "cut;");
  EXPECT_FALSE(around.hurries);
  log_mebibytes(2);
  turn();
  EXPECT_TRUE(around.hurries);
}

TEST_F(CheckpointerTest, NoneCutsForRoomWhileTheWholeGroupReplays) {
  log_mebibytes(9);
  Condition peer{.health = {.sound = true}};
  peer.load.lag = kReadyLag;
  own.peers.heard(backup(1).slot(), peer, now);
  EXPECT_EQ(turn(kReadyLag), "");
  peer.load.lag = {};
  own.peers.heard(backup(1).slot(), peer, now);
  EXPECT_EQ(turn(kReadyLag), "cut;");
}

TEST_F(CheckpointerTest, CommitsOnlyWhatALoggedDigestConfirms) {
  log_digest();
  checkpointer.want(execution.delivered());
  EXPECT_EQ(turn(), "cut;");
  checkpointer.written({}, now);
  EXPECT_EQ(turn(), "");
  log_digest();
  EXPECT_EQ(turn(), "commit;");
}

TEST_F(CheckpointerTest, APeerThatIsCopyingDelaysACommitOnlyWhileTheLogHasRoom) {
  borrow_beside_a_copy();
  log_mebibytes(5);
  EXPECT_EQ(turn(), "commit;");
}

TEST_F(CheckpointerTest, APeerThatIsCopyingDoesNotDelayACommitThatSomeoneWants) {
  borrow_beside_a_copy();
  checkpointer.want(2);
  EXPECT_EQ(turn(), "commit;");
}

TEST_F(CheckpointerTest, CutsForAPeerOnceItHasRunFarEnough) {
  hear_wish(1);
  EXPECT_EQ(turn(), "");
  hear_wish(execution.delivered() + 1);
  EXPECT_EQ(turn(), "");
  log({});
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, GivesUpOneCutThatAPeerCannotUseAndNoSecond) {
  checkpointer.want(execution.delivered());
  EXPECT_EQ(turn(), "cut;");
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "");
  log({});
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "give up the cut;");
  log_digest();
  checkpointer.written({.is_given_up = {true}}, now);
  EXPECT_EQ(turn(), "cut;");
  log({});
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "");
}

TEST_F(CheckpointerTest, FinishesACutThatOnePeerWaitsForThoughTheOtherCannotUseIt) {
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "cut;");
  log({});
  const CheckpointWish later{own.slot(), execution.delivered()};
  own.peers.heard(backup(2).slot(), {.health = {.checkpoints = {.wish = later}}}, now);
  EXPECT_EQ(turn(), "");
}

TEST_F(CheckpointerTest, FinishesACutThatItsLogHasNoRoomToRepeat) {
  checkpointer.want(execution.delivered());
  EXPECT_EQ(turn(), "cut;");
  log_mebibytes(5);
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "");
}

TEST_F(CheckpointerTest, BorrowsForAPeerIfABackupCanMakeTheImage) {
  hear_maker(1);
  hear_wish(execution.delivered());
  EXPECT_EQ(turn(), "turn;cut files;");
}

TEST_F(CheckpointerTest, ANewLeaderGivesNoTurnInItsFirstSecond) {
  log_mebibytes(1);
  own.node.hand_over(backup(1).slot(), now);
  run_for(100ms);
  EXPECT_EQ(turn(), "");
  leader().node.hand_over(own.slot(), now);
  run_for(100ms);
  hear_maker(1);
  EXPECT_EQ(turn(), "");
  run_for(1s);
  hear_maker(1);
  EXPECT_EQ(turn(), "turn;");
}

TEST_F(CheckpointerTest, TimeAloneEndsNoBorrowingWhileABackupCanMakeImages) {
  begin_fetch();
  run_for(60s);
  hear_maker(execution.delivered());
  EXPECT_EQ(turn(), "");
  own.peers.lost(backup(2).slot());
  EXPECT_EQ(turn(), "stop;");
  checkpointer.image_fetched({});
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, TimeAloneBringsNoCutWhileTheOnlyBackupOrThisCopyLags) {
  const Condition laggard{.health = {.sound = true}, .load = {.lag = 20s}};
  own.peers.heard(backup(2).slot(), laggard, now);
  log_mebibytes(1);
  EXPECT_EQ(turn(), "");
  run_for(60s);
  own.peers.heard(backup(2).slot(), laggard, now);
  EXPECT_EQ(turn(), "");
  own.peers.lost(backup(2).slot());
  EXPECT_EQ(turn(1s), "");
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, ABackupDoesNotCutJustAsItBecomesReady) {
  log_mebibytes(1);
  own.node.hand_over(backup(1).slot(), now);
  for (int second = 0; second < 90; ++second) {
    run_for(1s);
    ASSERT_EQ(turn(5s), "");
  }
  EXPECT_EQ(turn(499ms), "");
  run_for(30s);
  EXPECT_EQ(turn(), "");
  run_for(30s);
  EXPECT_EQ(turn(), "cut;") << "the leader has not given it a turn";
}

TEST_F(CheckpointerTest, ABackupWhoseLoanFailedGoesAfterTheOtherUnlessThatIsCatchingUp) {
  const Slot failed = backup(2).slot();
  const Slot other = backup(1).slot();
  hear_maker(1);
  own.peers.heard(other, {.health = {.sound = true}, .load = {.lag = 3s}}, now);
  EXPECT_EQ(image_maker(own.view(), 0s, failed, now).slot, failed);
  own.peers.heard(other, {.health = {.sound = true}}, now);
  EXPECT_EQ(image_maker(own.view(), 0s, failed, now).slot, other);
}

TEST_F(CheckpointerTest, CutsByItselfWhenTheLogIsFullButOnlyOnceTheFetchHasEnded) {
  begin_fetch();
  log_mebibytes(5);
  EXPECT_EQ(turn(), "stop;");
  checkpointer.image_fetched({});
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, CommitsAnImageOnlyOnceTheSweepsAgreeAndTheirEntriesAreCommitted) {
  begin_fetch();
  checkpointer.image_fetched({1});
  log_digest();
  EXPECT_EQ(turn(), "");
  end_sweeps(1, 2);
  EXPECT_EQ(turn(), "");
  log({});
  EXPECT_EQ(turn(), "commit;");
}

TEST_F(CheckpointerTest, GivesUpAnImageWhoseMakerDoesNotSweep) {
  begin_fetch();
  hear_maker(execution.delivered(), {}, execution.delivered() + 1);
  EXPECT_EQ(turn(), "stop;");
}

TEST_F(CheckpointerTest, KeepsItsAgreedCheckpointInADoubtUntilTheDiskHasNoMoreRoom) {
  begin_fetch();
  checkpointer.image_fetched({1});
  end_sweeps(2);
  log_digest();
  EXPECT_EQ(turn(), "");
  EXPECT_EQ(checkpointer.figures().refused, 1U);
  EXPECT_EQ(memory.doubts().all(), only(own.slot()) | only(backup(2).slot()));
  run_for(60s);
  hear_maker(1);
  EXPECT_EQ(turn(), "sweep;");
  log_mebibytes(6);
  EXPECT_EQ(turn(), "");
  log_mebibytes(1);
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, WithoutADoubtItKeepsThatOnlyWhileACutHasRoomToSpare) {
  around.utmost = 8 * kMiB;
  const auto hear_unswept_maker = [&] {
    Condition maker{.health = {.sound = true, .checkpoints = {.latest = 2, .cutting = 3}}};
    const Slot slot = backup(2).slot();
    maker.health.checkpoints.tell({{}, {slot, Provenance::begun(slot, {})}});
    own.peers.heard(slot, maker, now);
  };
  hear_unswept_maker();
  log_mebibytes(11);
  EXPECT_EQ(turn(), "");
  log_mebibytes(2);
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, AFormerLeadersAppointmentDoesNotReplaceItsOwn) {
  hear_maker(2);
  own.node.propose(runtime::encode_entry({}, {}));
  EXPECT_EQ(turn(), "");
  checkpointer.leader_said({1, Appointment::Task::kSweep});
  deliver();
  EXPECT_EQ(turn(), "sweep;");
}

TEST_F(CheckpointerTest, AnExportWaitsForTheSweepRatherThanCostTheLastAgreedCheckpoint) {
  hear_maker(2);
  EXPECT_EQ(turn(), "sweep;");
  checkpointer.request(execution.delivered());
  EXPECT_EQ(turn(), "");
  end_sweeps(1);
  EXPECT_EQ(turn(), "");
  run_for(1s);
  EXPECT_EQ(turn(), "cut;");
}

TEST_F(CheckpointerTest, AnExportEndsNoBorrowingWhoseMakerIsGivingUpTheOtherAgreedCheckpoint) {
  begin_fetch();
  checkpointer.request(execution.delivered());
  EXPECT_EQ(turn(), "");
}

class LossesTest : public testing::Test, public Trio, public Surroundings {
 protected:
  void server_needs(const volume::BlockName& needed) {
    runtime::Unsound report;
    report.finder = runtime::Unsound::Finder::kServer;
    report.blocks = {needed};
    losses.runtime_said(report, loads);
    losses.turn(loads, now);
  }

  const volume::BlockName block{{1}};
  Loads loads;
  Losses losses{leader().view(), {*this, *this, *this, *this}};
};

TEST_F(LossesTest, APeerThatOffersNoCheckpointMayStillHaveTheBlock) {
  leader().peers.heard(backup(1).slot(), {}, now);
  server_needs(block);
  BlockFinding finding{.block = block, .is_damaged_at = {true, true, true}};
  for (const bool answers : {false, true}) {
    finding.is_damaged_at.at(backup(1).slot()) = answers;
    losses.examined({finding});
    losses.turn(loads, now);
    EXPECT_EQ(losses.obstacle().has_value(), answers);
  }
}

TEST_F(LossesTest, AServerWaitsNoLongerForALostBlockThatHasTurnedUp) {
  server_needs(block);
  const Instant lost_at = now;
  for (int look = 0; look < 2; ++look, now += 1s) {
    losses.examined({{.block = block, .is_damaged_at = {true, true, true}}});
    losses.turn(loads, now);
    ASSERT_TRUE(losses.obstacle());
    EXPECT_EQ(losses.obstacle()->since, lost_at);
  }
  EXPECT_EQ(asked, "");
  losses.examined({{.block = block, .is_curable = true}});
  losses.turn(loads, now);
  EXPECT_FALSE(losses.obstacle());
  EXPECT_EQ(asked, "give up;");
}

TEST_F(LossesTest, ABlockThatOnlyAStuckPeerHasHoldsUpNoOther) {
  server_needs(block);
  now += 10s;
  losses.turn(loads, now);
  EXPECT_EQ(asked, "");
  server_needs({{2}});
  EXPECT_EQ(asked, "stop examining;");
}

TEST(ReturningReplica, KnowsItsLagThoughItHearsOfTheEpochInTheSameTurn) {
  struct : Surroundings {
    std::optional<CheckpointNote> stored_checkpoint() override { return founding_note(kGroup); }
  } around;
  const Instant now = Instant() + 1h;
  const CheckpointNote checkpoint = founding_note(kGroup);
  log::Recovered recovered;
  recovered.promise.group = kGroup;
  recovered.base = checkpoint.base;
  Core core({.slot = 0, .names = {"a", "b", "c"}}, {around, around, around, around}, recovered,
            checkpoint, now);
  core.turn(now);
  core.runtime_said(runtime::Restored{}, now);

  const Epoch epoch = 4;
  const Slot leader = epoch % kReplicas;
  core.peer_link_changed(leader, log::Channel::kControl, true, now);
  core.peer_said(leader, log::Message{kGroup, epoch, 9, 1, log::Status{log::Role::kLeader}}, now);
  core.peer_said(leader, Condition{.epoch = epoch, .load = {.committed = 1000}}, now);
  core.turn(now);
  ASSERT_EQ(core.node().leader(), leader);
  core.peer_said(leader, Condition{.epoch = epoch, .load = {.committed = 1001}}, now);
  core.turn(now);
  EXPECT_GE(core.status(now).lag, kReadyLag);
}

}  // namespace
}  // namespace understudy::replica
