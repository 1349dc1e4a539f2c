// The connections and datagrams that the server itself begins.
#include <gtest/gtest-spi.h>

#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const IpEndpoint kOwn{kServer.address, 50000};
const IpEndpoint kPeer{in_family(0x0a000005), 389};
constexpr uint32_t kIsn = UINT32_MAX - 1;
const Flow kFlow{kOwn, kPeer};

class Outbound : public Story {
 protected:
  Outbound() {
    syn = {kPeer, kOwn, 77, kIsn + 1, kSyn | kAck, 60000, kMss};
    syn.timestamps = {4242};
    server_isn = kIsn;
    server = [this](Streams&, const Streams::Changes& changes) {
      for (const Streams::Changes::Dial& dial : changes.dials) {
        id = dial.id;
        outcomes.push_back(dial.error);
      }
      for (const Streams::Changes::Datagram& datagram : changes.datagrams) {
        if (datagram.error != 0) outcomes.push_back(datagram.error);
        if (datagram.error == 0) answers.emplace_back(text_of(datagram.bytes));
      }
    };
  }

  size_t syns(Route route = 0) {
    hear(route);
    for (const Segment& segment : heard) EXPECT_TRUE(segment.opens() && segment.sequence == kIsn);
    return heard.size();
  }

  void dial(uint32_t user_timeout_ms = 0) {
    streams.dial(kFlow, kIsn, user_timeout_ms);
    settle();
    ASSERT_EQ(syns(), 1);
  }

  void dial_and_connect() {
    dial();
    receive(syn);
    ASSERT_EQ(settle_and_hear(), "ack 0");
  }

  void report(Unreachable::What what, std::optional<uint32_t> sequence = kIsn) {
    Bytes batch;
    append_unreachable(batch, {kOwn, kPeer, sequence, what});
    receive(batch);
    settle();
  }

  // With three gateways.
  std::vector<Route> routes_used() {
    std::vector<Route> used;
    Pieces batch;
    stack().run_timers(now, std::array<Route, 3>{1, 2, 3});
    stack().transmit([&](Route route) { return used.push_back(route), &batch; }, now);
    return used;
  }

  void post(const std::string& text) {
    EXPECT_TRUE(streams.send_datagram(kFlow, copy_of(bytes_of(text))).is_taken);
    settle();
  }

  std::vector<std::string> datagrams() {
    std::vector<std::string> texts;
    for_each_packet(transmit(), [&](ByteView packet) {
      const auto datagram = std::get<Datagram>(parse_packet(packet));
      EXPECT_TRUE(datagram.source == kOwn && datagram.destination == kPeer);
      texts.emplace_back(text_of(datagram.payload));
    });
    return texts;
  }

  void answer(const std::string& text, IpEndpoint from = kPeer) {
    Bytes batch;
    append_datagram(batch, {from, kOwn, bytes_of(text)}, 0);
    receive(batch);
  }

  std::vector<int> outcomes;
  std::vector<std::string> answers;
};

TEST_F(Outbound, TheAnswerIsAcknowledgedOnlyOnceCommitted) {
  dial();
  receive(syn);
  propose();
  EXPECT_EQ(hear(), "");
  commit();
  EXPECT_EQ(hear(), "ack 0");
  EXPECT_EQ(heard[0].timestamps.value().echo, 4242);
  settle();
  EXPECT_THAT(outcomes, ElementsAre(0));
  EXPECT_EQ(say("bind"), "0..4 ack 0");
  exchange({0, "ok", 4});
  EXPECT_EQ(read(), "ok");
  EXPECT_EQ(stack().counters().connections, 0);
  EXPECT_EQ(stack().counters().outbound, 1);
}

// Linux finishes a handshake only with a segment that echoes a SYN-ACK, or nothing.
TEST_F(Outbound, OnlyASynAckIsEchoedUntilThePeerShowsThatItHasAccepted) {
  dial_and_connect();
  const auto echo = [this] { return heard.at(0).timestamps.value().echo; };
  const auto stall = [this] {
    stack().note_stall(std::array{Route{0}}, now);
    stack().note_return(std::array{Route{0}}, now += 40s);
  };
  stall();
  ASSERT_EQ(hear(), "probe ack 0");
  EXPECT_EQ(exchange({.timestamps = Timestamps{44242}}), "ack 0");
  EXPECT_EQ(echo(), 0) << "the first SYN-ACK's would be timed";
  syn.timestamps = {45000};
  receive(syn);
  EXPECT_EQ(hear(), "ack 0");
  EXPECT_EQ(echo(), 45000);

  stall();
  while (after(261ms) == "probe ack 0") EXPECT_EQ(echo(), 45000);
  EXPECT_EQ(echo(), 45000);
  exchange({.data = filler(3000), .timestamps = Timestamps{50000}});
  EXPECT_EQ(echo(), 50000);
}

TEST_F(Outbound, APeerIsNotEchoedATimestampFromBeforeAStall) {
  dial_and_connect();
  now += 7s;
  syn.timestamps = {4242 + 7000};
  receive(syn);
  ASSERT_EQ(hear(), "ack 0");
  EXPECT_EQ(heard[0].timestamps.value().echo, 4242 + 7000);
}

TEST_F(Outbound, AnAnswerThatAStallHeldUpIsTimedByNeitherEnd) {
  dial();
  now += 7s;
  receive(syn);
  stack().note_stall(std::array{Route{0}}, now);
  ASSERT_EQ(settle_and_hear(), "probe ack 0");
  ASSERT_EQ(exchange({.timestamps = Timestamps{11242}}), "ack 0");
  EXPECT_EQ(heard[0].timestamps.value().echo, 0);
  say("lost");
  EXPECT_EQ(after(1100ms), "0..4 ack 0");
}

TEST_F(Outbound, ARepeatedSynAckIsAlsoAnsweredThroughOtherGateways) {
  dial_and_connect();
  stack().run_timers(now += 1s, std::array<Route, 2>{0, 1});
  receive(syn);
  EXPECT_EQ(hear(0), "ack 0");
  EXPECT_EQ(hear(1), "ack 0");
}

TEST_F(Outbound, ANewLeaderSendsTheSameSynAndResetsNoEarlyAnswer) {
  dial();
  receive(syn);
  propose();
  fail_over();
  receive(syn);
  settle();
  EXPECT_EQ(syns(), 1);
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "ack 0");
  EXPECT_THAT(outcomes, ElementsAre(0));
}

TEST_F(Outbound, ALeaderThatLearnsOfTheAnswerBeforeTheDialSendsNoSyn) {
  streams.dial(kFlow, kIsn);
  propose(), commit(), run(), leader_runs();
  EXPECT_EQ(syns(), 1);
  receive(syn);
  propose(), commit();
  fail_over(Old::kFollows);
  leader_runs();
  EXPECT_EQ(hear(), "ack 0");
  EXPECT_EQ(heard[0].timestamps.value().echo, 4242);
  settle();
  EXPECT_EQ(after(5s), "");
  EXPECT_THAT(outcomes, ElementsAre(0));
}

TEST_F(Outbound, AnAnswerThatAGatewayHeldIsAskedForAgain) {
  dial();
  now += 500ms;
  receive(syn, 0, true);
  settle();
  EXPECT_EQ(syns(), 1);
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(Outbound, ARepeatedAnswerIsAcknowledgedAgain) {
  dial_and_connect();
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "ack 0");
  EXPECT_THAT(outcomes, ElementsAre(0));
}

TEST_F(Outbound, OnlyAResetThatAcknowledgesTheSynRefuses) {
  dial();
  exchange({.flags = kRst});
  exchange({.ack = 1, .flags = kRst | kAck});
  report(Unreachable::What::kPort, kIsn + 1);
  EXPECT_THAT(outcomes, IsEmpty());
  exchange({.flags = kRst | kAck});
  EXPECT_THAT(outcomes, ElementsAre(ECONNREFUSED));
  fail_over();
  EXPECT_EQ(after(5s), "");
  EXPECT_TRUE(streams.is_free(kFlow));
}

TEST_F(Outbound, APeersEarlierConnectionIsReset) {
  dial();
  EXPECT_EQ(exchange({.ack = 900}), "rst");
  now += 1s;
  EXPECT_EQ(syns(), 1);
}

TEST_F(Outbound, SilenceTimesOutButAnOutageDoesNotCount) {
  dial();
  now += 1h;
  stack().excuse({}, 1h);
  for (int seconds = 0; seconds < 126; ++seconds) after(1s);
  EXPECT_THAT(outcomes, IsEmpty());
  after(1s);
  EXPECT_THAT(outcomes, ElementsAre(ETIMEDOUT));
  dial(300);
  after(300ms);
  EXPECT_THAT(outcomes, ElementsAre(ETIMEDOUT, ETIMEDOUT));
}

TEST_F(Outbound, AnAnswerToADialThatWasGivenUpIsReset) {
  dial();
  streams.hang_up(kFlow);
  settle();
  EXPECT_EQ(after(5s), "");
  receive(syn);
  EXPECT_EQ(settle_and_hear(), "rst");

  dial();
  receive(syn);
  streams.hang_up(kFlow);
  EXPECT_EQ(settle_and_hear(), "rst");
  settle();
  EXPECT_THAT(outcomes, IsEmpty());
  EXPECT_TRUE(streams.is_free(kFlow));
}

TEST_F(Outbound, ADialThatMeetsTheLastOnesConnectionFails) {
  dial();
  receive(syn);
  streams.hang_up(kFlow);
  streams.dial(kFlow, 5);
  EXPECT_EQ(settle_and_hear(), "rst");
  EXPECT_THAT(outcomes, ElementsAre(EADDRNOTAVAIL));
}

TEST_F(Outbound, ThePortsStayTakenThroughTimeWaitAndARestore) {
  dial_and_connect();
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 0");
  exchange({.ack = 1, .flags = kAck | kFin});
  fail_over();
  EXPECT_FALSE(streams.is_free(kFlow));
  after(61s);
  EXPECT_TRUE(streams.is_free(kFlow));
}

TEST_F(Outbound, NeitherATakeoverNorAnAbsentGatewayProlongsTimeWait) {
  dial_and_connect();
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 0");
  exchange({.ack = 1, .flags = kAck | kFin});
  after(40s);
  fail_over(Old::kFollows);
  stack().excuse(0, 19s);
  after(19s);
  EXPECT_FALSE(streams.is_free(kFlow));
  after(2s);
  EXPECT_TRUE(streams.is_free(kFlow));
}

TEST_F(Outbound, APortIsDrawnAgainOnlyOnceThePeerHasClosedToo) {
  EXPECT_TRUE(streams.may_draw(kFlow));
  dial_and_connect();
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "fin ack 0");
  exchange({.ack = 1});
  after(1s);
  EXPECT_TRUE(streams.may_dial(kFlow));
  EXPECT_FALSE(streams.may_draw(kFlow));
  exchange({.ack = 1, .flags = kAck | kFin});
  EXPECT_TRUE(streams.may_draw(kFlow));
}

TEST_F(Outbound, SynsTryTheGatewaysInTurnAndTheNextDialTakesTheOneThatWorked) {
  streams.dial(kFlow, kIsn);
  settle();
  EXPECT_THAT(routes_used(), ElementsAre(1));
  now += 1s;
  EXPECT_THAT(routes_used(), ElementsAre(2));
  send({.flags = kRst | kAck, .route = 1});
  settle();
  now += 1h;
  streams.dial(kFlow, kIsn);
  settle();
  EXPECT_THAT(routes_used(), ElementsAre(2));
}

// An expected failure: journal/bugs/mute-gateways-slow-a-first-dial.md.
TEST_F(Outbound, AFirstDialSoonGetsPastTwoMuteGateways) {
  streams.dial(kFlow, kIsn);
  settle();
  const Instant began = now;
  for (; std::ranges::count(routes_used(), 3) == 0; now += 10ms) ASSERT_LT(now - began, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(now - began, 1500ms), "began");
}

TEST_F(Outbound, PeersThatWereWrittenToLongAgoMakeRoomForANewOne) {
  for (uint32_t peer = 0; peer < 65536; ++peer) {
    ASSERT_TRUE(streams.send_datagram({kOwn, {in_family(0x0b000000 + peer), 514}}, {}).is_taken);
    if (peer % 256 != 255) continue;
    settle();
    transmit();
    now += 1min;
    transmit();
    now += 1min;
    settle();
  }
  const auto answer_from = [this](const IpEndpoint& peer) {
    Bytes batch;
    append_datagram(batch, {peer, kOwn, bytes_of(peer.text())}, 0);
    receive(batch);
    settle();
  };
  const auto peer = [](uint32_t number) { return IpEndpoint{in_family(0x0b000000 + number), 514}; };
  EXPECT_FALSE(streams.send_datagram({kOwn, peer(0)}, {}).forgotten);
  answer_from(peer(1));
  fail_over();
  const Streams::Sent sent = streams.send_datagram(kFlow, {});
  EXPECT_TRUE(sent.is_taken);
  EXPECT_EQ(sent.forgotten, (Flow{kOwn, peer(2)}));
  settle();
  for (const IpEndpoint& each : {peer(0), peer(2), kPeer}) answer_from(each);
  EXPECT_THAT(answers, ElementsAre(peer(1).text(), peer(0).text(), kPeer.text()));
}

TEST_F(Outbound, APeerIsUnreachableOnlyIfEveryGatewayFindsItSo) {
  streams.dial(kFlow, kIsn);
  settle();
  for (const Route route : {1, 2, 3}) {
    EXPECT_THAT(outcomes, IsEmpty());
    EXPECT_THAT(routes_used(), ElementsAre(route));
    report(Unreachable::What::kHost);
  }
  EXPECT_THAT(outcomes, ElementsAre(EHOSTUNREACH));
}

TEST_F(Outbound, AProbeIsResetAndNeverLogged) {
  stack().probe(kPeer, now);
  hear();
  EXPECT_EQ(stack().reach_of(kPeer), Reach::kSilent);
  syn.destination = heard.at(0).source;
  syn.acknowledgment = heard.at(0).sequence + 1;
  receive(syn);
  EXPECT_EQ(hear(), "rst");
  EXPECT_EQ(stack().reach_of(kPeer), Reach::kOpen);
  EXPECT_EQ(stack().pending_event_bytes(), 0);
}

TEST_F(Outbound, ANewLeaderRepeatsOnlyTheDatagramsThatMayNotHaveLeft) {
  post("old");
  EXPECT_THAT(datagrams(), ElementsAre("old"));
  now += 100ms;
  post("recent");
  EXPECT_THAT(datagrams(), ElementsAre("recent"));
  post("unsent");
  fail_over();
  EXPECT_EQ(stack().deadline(), Instant());
  EXPECT_THAT(datagrams(), ElementsAre("recent", "unsent"));
  EXPECT_THAT(datagrams(), IsEmpty());
}

TEST_F(Outbound, OnlyAPeerThatWasWrittenToIsHeard) {
  post("question");
  answer("stranger", {kPeer.address, 390});
  EXPECT_EQ(stack().pending_event_bytes(), 0);
  answer("first");
  settle();
  fail_over();
  answer("stranger", {kPeer.address, 390});
  answer("");
  settle();
  streams.forget_peers(kOwn);
  answer("late");
  settle();
  EXPECT_THAT(answers, ElementsAre("first", ""));
}

TEST_F(Outbound, ADamagedDatagramIsDroppedAndOneThatCameBackIsReported) {
  post("question");
  Bytes batch;
  append_datagram(batch, {kPeer, kOwn, bytes_of("odd")}, 0);
  batch.back() ^= 1;
  receive(batch);
  report(Unreachable::What::kPort, {});
  EXPECT_THAT(answers, IsEmpty());
  EXPECT_THAT(outcomes, ElementsAre(ECONNREFUSED));
}

TEST_F(Outbound, DatagramsAreBoundedBothWays) {
  size_t taken = 0;
  while (taken < 1000 && streams.send_datagram(kFlow, Bytes(60 * kKiB)).is_taken) ++taken;
  EXPECT_LT(taken, 200);
  settle();
  EXPECT_EQ(datagrams().size(), taken);
  after(100ms);
  post("again");
  for (int i = 0; i < 1000; ++i) answer(filler(1000));
  EXPECT_LT(stack().pending_event_bytes(), 300 * kKiB);
}

TEST_F(Outbound, ADialTakesOverFromTimeWaitOnlyWithTimestampsAndBeginsBeyondIt) {
  dial_and_connect();
  for (const bool has_timestamps : {true, false}) {
    streams.close(id);
    EXPECT_EQ(settle_and_hear(), "fin ack 0");
    EXPECT_FALSE(streams.may_dial(kFlow));
    exchange({.ack = 1, .flags = kAck | kFin});
    fail_over();
    ASSERT_EQ(streams.may_dial(kFlow), has_timestamps);
    if (!has_timestamps) break;
    streams.dial(kFlow, kIsn);
    settle_and_hear();
    ASSERT_TRUE(heard.at(0).opens() && precedes(to_wire(kIsn, 1), server_isn));
    syn = {kPeer, kOwn, 99'999, server_isn + 1, kSyn | kAck, 60000, kMss};
    receive(syn);
    EXPECT_EQ(settle_and_hear(), "ack 0");
  }
  EXPECT_THAT(outcomes, ElementsAre(0, 0));
}

}  // namespace
}  // namespace understudy::tcp
