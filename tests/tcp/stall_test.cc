// What a client hears after a long stall, and what our own timers make of one.
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Stall : public Story {
 protected:
  Stall() { syn.timestamps = {1, 0}; }

  void stall(Route route = 0) { stack().note_stall(std::array{route}, now += 3s); }
  uint32_t echo() const { return heard.at(0).timestamps.value().echo; }
  static Timestamps at(uint32_t time) { return {time, 0}; }
};

TEST_F(Stall, OneAcknowledgmentCoversAllThatWasHeldAndEchoesANewTimestamp) {
  connect();
  fail_over();
  stall();
  EXPECT_EQ(hear(), "probe ack 0");
  EXPECT_EQ(exchange({.data = filler(3000), .timestamps = at(10), .redelivered = true}), "");
  EXPECT_EQ(exchange({.at = 3000, .timestamps = at(11), .redelivered = true}), "");
  send({.at = 3000, .data = filler(3000), .timestamps = at(12)});
  send({.at = 6000, .timestamps = at(3000)});
  EXPECT_EQ(hear(), "") << "the rest is not committed";
  EXPECT_EQ(settle_and_hear(), "ack 6000");
  EXPECT_EQ(echo(), 3000);
  EXPECT_EQ(exchange({.at = 6000, .data = filler(3000), .timestamps = at(3001)}), "ack 9000");
  EXPECT_EQ(echo(), 3001);
}

TEST_F(Stall, AHandshakeAcrossItIsGivenNoOldEcho) {
  const std::vector<std::function<void()>> outages{[&] { fail_over(); },
                                                   [&] {
                                                     stall();
                                                     stack().note_return(std::array{Route{0}}, now);
                                                   }};
  for (const auto& outage : outages) {
    ++syn.source.port;
    for (const uint32_t time : {1, 1001}) {
      syn.timestamps = at(time);
      receive(syn);
      ASSERT_EQ(settle_and_hear(), "syn ack 0");
      EXPECT_EQ(echo(), time);
    }
    outage();
    ASSERT_EQ(settle_and_hear(), "syn ack 0");
    EXPECT_EQ(echo(), 0);
    exchange({.flags = kRst});
  }
}

TEST_F(Stall, SynsThatQueuedThroughItAreNotEchoedButALaterCopyIs) {
  stall();
  for (const uint32_t time : {1, 1001, 4001}) {
    if (time == 4001) now += 1s;
    syn.timestamps = at(time);
    receive(syn);
    ASSERT_EQ(settle_and_hear(), "syn ack 0");
    EXPECT_EQ(echo(), time == 4001 ? time : 0);
  }
}

TEST_F(Stall, AClientThatHasFinishedAndForgottenResetsOnlyWhatTheServerSends) {
  connect();
  exchange({.data = "job", .flags = kFin | kAck, .timestamps = at(2)});
  now += 70s;
  fail_over();
  ASSERT_EQ(settle_and_hear(), "ack 4");
  exchange({.at = 4, .flags = kRst});
  EXPECT_EQ(streams.status(id).error, 0);
  EXPECT_FALSE(stack().awaits_resends());
  EXPECT_EQ(say("done"), "0..4 ack 4");
  exchange({.at = 4, .flags = kRst});
  EXPECT_EQ(streams.status(id).error, EPIPE);
}

TEST_F(Stall, AReplyWaitsTooBecauseItBearsAnAcknowledgment) {
  connect();
  exchange({.data = "request", .timestamps = at(10)});
  stall();
  EXPECT_EQ(say("reply"), "probe ack 7");
  EXPECT_EQ(exchange({.at = 7, .timestamps = at(3000)}), "0..5 ack 7");
  EXPECT_EQ(echo(), 3000);
}

TEST_F(Stall, AClientThatAnswersNoProbeWaitsASecondAndIsGivenNothingToMeasure) {
  connect();
  stall();
  EXPECT_EQ(exchange({.data = filler(3000), .timestamps = at(10)}), "probe ack 3000");
  for (int i = 0; i < 3; ++i) EXPECT_EQ(after(261ms), "probe ack 3000");
  EXPECT_EQ(after(261ms), "ack 3000");
  EXPECT_EQ(echo(), 0);
  EXPECT_EQ(say("reply"), "0..5 ack 3000");
}

TEST_F(Stall, AnAnswerThatLeavesNothingToSendIsNotEchoedMuchLater) {
  connect();
  say("reply");
  stall();
  EXPECT_EQ(after(0s), "probe ack 0");
  exchange({.ack = 5, .timestamps = at(3000)});
  after(100s);
  EXPECT_EQ(exchange({.data = filler(3000), .ack = 5, .timestamps = at(103000)}), "ack 3000");
  EXPECT_EQ(echo(), 103000);
}

TEST_F(Stall, WhatComesAfterTheAnswerDelaysNothing) {
  connect();
  say("reply");
  stall();
  EXPECT_EQ(after(0s), "probe ack 0");
  exchange({.ack = 5, .timestamps = at(3000)});
  send({.data = filler(3000), .ack = 5, .timestamps = at(3001)});
  settle();
  send({.at = 3000, .data = filler(3000), .ack = 5, .timestamps = at(3002)});
  EXPECT_EQ(hear(), "ack 3000");
}

TEST_F(Stall, AClientThatMovedToAnotherGatewayDoesNotWait) {
  connect();
  say("reply");
  stall();
  EXPECT_EQ(after(0s), "probe ack 0");
  EXPECT_EQ(exchange({.data = filler(3000), .ack = 5, .timestamps = at(3000), .route = 1}),
            "ack 3000");
}

TEST_F(Stall, AShortOneEchoesTheFirstCopySoThatTheClientUndoesItsTimeout) {
  connect();
  for (const uint32_t time : {10, 220, 430}) send({.data = "request", .timestamps = at(time)});
  EXPECT_EQ(say("reply"), "0..5 ack 7");
  EXPECT_EQ(echo(), 10);
  exchange({.data = "request", .timestamps = at(850)});
  EXPECT_EQ(echo(), 850) << "our acknowledgment was lost";
}

TEST_F(Stall, NeitherEndOfAConnectionWaits) {
  connect();
  stall();
  EXPECT_EQ(exchange({0, "bye", 0, kAck | kFin}), "ack 4");
  ++syn.source.port;
  connect();
  stall();
  exchange({0, "unread"});
  streams.close(id);
  EXPECT_EQ(settle_and_hear(), "rst");
}

TEST_F(Stall, AnIdleClientsAnswerShowsWhetherItMustResend) {
  for (const Alleged sent : {0, 7}) {
    ++syn.source.port;
    connect();
    stall();
    stack().note_return(std::array{Route{0}}, now);
    ASSERT_EQ(after(1ms), "probe ack 0");
    exchange({.at = sent, .timestamps = at(3000)});
    after(10s);
    EXPECT_EQ(stack().awaits_resends(), sent > 0);
    exchange({.data = "request", .timestamps = at(13000)});
    EXPECT_FALSE(stack().awaits_resends());
    exchange({.at = 7, .flags = kRst});
  }
}

TEST_F(Stall, AWholeCrowdIsHurriedAtOnceWithReportsThatLinuxHeeds) {
  constexpr size_t kClients = 3125;
  std::vector<std::pair<Segment, uint32_t>> clients;
  for (; clients.size() < kClients; ++syn.source.port) {
    connect();
    clients.emplace_back(syn, server_isn);
  }
  stall();
  for (const auto& client : clients) {
    std::tie(syn, server_isn) = client;
    send({.at = 7, .timestamps = at(3000)});
  }
  settle_and_hear();
  stack().undo_back_offs();
  std::map<uint16_t, int> reports;
  for_each_packet(transmit(0), [&](ByteView packet) {
    const auto report = std::get<Unreachable>(parse_packet(packet));
    reports[report.source.port] += report.what == Unreachable::What::kNetwork ? 1 : 0;
  });
  EXPECT_EQ(std::ranges::count(reports, 15, [](const auto& each) { return each.second; }),
            kClients);
}

TEST_F(Stall, LostOutputIsNewUntilItIsAcknowledgedOrOld) {
  for (const bool is_acknowledged : {true, false}) {
    ++syn.source.port;
    connect();
    say("break");
    EXPECT_FALSE(stack().has_newly_lost_output());
    for (int step = 0; step < 20; ++step) after(100ms);
    EXPECT_TRUE(stack().has_newly_lost_output());
    if (is_acknowledged) exchange({.ack = 5, .timestamps = at(2000)});
    after(is_acknowledged ? 1ms : 6s);
    EXPECT_FALSE(stack().has_newly_lost_output());
  }
}

TEST_F(Stall, OneThatHasVanishedSinceIsNotAwaitedAfterTheNext) {
  connect();
  stall();
  exchange({.at = 7, .timestamps = at(3000)});
  ASSERT_TRUE(stack().awaits_resends());
  stall();
  ++syn.source.port;
  connect();
  EXPECT_FALSE(stack().awaits_resends());
}

TEST_F(Stall, AllAreCutOffUntilOneIsHeardOrHasAnOpenRoute) {
  connect();
  stall();
  EXPECT_FALSE(stack().all_are_cut_off(std::array{Route{0}}));
  EXPECT_TRUE(stack().all_are_cut_off(std::array{Route{1}}));
  exchange({.timestamps = at(3000)});
  EXPECT_FALSE(stack().all_are_cut_off(std::array{Route{1}}));
}

TEST_F(Stall, ASuccessorProbesUntilItKnowsWhoMustResend) {
  connect();
  fail_over();
  after(10s);
  for (int lost = 0; lost < 3; ++lost) {
    EXPECT_TRUE(stack().awaits_resends());
    stack().probe_the_unheard();
    ASSERT_EQ(hear(), "probe ack 0");
  }
  exchange({.at = 7, .timestamps = at(3000)});
  stack().probe_the_unheard();
  EXPECT_EQ(hear(), "");
  EXPECT_TRUE(stack().awaits_resends());
}

TEST_F(Stall, OnlyClientsOfTheStalledRouteWait) {
  connect();
  stall(1);
  EXPECT_EQ(exchange({0, filler(3000)}), "ack 3000");
}

TEST_F(Stall, OutputThatSatInAGatewayLeavesOurTimeoutShort) {
  syn.sack_permitted = false;
  connect();
  const auto say_and_stamp = [this](const std::string& text) {
    say(text);
    return Timestamps{2, heard.at(0).timestamps.value().value};
  };
  const Timestamps old = say_and_stamp("ab");
  EXPECT_EQ(after(3s), "0..2 ack 0");
  exchange({.ack = 1, .timestamps = old});
  exchange({.ack = 2, .timestamps = old});
  say("c");
  EXPECT_EQ(after(220ms), "2..3 ack 0");
}

TEST_F(Stall, APathThatStaysLongerThanOurTimeoutIsMeasured) {
  syn.sack_permitted = false;
  connect();
  for (Alleged sent = 1; sent <= 20; ++sent) {
    say("x");
    const Timestamps first{2, heard.at(0).timestamps.value().value};
    after(700ms);
    exchange({.ack = sent, .timestamps = first});
  }
  EXPECT_EQ(stack().counters().retransmissions, 2);
}

TEST_F(Stall, OurTimeoutDoesNotDoubleWhileNoGatewayTakesTheResend) {
  syn.sack_permitted = false;
  connect();
  say("hello");
  for (int i = 0; i < 30; ++i) stack().run_timers(now += 100ms);
  EXPECT_EQ(hear(), "0..5 ack 0");
  EXPECT_EQ(after(430ms), "0..5 ack 0");
}

TEST_F(Stall, APeersOwnProbeIsAsGoodAsAnAnswer) {
  connect();
  stall();
  ASSERT_EQ(say("reply"), "probe ack 0");
  EXPECT_EQ(exchange({.at = -1, .timestamps = at(3000)}), "0..5 ack 0");
}

}  // namespace
}  // namespace understudy::tcp
