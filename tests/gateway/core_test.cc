#include "gateway/core.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <random>

#include "tests/gateway/packets.h"

namespace understudy::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Numbers = std::vector<uint32_t>;

constexpr GroupId kGroup = 77;

// Starts with replica 0 serving epoch 3, under a lease.
class GatewayCore : public testing::Test, Core::Ports {
 protected:
  GatewayCore() {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      core.set_control_link(slot, true);
      core.set_data_link(slot, true);
    }
    core.publish({});
    client_sends(packet(1, 0, 0, tcp::kSyn));
    core.publish(PortSet::all());
    resets.clear();
    grant(0, 3, true);
    grant(1, 3);
    pass(0ms);
  }

  void send_report(Slot, const link::Report& sent) override { report = sent; }
  bool data_link_has_room(Slot) override { return room > 0; }
  link::Delivery delivery_to(Slot) override { return {}; }
  void send_trial(Slot, const link::Trial&) override {}
  void send_inbound(Slot slot, const link::Inbound& sent) override {
    --room;
    inbound = sent;
    for (const uint32_t number : numbers_in(sent.packets)) delivered.at(slot).push_back(number);
  }
  void pass_to_clients(const SharedBytes& packets) override { append(passed, packets); }
  void refuse_clients(ByteView packets) override { append(resets, packets); }

  void pass(Duration time) { core.run(now += time); }

  void grant(Slot slot, Epoch epoch, bool serving = false, uint64_t log_bytes = 0) {
    core.receive(slot, link::Grant{report.serial, group, epoch, true, serving, log_bytes}, now);
  }

  void take_over(Epoch epoch, uint64_t log_bytes = 0) {
    grant(epoch % kReplicas, epoch, true, log_bytes);
    grant((epoch + 1) % kReplicas, epoch);
    pass(0ms);
  }

  void client_sends(const Bytes& bytes) {
    core.receive_from_client(bytes, now);
    pass(0ms);
  }

  // Returns whether the packet reached the clients.
  bool primary_sends(Epoch epoch, Stamp stamp = {}, uint64_t settled = 0) {
    Bytes batch;
    append_packet(batch, packet(1, 1));
    core.receive(epoch % kReplicas, link::Outbound{epoch, stamp, settled, 0, Pieces(batch)}, now);
    pass(0ms);
    return !std::exchange(passed, {}).empty();
  }

  Instant now = Instant() + 1h;
  Core core{kVirtual, *this, now};
  GroupId group = kGroup;
  link::Report report;
  link::Inbound inbound;
  std::array<Numbers, kReplicas> delivered;
  Bytes passed;
  Bytes resets;
  int64_t room = INT32_MAX;
};

TEST_F(GatewayCore, FencesAnOldEpochAsSoonAsAnyReplicaNamesANewOne) {
  EXPECT_TRUE(primary_sends(3));
  grant(2, 4);
  EXPECT_FALSE(primary_sends(3));
  EXPECT_EQ(report.epoch, 4);
  EXPECT_TRUE(primary_sends(4));
}

class GatewaySeats : public GatewayCore {
 protected:
  GatewaySeats() {
    core.list(file);
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      seats.of.at(slot) = {.tenure = 1, .holder = slot + 1U, .place = file.at(slot)};
    }
  }

  void grant_with(Slot slot, const Seats& known, Epoch age = 0) {
    link::Grant grant{report.serial, kGroup, age + 3, true, slot == 0};
    grant.seats.value = known;
    grant.holder.value = slot + 1;
    core.receive(slot, grant, now);
  }

  Places file{Place{"a", {1, 7400}}, Place{"b", {2, 7400}}, Place{"c", {3, 7400}}};
  const Place spare{"c", {9, 7400}};
  Seats seats{kGroup};
};

TEST_F(GatewaySeats, ADisplacedHolderGrantsNoLeaseAndIsToldWhy) {
  Seats later = seats;
  later.of[2] = {.tenure = 2, .holder = 9, .place = file[2]};
  now += link::kLease;
  client_sends(packet(1, 7));
  grant_with(0, later);
  grant_with(2, seats);
  EXPECT_FALSE(primary_sends(3));
  EXPECT_EQ(report.seats.value, later);
  grant_with(1, seats);
  EXPECT_TRUE(primary_sends(3));
}

TEST_F(GatewaySeats, MovesFromBeforeTrustAreVoid) {
  Seats given_up = seats;
  given_up.of[2] = {.moves = 1, .place = spare};
  grant_with(1, given_up);
  grant_with(0, seats, 3 * kEpochsPerAge);
  EXPECT_EQ(core.place_of(2), file[2]);
  grant_with(1, given_up);
  EXPECT_EQ(core.place_of(2), file[2]);
}

TEST_F(GatewaySeats, AMoveOutweighsTheFileAndAnEditOutweighsOnlySilence) {
  seats.of[2] = {.moves = 1, .place = spare};
  grant_with(1, seats);
  core.list(file);
  EXPECT_EQ(core.place_of(2), spare);
  file[2].address.port = 7401;
  core.list(file);
  EXPECT_EQ(core.place_of(2), file[2]);
  grant_with(0, seats);
  EXPECT_EQ(core.place_of(2), spare);
}

TEST_F(GatewaySeats, AGroupThatIsFormedAnewHasItsOwn) {
  seats.of[2] = {.moves = 1, .place = spare};
  grant_with(1, seats);
  seats = {kGroup + 1};
  for (const Slot slot : {0, 1}) {
    core.receive(slot, link::Grant{.group = seats.group, .counts = true, .seats = {seats}}, now);
  }
  EXPECT_EQ(core.place_of(2), file[2]);
}

TEST_F(GatewayCore, AcknowledgesAnEpochOnlyOnItsWinnersWord) {
  grant(2, 4);
  pass(0ms);
  EXPECT_EQ(report.acknowledged, 0);
  core.receive(1, link::Grant{.group = kGroup, .epoch = 4, .counts = true, .leads = true}, now);
  pass(0ms);
  EXPECT_EQ(report.acknowledged, 4);
}

TEST_F(GatewayCore, ALeaseRunsFromTheAskingAndNeedsTwoReplicasThatCount) {
  const Instant asked = now;
  const uint64_t serial = report.serial;
  const Duration term = report.term;
  pass(term - 1ms);
  for (const Slot slot : {0, 1})
    core.receive(slot, link::Grant{serial, kGroup, 3, true, slot == 0}, now);
  EXPECT_EQ(core.lease_end(), asked + term);
  EXPECT_TRUE(primary_sends(3));
  pass(1ms);
  grant(0, 3, true);
  core.receive(1, link::Grant{report.serial, kGroup, 3, false, false}, now);
  core.receive(2, link::Grant{report.serial, kGroup + 1, 3, true, false}, now);
  core.receive(2, link::Grant{report.serial + 1, kGroup, 3, true, false}, now);
  EXPECT_FALSE(primary_sends(3));
  grant(1, 3);
  EXPECT_TRUE(primary_sends(3));
}

TEST_F(GatewayCore, HoldsNoLeaseWhileItHasNothingToPass) {
  for (int i = 0; i < 5; ++i) {
    pass(link::kLeaseRenewal);
    take_over(3);
  }
  EXPECT_EQ(report.term, 0ns);
  EXPECT_LE(core.lease_end(), now);
  EXPECT_TRUE(core.service().goes_on(now));
  client_sends(packet(1, 7));
  EXPECT_THAT(delivered[0], ElementsAre(7)) << "a request does not wait for the lease";
  EXPECT_EQ(report.term, link::kShortestLease);
}

class RestingGateway : public GatewayCore {
 protected:
  RestingGateway() {
    for (int left = 10; left > 0 && !core.rests(); --left) {
      pass(link::kLeaseRenewal);
      answer({0, 1, 2});
    }
  }

  void answer(std::initializer_list<Slot> slots, bool rests = true) {
    for (const Slot slot : slots) {
      link::Grant grant{report.serial, kGroup, 3, true, slot == 0};
      grant.rests = rests;
      core.receive(slot, grant, now);
    }
    pass(0ms);
  }
};

TEST_F(RestingGateway, StaysServedBetweenReportsAndWakesForAClient) {
  const uint64_t serial = report.serial;
  pass(800ms);
  EXPECT_EQ(report.serial, serial);
  EXPECT_TRUE(core.service().goes_on(now));
  client_sends(packet(1, 7));
  EXPECT_THAT(delivered[0], ElementsAre(7));
  EXPECT_FALSE(report.calm);
  EXPECT_FALSE(core.has_contact(now + link::kLease));
  pass(kRefuseAfter);
  EXPECT_TRUE(core.refusing());
}

TEST_F(RestingGateway, RefusesOnTimeIfNoMajorityAnswersAfterTheRest) {
  pass(1s);
  answer({0});
  pass(kRefuseAfter - 1s);
  EXPECT_TRUE(core.refusing());
  EXPECT_LE(core.service().confirmed, now - kRefuseAfter);
}

TEST_F(RestingGateway, ConfirmsServiceInOneRoundTripOnceWoken) {
  pass(500ms);
  core.wake(now);
  pass(0ms);
  EXPECT_FALSE(report.calm);
  answer({0}, false);
  EXPECT_LE(core.service().confirmed, now - 500ms);
  answer({1}, false);
  EXPECT_EQ(core.service().confirmed, now);
}

TEST_F(RestingGateway, LeavesAMajorityItsTimeToElect) {
  pass(1s);
  answer({1, 2});
  pass(kRefuseAfter - 500ms);
  EXPECT_FALSE(core.refusing());
}

TEST_F(RestingGateway, WakesTheOthersIfOneReplicaDoesNotAnswer) {
  pass(1s);
  EXPECT_TRUE(report.calm);
  answer({1, 2});
  pass(link::kLeaseRenewal);
  EXPECT_FALSE(report.calm);
}

TEST_F(RestingGateway, ReportsAtOnceToAReplicaThatWakes) {
  const uint64_t serial = report.serial;
  pass(300ms);
  answer({1}, false);
  EXPECT_EQ(report.serial, serial + 1);
  EXPECT_FALSE(core.rests());
}

TEST_F(GatewayCore, OutputWaitsForALeaseButNotIntoAnotherEpochOrAnOutage) {
  pass(link::kShortestLease);
  EXPECT_FALSE(primary_sends(3));
  take_over(3);
  EXPECT_THAT(numbers_in(std::exchange(passed, {})), ElementsAre(1));

  pass(link::kShortestLease);
  EXPECT_FALSE(primary_sends(3));
  take_over(4);
  EXPECT_THAT(passed, IsEmpty());

  pass(link::kShortestLease);
  EXPECT_FALSE(primary_sends(4));
  pass(link::kLease + link::kLongStall);
  take_over(4);
  EXPECT_THAT(passed, IsEmpty());
}

TEST_F(GatewayCore, OutputOutlastsABriefLossOfContact) {
  pass(link::kShortestLease);
  EXPECT_FALSE(primary_sends(3));
  pass(link::kLease);
  ASSERT_FALSE(core.has_contact(now));
  EXPECT_FALSE(primary_sends(3, {{3, 10}, {9, 0xaa}}));
  take_over(3);
  EXPECT_THAT(numbers_in(passed), ElementsAre(1, 1));
  pass(link::kLeaseRenewal);
  EXPECT_EQ(report.stamp, (Stamp{{3, 10}, {9, 0xaa}}));
}

TEST_F(GatewayCore, AsksForALongerTermWhileGrantsComeLate) {
  pass(link::kLeaseRenewal);
  now += 100ms;
  take_over(3);
  EXPECT_EQ(report.term, link::kShortestLease + 200ms);
  for (int i = 0; i < 20; ++i) {
    take_over(3);
    EXPECT_TRUE(primary_sends(3));
    pass(link::kLeaseRenewal);
  }
  EXPECT_LT(report.term, link::kShortestLease + 1ms);
}

TEST_F(GatewayCore, ReportsWhatClientsMayHaveSeen) {
  EXPECT_FALSE(report.witness);
  primary_sends(3, {{3, 10}, {9, 0xaa}});
  EXPECT_TRUE(report.witness);
  take_over(4);
  primary_sends(4, {{4, 12}, {8, 0xbb}});
  primary_sends(3, {{3, 99}, {99, 0xcc}});
  pass(link::kLeaseRenewal);
  EXPECT_EQ(report.stamp, (Stamp{{4, 12}, {9, 0xaa}}));
}

TEST_F(GatewayCore, ReportsALongStallAndItsEndAtOnce) {
  EXPECT_FALSE(report.stalled);
  pass(link::kLeaseBound + link::kLeaseRenewal);
  EXPECT_FALSE(report.stalled) << "a failover may take this long";
  pass(link::kLongStall);
  EXPECT_TRUE(report.stalled);
  take_over(4);
  EXPECT_FALSE(report.stalled);
}

TEST_F(GatewayCore, ANewPacketDoesNotPassForAHeldOne) {
  room = 0;
  client_sends(packet(1, 1));
  take_over(4);
  client_sends(packet(1, 2));
  room = 2;
  pass(0ms);
  EXPECT_THAT(delivered[1], ElementsAre(1, 2));
  EXPECT_FALSE(inbound.redelivered);
}

TEST_F(GatewayCore, GivesTheNextPrimaryWhatWasNotSettled) {
  client_sends(packet(1, 1));
  EXPECT_FALSE(inbound.redelivered);
  const uint64_t first = inbound.serial;
  client_sends(packet(1, 2));
  primary_sends(3, {}, first);
  grant(1, 4);
  client_sends(packet(1, 3));
  take_over(4);
  EXPECT_THAT(delivered[0], ElementsAre(1, 2));
  EXPECT_THAT(delivered[1], ElementsAre(2, 3));
  EXPECT_TRUE(inbound.redelivered);
  primary_sends(3, {}, inbound.serial);
  EXPECT_GT(core.held_bytes(), 0);
  primary_sends(4, {}, inbound.serial);
  EXPECT_EQ(core.held_bytes(), 0);
}

TEST_F(GatewayCore, RedeliversOverARedialledLink) {
  client_sends(packet(1, 1));
  core.set_data_link(0, false);
  client_sends(packet(1, 2));
  core.set_data_link(0, true);
  pass(0ms);
  EXPECT_THAT(delivered[0], ElementsAre(1, 1, 2));
}

TEST_F(GatewayCore, DropsWhatIsTooOldByTheClockOrByTheLog) {
  grant(0, 3, true, 1);
  client_sends(packet(1, 1));
  pass(121s);
  client_sends(packet(1, 2));
  take_over(4);
  EXPECT_THAT(delivered[1], ElementsAre(2));
  take_over(5, kGiB + 2);
  EXPECT_THAT(delivered[2], IsEmpty());
}

TEST_F(GatewayCore, KeepsYoungPacketsThatWaitedBehindOldOnes) {
  pass(10s);
  pass(10s);
  client_sends(packet(1, 1));
  pass(100s);
  client_sends(packet(2, 2));
  pass(21s);
  take_over(4);
  EXPECT_THAT(delivered[1], ElementsAre(2));
}

TEST_F(GatewayCore, AgesWhatCameBeforeAnyNewsFromTheFirstNews) {
  client_sends(packet(1, 1));
  take_over(4, 5 * kGiB);
  EXPECT_THAT(delivered[1], ElementsAre(1));
  EXPECT_EQ(inbound.horizon, 0);
  take_over(5, 6 * kGiB + 1);
  EXPECT_THAT(delivered[2], IsEmpty());
}

TEST_F(GatewayCore, APacketKeepsTheHorizonAtWhichItCame) {
  room = 0;
  for (const uint32_t horizon : {7, 8}) {
    core.receive(0, link::Outbound{.epoch = 3, .horizon = horizon}, now);
    client_sends(packet(1, horizon));
  }
  for (const uint32_t horizon : {7, 8}) {
    room = 1;
    pass(0ms);
    EXPECT_THAT(numbers_in(inbound.packets), ElementsAre(horizon));
    EXPECT_EQ(inbound.horizon, horizon);
  }
}

TEST_F(GatewayCore, NoClientHasALoopbackAddress) {
  client_sends(packet(1, 1, 0, tcp::kSyn, 0x7f00'0002));
  client_sends(packet(1, 2, 0, tcp::kSyn));
  EXPECT_THAT(delivered[0], ElementsAre(2));
}

TEST_F(GatewayCore, NewsDoesNotVouchForPacketsThatWaitedUnread) {
  core.receive(0, link::Outbound{.epoch = 3, .log_bytes = 1, .horizon = 7}, now);
  core.note_unread(true);
  core.receive(0, link::Outbound{.epoch = 3, .log_bytes = kGiB, .horizon = 8}, now);
  client_sends(packet(1, 1));
  EXPECT_EQ(inbound.horizon, 7);
  core.note_unread(false);
  client_sends(packet(1, 2));
  EXPECT_EQ(inbound.horizon, 8);
  take_over(4, kGiB + 2);
  EXPECT_THAT(delivered[1], ElementsAre(2));
}

TEST_F(GatewayCore, RefusesOnlyNewConnectionsAndOnlyAfterAWhile) {
  for (int i = 0; i < 10; ++i) {
    grant(1, 4);
    grant(2, 4);
    pass(kRefuseAfter / 10 - 100us);
  }
  client_sends(packet(1, 100, 0, tcp::kSyn));
  client_sends(packet(2, 200));
  EXPECT_LE(core.deadline(), now + 1ms);
  pass(1ms);
  client_sends(packet(2, 201));
  EXPECT_THAT(resets, IsEmpty());
  client_sends(packet(3, 300, 0, tcp::kSyn));
  const auto reset = tcp::parse_segment(ByteView(resets).subspan(sizeof(uint32_t)));
  ASSERT_TRUE(reset && reset->has(tcp::kRst));
  EXPECT_EQ(reset->acknowledgment, 301);
  take_over(4);
  client_sends(packet(3, 300, 0, tcp::kSyn));
  EXPECT_THAT(delivered[1], ElementsAre(200, 201, 300));
}

// An expected failure: journal/bugs/lone-gateway-refuses-for-a-live-group.md
TEST_F(GatewayCore, RefusesNobodyWhileAMajorityServesOutOfItsHearing) {
  pass(10s);
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(resets, IsEmpty()), "resets");
}

TEST_F(GatewayCore, RefusesNobodyWhileItsOwnLinksComeBack) {
  pass(10s);
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(kTimeToRedial - 1ms);
  grant(1, 3);
  client_sends(packet(2, 200, 0, tcp::kSyn));
  pass(kTimeToRedial - 1ms);
  take_over(3);
  EXPECT_THAT(resets, IsEmpty());
  EXPECT_THAT(delivered[0], ElementsAre(100, 200));
}

TEST_F(GatewayCore, AllowsLongerToDialAfterItsOwnFreeze) {
  pass(8s);
  core.note_freeze(now);
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(550ms);
  take_over(3);
  EXPECT_THAT(resets, IsEmpty());
  EXPECT_THAT(delivered[0], ElementsAre(100));
}

TEST_F(GatewayCore, RefusesNobodyWhenItReturnsTogetherWithABackup) {
  for (int i = 0; i < 30; ++i) {
    pass(link::kLeaseRenewal);
    grant(1, 3);
  }
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(kTimeToRedial - 1ms);
  take_over(3);
  EXPECT_THAT(resets, IsEmpty());
  EXPECT_THAT(delivered[0], ElementsAre(100));
}

TEST_F(GatewayCore, RefusesNobodyWhileAPrimaryServesAndOnlyTheLeaseIsMissing) {
  for (int i = 0; i < 30; ++i) {
    pass(link::kLeaseRenewal);
    grant(0, 3, true);
  }
  client_sends(packet(1, 100, 0, tcp::kSyn));
  take_over(3);
  EXPECT_THAT(resets, IsEmpty());
  EXPECT_THAT(delivered[0], ElementsAre(100));
}

TEST_F(GatewayCore, RefusesInTheEndWhenNoReplicaAnswers) {
  pass(10s);
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(kTimeToRedial - 1ms);
  EXPECT_THAT(resets, IsEmpty());
  EXPECT_EQ(core.deadline(), now + 1ms);
  pass(1ms);
  EXPECT_EQ(numbers_in(resets).size(), 1);
  take_over(3);
  EXPECT_THAT(delivered[0], IsEmpty());
}

TEST_F(GatewayCore, GoesOnRefusingWhenTheLastReplicasLinkStalls) {
  for (int i = 0; i < 30; ++i) {
    pass(i < 29 ? link::kLeaseRenewal : 600ms);
    client_sends(packet(1, 1));
    grant(1, 3);
  }
  client_sends(packet(2, 100, 0, tcp::kSyn));
  EXPECT_EQ(numbers_in(resets).size(), 1);
}

TEST_F(GatewayCore, RefusesNobodyWhileTheGroupServesOthers) {
  const std::vector<std::function<void()>> words{
      [&] { core.note_service_elsewhere(now); }, [&] { grant(0, 3, true); },
      [&] { core.receive(1, link::Grant{.group = kGroup, .epoch = 3, .served = true}, now); }};
  for (const auto& word : words) {
    for (uint32_t i = 0; i < 30; ++i) {
      word();
      pass(link::kLeaseRenewal);
      client_sends(packet(1, i, 0, tcp::kSyn));
    }
  }
  EXPECT_THAT(resets, IsEmpty());
  for (uint32_t i = 0; i < 3; ++i) {
    pass(kRefuseAfter / 3);
    client_sends(packet(1, i));
  }
  resets.clear();
  client_sends(packet(2, 100, 0, tcp::kSyn));
  EXPECT_EQ(numbers_in(resets).size(), 1);
}

TEST_F(GatewayCore, NeverRefusesACopyOfASynThatWasCommitted) {
  client_sends(packet(1, 100, 0, tcp::kSyn));
  primary_sends(3, {}, inbound.serial);
  for (int i = 0; i < 10; ++i) {
    pass(500ms);
    client_sends(packet(1, 100, 0, tcp::kSyn));
  }
  EXPECT_THAT(resets, IsEmpty());
  client_sends(packet(1, 101, 0, tcp::kSyn));
  EXPECT_EQ(numbers_in(resets).size(), 1);
}

TEST_F(GatewayCore, RefusesOnTimeWhenItHearsClientsAndNoReplica) {
  for (uint32_t i = 0; i < 3; ++i) {
    pass(kRefuseAfter / 3);
    client_sends(packet(1, i));
  }
  client_sends(packet(2, 100, 0, tcp::kSyn));
  EXPECT_EQ(numbers_in(resets).size(), 1);
}

TEST_F(GatewayCore, AllowsDistantReplicasLongerToBeDialledAgain) {
  for (int i = 0; i < 3; ++i) {
    pass(link::kLeaseRenewal);
    now += 100ms;
    grant(1, 3);
  }
  pass(10s);
  client_sends(packet(1, 100, 0, tcp::kSyn));
  pass(kTimeToRedial + 4 * 100ms - 1ms);
  EXPECT_THAT(resets, IsEmpty());
  pass(1ms);
  EXPECT_EQ(numbers_in(resets).size(), 1);
}

TEST_F(GatewayCore, SmallFlowsOvertakeBulkOnesButNotForEver) {
  room = 0;
  client_sends(packet(1, 1, 60000));
  client_sends(packet(1, 2));
  client_sends(packet(2, 3));
  room = 1;
  pass(1s);
  take_over(3);
  EXPECT_THAT(delivered[0], ElementsAre(3));
  client_sends(packet(2, 4));
  room = 2;
  pass(0ms);
  EXPECT_THAT(delivered[0], ElementsAre(3, 1, 2, 4));
}

TEST_F(GatewayCore, HoldsNoMoreThanItsLimitAndKeepsRoomForSmallFlows) {
  core.set_held_bytes_limit(kMiB);
  for (uint32_t i = 0; i < 100; ++i) client_sends(packet(1, i, 30000));
  EXPECT_LE(core.held_memory(), kMiB);
  EXPECT_GT(core.counters().packets_dropped, 60);
  client_sends(packet(2, 1000));
  EXPECT_EQ(delivered[0].back(), 1000);
}

TEST_F(GatewayCore, SendsBulkFromWhereItWasRead) {
  for (uint32_t i = 0; i < 20; ++i) {
    const Bytes bytes = packet(1, i, 60000);
    const MutableBytes place = core.room_for_packet().first(bytes.size());
    std::ranges::copy(bytes, place.begin());
    core.receive_from_client(place, now);
    pass(0ms);
    ASSERT_EQ(inbound.packets.end(), place.data() + place.size());
    ASSERT_EQ(delivered[0].back(), i);
  }
}

TEST_F(GatewayCore, CountsAWholeBlockUntilItsLastBatchIsSettled) {
  std::vector<uint64_t> serials;
  for (uint32_t i = 0; i < 5; ++i) {
    client_sends(packet(1, i, 60000));
    serials.push_back(inbound.serial);
  }
  primary_sends(3, {}, serials[2]);
  EXPECT_LT(core.held_bytes(), 128 * kKiB);
  EXPECT_GE(core.held_memory(), 512 * kKiB);
  primary_sends(3, {}, serials[4]);
  EXPECT_EQ(core.held_memory(), 256 * kKiB);
}

TEST_F(GatewayCore, StartsOverWhenTwoReplicasNameAnotherGroup) {
  take_over(31);
  primary_sends(31, {{31, 500}, {500, 1}});
  client_sends(packet(1, 1));
  group = kGroup + 1;
  grant(0, 3, true);
  EXPECT_FALSE(primary_sends(3));
  take_over(3);
  EXPECT_EQ(report.stamp, Stamp());
  EXPECT_THAT(delivered[0], IsEmpty());
  EXPECT_TRUE(primary_sends(3));
}

TEST_F(GatewayCore, KeepsItsGroupWhileThoseThatNameAnotherDoNotCount) {
  take_over(31);
  primary_sends(31, {{31, 500}, {500, 1}});
  for (const Slot slot : {0, 2})
    core.receive(slot, link::Grant{.group = kGroup + 1, .epoch = 3}, now);
  now += link::kLeaseRenewal;
  core.run(now);
  EXPECT_EQ(report.group, kGroup);
  EXPECT_EQ(report.stamp.committed, (Position{31, 500}));
}

TEST_F(GatewayCore, ForgetsWhatClientsSawBeforeATrustThatItMissed) {
  take_over(31);
  primary_sends(31, {{31, 500}, {500, 1}});
  take_over(kEpochsPerAge + 2);
  EXPECT_EQ(report.stamp, Stamp());
}

TEST_F(GatewayCore, LeavesItsHistoryOnlyForTwoReplicasThatCount) {
  const auto hear = [&](Slot slot, Epoch age, uint64_t id, bool counts) {
    const Lineage lineage{{{age * kEpochsPerAge, id}}};
    core.receive(
        slot,
        link::Grant{
            .group = kGroup, .epoch = lineage.age(), .counts = counts, .lineage = {lineage}},
        now);
    now += link::kLeaseRenewal;
    core.run(now);
    return report.epoch / kEpochsPerAge;
  };
  EXPECT_EQ(hear(0, 5, 1, true), 5);
  EXPECT_EQ(hear(1, 5, 1, true), 5);
  EXPECT_EQ(hear(2, 9, 2, true), 5);
  EXPECT_EQ(hear(1, 9, 2, false), 5);
  EXPECT_EQ(hear(1, 3, 3, true), 5);
  EXPECT_EQ(hear(2, 3, 3, true), 3);
  EXPECT_EQ(report.lineage.value, (Lineage{{{3 * kEpochsPerAge, 3}}}));
}

TEST_F(GatewayCore, NoClientComesFromLoopback) {
  client_sends(packet(1, 1, 10, tcp::kAck, IpAddress::parse(tcp::kOverIpv6 ? "::1" : "127.0.0.1")));
  EXPECT_EQ(core.held_bytes(), 0);
}

TEST_F(GatewayCore, IgnoresWhatIsNotForTheGroup) {
  Bytes elsewhere = packet(1, 1);
  elsewhere[kOffloadHeaderSize + tcp::ip_header_size(kVirtual) - 1] ^= 1;
  client_sends(elsewhere);
  client_sends(Bytes(100, 0x60));
  EXPECT_EQ(core.held_bytes(), 0);
}

TEST_F(GatewayCore, EveryFlowArrivesWholeAndInOrderThroughFailovers) {
  constexpr uint32_t kFlows = 8;
  std::mt19937 random(1);
  std::array<uint32_t, kFlows> sent{};
  std::array<uint32_t, kFlows> committed{};
  std::array<uint32_t, kFlows> expected{};
  Epoch epoch = 3;
  const auto check_deliveries = [&] {
    for (const uint32_t number : std::exchange(delivered[epoch % kReplicas], {})) {
      ASSERT_EQ(number / kFlows, expected[number % kFlows]++);
    }
  };
  for (int step = 0; step < 20'000; ++step) {
    const uint32_t flow = random() % kFlows;
    core.receive_from_client(packet(flow, sent[flow]++ * kFlows + flow, random() % (2 << 2 * flow)),
                             now);
    room = random() % 4 == 0;
    pass(std::chrono::milliseconds(random() % 10));
    take_over(epoch);
    check_deliveries();
    room = 0;
    if (random() % 20 == 0 && inbound.epoch == epoch) {
      committed = expected;
      primary_sends(epoch, {}, inbound.serial);
    } else if (random() % 100 == 0) {
      expected = committed;
      take_over(++epoch);
    }
  }
  room = INT32_MAX;
  pass(0ms);
  check_deliveries();
  EXPECT_EQ(expected, sent);
}

}  // namespace
}  // namespace understudy::gateway
