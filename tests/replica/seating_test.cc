#include "replica/group/seating.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "replica/group/messages.h"

namespace understudy::replica {
namespace {

constexpr GroupId kGroup = 7;
constexpr HolderId kA = 11;
constexpr HolderId kB = 22;
constexpr HolderId kC = 33;
constexpr HolderId kNewcomer = 5;

Places file() {
  return {Place{"a", {1, 7400}}, Place{"b", {2, 7400}}, Place{"c", {3, 7400}}};
}

Place spare(Ipv4 address = 9) {
  return {"c", {address, 7400}};
}

Places file_with(const Place& third) {
  return {file()[0], file()[1], third};
}

void store(Seating& seating) {
  seating.disk_holds(seating.seats());
}

// `caller` dials the seat's address, and `callee` answers there.
void call(Seating& caller, Seating& callee) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Seat dialled = caller.seats().of.at(callee.slot());
    callee.hear_peer(caller.introduction());
    caller.find(callee.slot(), dialled, callee.introduction());
  }
  store(caller);
  callee.hear_peer(caller.introduction());
  store(callee);
}

bool admits(const Seating& one, const Seating& other) {
  return one.admits(other.slot(), other.holder(), other.listed().at(other.slot()));
}

void move_unled(Seating& seating, const Place& to) {
  seating.begin_move(2, to);
  seating.settle(2);
  store(seating);
}

class SeatsOfAGroup : public testing::Test {
 protected:
  SeatsOfAGroup() {
    for (Seating* each : {&a, &b, &c}) each->belong_to(kGroup);
    for (Seating* caller : {&a, &b, &c}) {
      for (Seating* callee : {&a, &b, &c}) {
        if (caller != callee) call(*caller, *callee);
      }
    }
    for (Seating* each : {&a, &b, &c}) each->meet();
  }

  Seating a{0, kA, file(), std::nullopt};
  Seating b{1, kB, file(), std::nullopt};
  Seating c{2, kC, file(), std::nullopt};
};

TEST_F(SeatsOfAGroup, ACallerThatOnlyClaimsTheAddressGetsNoSeat) {
  Seating claimant(2, kNewcomer, file(), std::nullopt);
  call(claimant, a);
  EXPECT_FALSE(admits(a, claimant));
  EXPECT_TRUE(admits(a, c));
}

TEST_F(SeatsOfAGroup, WhoeverAnswersAtTheAddressIsAdmittedOnceThatIsStored) {
  Seating wiped(2, kNewcomer, file(), std::nullopt);
  a.find(2, a.seats().of[2], wiped.introduction());
  EXPECT_FALSE(admits(a, c));
  EXPECT_FALSE(admits(a, wiped));
  store(a);
  EXPECT_TRUE(admits(a, wiped));
  EXPECT_FALSE(admits(Seating(0, kA, file(), a.note()), c));
}

TEST_F(SeatsOfAGroup, ALateAnswerDoesNotBringTheOldHolderBack) {
  const Seat dialled = b.seats().of[2];
  Seating wiped(2, kNewcomer, file(), std::nullopt);
  call(a, wiped);
  b.hear_peer(a.introduction());
  b.find(2, dialled, c.introduction());
  EXPECT_EQ(b.seats().of[2].holder, kNewcomer);
}

TEST_F(SeatsOfAGroup, AHolderThatIsSeatedAgainMustStartAgain) {
  Seating interim(2, kNewcomer, file(), std::nullopt);
  call(a, interim);
  a.find(2, a.seats().of[2], c.introduction());
  c.hear_peer(a.introduction());
  ASSERT_EQ(c.seats().of[2].holder, kC);
  EXPECT_TRUE(c.is_ousted());
  EXPECT_FALSE(admits(c, a));

  Seating again(2, kC, file(), c.note());
  again.meet();
  EXPECT_TRUE(again.holds_its_seat());
}

TEST_F(SeatsOfAGroup, ARestoredCopyTakesItsSeatAgain) {
  const SeatingNote saved = c.note();
  Seating wiped(2, kNewcomer, file(), std::nullopt);
  call(a, wiped);
  Seating restored(2, kC, file(), saved);
  call(a, restored);
  restored.meet();
  EXPECT_TRUE(admits(a, restored) && admits(restored, a) && restored.holds_its_seat());
}

TEST_F(SeatsOfAGroup, NobodyHoldsASeatUntilItsMoveIsSettled) {
  Seating newcomer(2, kNewcomer, file_with(spare()), std::nullopt);
  a.begin_move(2, spare());
  call(a, newcomer);
  EXPECT_FALSE(admits(a, c) || admits(a, newcomer) || newcomer.takes_part());
  a.settle(2);
  call(a, newcomer);
  EXPECT_TRUE(admits(a, newcomer) && admits(newcomer, a));
}

TEST_F(SeatsOfAGroup, AMoveReachesAReplicaWhoseFileIsOldThroughAPeerOrAGateway) {
  move_unled(a, spare());
  b.hear_peer(a.introduction());
  b.list(file());
  EXPECT_EQ(b.seats().of[2].place, spare());
  EXPECT_FALSE(admits(b, c) || b.wishes()[2]);
  c.hear_gateway(a.seats());
  EXPECT_TRUE(c.is_ousted());
}

TEST_F(SeatsOfAGroup, AReplicaThatLostItsSeatMovesNoOther) {
  move_unled(a, spare());
  c.begin_move(1, {"b", {8, 7400}});
  a.hear_peer(c.introduction());
  EXPECT_TRUE(admits(a, b));
}

TEST_F(SeatsOfAGroup, AnEditIsAWishUntilTheSeatHasMovedThereOrElsewhere) {
  a.list(file_with(spare()));
  ASSERT_TRUE(a.wishes()[2]);
  EXPECT_TRUE(admits(a, c));
  a.begin_move(2, spare());
  EXPECT_TRUE(a.wishes()[2]);
  a.settle(2);
  EXPECT_FALSE(a.wishes()[2]);

  Seating restarted(1, kB, file_with(spare(8)), b.note());
  ASSERT_TRUE(restarted.wishes()[2]);
  restarted.hear_peer(a.introduction());
  EXPECT_FALSE(restarted.wishes()[2]);
}

TEST_F(SeatsOfAGroup, ACopiedFolderDoesNotMoveTheSeatOfItsOriginal) {
  Seating copy(2, kNewcomer, file_with(spare()), c.note());
  copy.follow_log(1, false);
  EXPECT_FALSE(copy.may_move_unled(2) || copy.takes_part());
  EXPECT_TRUE(Seating(2, kC, file_with(spare()), c.note()).may_move_unled(2));
}

TEST_F(SeatsOfAGroup, CopiesOfAWholeGroupMoveToNewAddresses) {
  Places renumbered = file();
  for (Place& place : renumbered) ++place.address.port;
  Seating copy(2, kNewcomer, renumbered, c.note());
  copy.follow_log(1, false);
  for (const Seating* original : {&a, &b}) {
    EXPECT_FALSE(copy.may_move_unled(2));
    EXPECT_EQ(copy.seat_to_call(original->slot()).place, renumbered.at(original->slot()));
    Seating other(original->slot(), kNewcomer + 2, renumbered, original->note());
    other.follow_log(1, false);
    copy.hear_peer(other.introduction());
  }
  for (Slot slot = 0; slot < kReplicas; ++slot)
    EXPECT_TRUE(copy.wishes()[slot] && copy.may_move_unled(slot));
}

TEST_F(SeatsOfAGroup, AnEditIsNoWordThatAHolderIsDead) {
  Seating newcomer(2, kNewcomer, file_with(spare()), std::nullopt);
  for (Seating* each : {&a, &b, &newcomer}) {
    each->list(file_with(spare()));
    each->follow_log(1, false);
    a.hear_peer(each->introduction());
  }
  EXPECT_FALSE(a.may_move_unled(2));
}

TEST_F(SeatsOfAGroup, AnEmptyReplicasEditMovesNoSeatOfAGroupThatItMeetsLater) {
  Seating empty(1, kNewcomer, file(), std::nullopt);
  empty.list(file_with(spare()));
  ASSERT_TRUE(empty.may_move_unled(2));
  move_unled(empty, spare());
  call(a, empty);
  EXPECT_TRUE(admits(a, c) && admits(empty, c));
}

TEST_F(SeatsOfAGroup, CountsFromBeforeAReturnToAnEarlierReleaseAreVoid) {
  move_unled(c, spare(8));
  Seating replaced(2, kC, file_with(spare(8)), c.note(), 4);
  Seating upgraded(0, kA, file_with(spare()), std::nullopt, 5);
  upgraded.belong_to(kGroup);
  Seating newcomer(2, kNewcomer, file_with(spare()), std::nullopt);
  newcomer.hear_peer(replaced.introduction());
  call(upgraded, newcomer);
  call(replaced, upgraded);
  EXPECT_TRUE(admits(upgraded, newcomer) && newcomer.holds_its_seat());
  EXPECT_FALSE(replaced.takes_part());
}

TEST_F(SeatsOfAGroup, OneReplicaThatWentBackLearnsThemAgain) {
  move_unled(a, spare());
  a.follow_log(5, true);
  Seating upgraded(1, kB, file(), std::nullopt, 5);
  upgraded.belong_to(kGroup);
  call(upgraded, a);
  EXPECT_EQ(upgraded.seats(), a.seats());
  EXPECT_EQ(a.seats().of[2].place, spare());
}

TEST_F(SeatsOfAGroup, AMissedReloadDoesNotUndoALaterMove) {
  move_unled(a, spare(8));
  move_unled(a, spare(9));
  b.hear_peer(a.introduction());
  Seating restarted(1, kB, file_with(spare(8)), b.note());
  EXPECT_FALSE(restarted.wishes()[2]);
  b.list(file_with(spare(8)));
  EXPECT_FALSE(b.wishes()[2]);
  EXPECT_TRUE(b.edit_was_passed_over(2));
  b.list(file_with(spare(9)));
  EXPECT_FALSE(b.edit_was_passed_over(2));
  b.list(file_with(spare(7)));
  EXPECT_TRUE(b.wishes()[2]);
}

void withdraw_a_move(Seating& seating) {
  seating.begin_move(2, spare());
  seating.rule_on(2, Ruling::kRejected);
  store(seating);
  seating.withdraw(2);
  store(seating);
}

TEST_F(SeatsOfAGroup, ADraftReturnsNeitherFromADiskNorFromAnEarlierEpoch) {
  a.begin_move(2, spare());
  b.follow_log(4, true);
  b.hear_peer(a.introduction());
  EXPECT_TRUE(admits(b, c));
  EXPECT_EQ(Seating(0, kA, file(), a.note()).seats(), b.seats());
  a.rule_on(2, Ruling::kApproved);
  b.hear_peer(Seating(0, kA, file(), a.note()).introduction());
  EXPECT_FALSE(admits(b, c));
}

TEST_F(SeatsOfAGroup, AReplicaThatRestartsKnowsWhereAnUnsettledSeatWas) {
  a.begin_move(2, spare());
  b.hear_peer(a.introduction());
  b.rule_on(2, Ruling::kRejected);
  StoredNote note;
  note.seating = b.note();
  Seating restarted(1, kB, file(), decode_note<StoredNote>(encode(note)).seating);
  restarted.withdraw(2);
  a.hear_peer(restarted.introduction());
  EXPECT_EQ(a.seats().of[2].place, file()[2]);
  EXPECT_TRUE(a.seats().of[2].settled);
}

TEST_F(SeatsOfAGroup, OnlyAReplicaThatStaysPassesARulingOn) {
  a.begin_move(2, spare());
  a.rule_on(2, Ruling::kApproved);
  c.hear_peer(a.introduction());
  b.hear_peer(c.introduction());
  b.hear_gateway(a.seats());
  ASSERT_EQ(b.seats().of[2].ruling(), Ruling::kNone);
  b.rule_on(2, Ruling::kRejected);
  b.hear_peer(a.introduction());
  EXPECT_EQ(b.seats().of[2].ruling(), Ruling::kApproved);
}

TEST_F(SeatsOfAGroup, AnEditOutlastsAWithdrawal) {
  a.list(file_with(spare()));
  withdraw_a_move(a);
  EXPECT_EQ(a.wishes()[2].value_or(Seat()).moves, a.seats().of[2].moves + 1);
}

TEST_F(SeatsOfAGroup, AnEditThatTookBackAForgottenDraftUndoesNoLaterMove) {
  a.list(file_with(spare()));
  a.begin_move(2, spare());
  a.list(file());
  a.forget_drafts();
  EXPECT_FALSE(a.wishes()[2]);
}

TEST_F(SeatsOfAGroup, ALogDoesNotSpeakForATenureThatItMissed) {
  move_unled(a, spare());
  Seating displaced(2, kC, file(), c.note());
  displaced.hear_peer(a.introduction());
  EXPECT_FALSE(displaced.take_missed_tenure());
  move_unled(a, file()[2]);
  SeatingNote of_0_7_0 = displaced.note();
  of_0_7_0.tenancy.reset();
  for (const SeatingNote& note : {c.note(), displaced.note(), of_0_7_0}) {
    Seating back(2, kC, file(), note);
    back.hear_peer(a.introduction());
    EXPECT_TRUE(back.take_missed_tenure());
    EXPECT_FALSE(Seating(2, kC, file(), back.note()).take_missed_tenure());
  }
}

TEST_F(SeatsOfAGroup, NorForAnotherSeat) {
  EXPECT_TRUE(Seating(2, kNewcomer, file(), b.note()).take_missed_tenure());
}

TEST_F(SeatsOfAGroup, ALogStillSpeaksAfterWithdrawalsOrAMoveOfItsDisk) {
  withdraw_a_move(a);
  withdraw_a_move(a);
  Seating back(2, kC, file(), c.note());
  call(a, back);
  EXPECT_TRUE(back.holds_its_seat() && !back.take_missed_tenure());
  Seating carried(2, kNewcomer, file_with(spare()), back.note());
  move_unled(a, spare());
  call(a, carried);
  EXPECT_TRUE(carried.holds_its_seat() && !carried.take_missed_tenure());
}

TEST_F(SeatsOfAGroup, SeatsFromBeforeTrustOrOfAnotherHistoryAreVoid) {
  const Lineage trusted{{{3 * kEpochsPerAge, 1}}};
  move_unled(a, spare());
  b.follow_history(trusted);
  b.hear_peer(a.introduction());
  b.hear_gateway(a.seats());
  EXPECT_TRUE(admits(b, c));

  Seating foreign(0, kA, file(), a.note());
  foreign.follow_history({{{9 * kEpochsPerAge, 2}}});
  b.hear_peer(foreign.introduction());
  EXPECT_TRUE(admits(b, c));

  a.hear_peer(b.introduction());
  EXPECT_EQ(a.seats(), b.seats());
}

TEST_F(SeatsOfAGroup, AnEditThatIsTakenBackMovesNothing) {
  a.list(file_with(spare()));
  a.list(file());
  EXPECT_FALSE(a.wishes()[2]);
}

TEST_F(SeatsOfAGroup, AnEarlierReleaseIsAHolderLikeAnyOther) {
  EXPECT_FALSE(a.admits(2, 0, file()[2]));
  a.find(2, a.seats().of[2], std::nullopt);
  store(a);
  EXPECT_TRUE(a.admits(2, 0, file()[2]));
  EXPECT_FALSE(admits(a, c));
  EXPECT_TRUE(Seating(0, kA, file(), std::nullopt).admits(2, 0, file()[2]));
}

TEST_F(SeatsOfAGroup, AnotherGroupsSeatsCountForNothing) {
  move_unled(a, spare());
  Seating other(1, kNewcomer, file(), std::nullopt);
  other.hear_gateway(a.seats());
  EXPECT_EQ(other.seats().of[2].place, file()[2]);
  other.hear_peer(a.introduction());
  EXPECT_EQ(other.seats().of[2].place, spare());
  other.belong_to(kGroup + 1);
  other.hear_peer(a.introduction());
  other.hear_gateway(a.seats());
  EXPECT_EQ(other.seats().of[2].place, file()[2]);
}

TEST_F(SeatsOfAGroup, TheNoteKeepsThem) {
  a.list(file_with(spare()));
  StoredNote note;
  note.seating = a.note();
  EXPECT_EQ(decode_note<StoredNote>(encode(note)).seating, a.note());
}

TEST_F(SeatsOfAGroup, AMoveThatOnlyADeadPrimaryKnewOustsNobodyAtItsReturn) {
  a.follow_log(3, true);
  a.begin_move(2, spare());
  store(a);
  for (Seating* each : {&b, &c}) each->follow_log(4, true);

  Seating returned(0, kA, file(), a.note(), 3);
  call(returned, b);
  call(returned, c);
  EXPECT_TRUE(b.holds_its_seat());
  EXPECT_TRUE(c.holds_its_seat());
}

}  // namespace
}  // namespace understudy::replica
