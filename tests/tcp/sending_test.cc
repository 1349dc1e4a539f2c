// Output: windows, loss recovery with one story for each timer, path MTU and scheduling.
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Sending : public Story {
 protected:
  void report_mtu(uint16_t mtu, Alleged at) {
    Bytes batch;
    append_too_big(batch, in_family(0x0a000001), {kServer, kClient, to_wire(server_isn, at), mtu});
    receive(batch);
  }
};

TEST_F(Sending, SlowStartSendsLargeSegmentsForTheKernelToCut) {
  connect();
  EXPECT_EQ(say(filler(100'000)), "0..10000 ack 0");
  EXPECT_EQ(heard[0].piece_size, kMss);
  EXPECT_EQ(exchange({.ack = 10'000}), "10000..30000 ack 0");
}

TEST_F(Sending, OptionsComeOutOfTheSegmentSize) {
  syn.timestamps = {1, 0};
  connect();
  exchange({5, "island"});
  say(filler(5000));
  EXPECT_EQ(heard[0].piece_size, kMss - 12 - 12);
}

TEST_F(Sending, OnlyALoggedAcknowledgmentFreesOutput) {
  connect();
  say("reply");
  send({.ack = 5});
  EXPECT_EQ(streams.status(id).unacknowledged, 5);
  EXPECT_GT(stack().pending_event_bytes(), 0);
  EXPECT_FALSE(stack().events_are_urgent(now));
  EXPECT_TRUE(stack().events_are_urgent(stack().deadline()));
  settle();
  EXPECT_EQ(streams.status(id).unacknowledged, 0);
}

TEST_F(Sending, ASackedTailResendsTheHoleAtOnce) {
  connect();
  say(filler(10'000));
  now += 10ms;
  EXPECT_EQ(exchange({.ack = 1000, .sacks = {{2000, 10'000}}}), "1000..2000 ack 0");
}

TEST_F(Sending, ASmallOvertakingWaitsForTheReorderingTimer) {
  connect();
  say(filler(2000));
  now += 10ms;
  EXPECT_EQ(exchange({.sacks = {{1000, 2000}}}), "");
  EXPECT_EQ(after(3ms), "0..1000 ack 0");
}

TEST_F(Sending, ALostRetransmissionIsResentWithoutATimeout) {
  connect();
  say(filler(12'000));
  now += 10ms;
  EXPECT_EQ(exchange({.sacks = {{1000, 10'000}}}), "0..1000 ack 0; 10000..12000 ack 0");
  now += 10ms;
  EXPECT_EQ(exchange({.sacks = {{1000, 12'000}}}), "0..1000 ack 0");
  exchange({.ack = 12'000});
  EXPECT_EQ(say(filler(10'000)), "12000..17000 ack 0") << "reduced twice";
}

TEST_F(Sending, ALostTailIsProbed) {
  connect();
  say(filler(3000));
  EXPECT_EQ(after(29ms), "");
  EXPECT_EQ(after(2ms), "2000..3000 ack 0");
  now += 10ms;
  exchange({.sacks = {{2000, 3000}}});
  EXPECT_EQ(heard.at(0).sequence, to_wire(server_isn, 0));
}

TEST_F(Sending, APathThatGrowsLongerIsMeasuredThoughTheClientHasNoTimestamps) {
  connect();
  for (Alleged sent = 1; sent <= 20; ++sent) {
    say("x");
    after(180ms);
    exchange({.ack = sent});
  }
  EXPECT_LE(stack().counters().retransmissions, 3);
}

TEST_F(Sending, OnlyOneProbeIsInFlight) {
  connect();
  say(filler(11'000));
  EXPECT_EQ(after(31ms), "10000..11000 ack 0");
  exchange({.ack = 10'000});
  EXPECT_EQ(after(150ms), "");
  EXPECT_EQ(after(100ms), "10000..11000 ack 0") << "the timeout";
}

TEST_F(Sending, TheLeastRoundTripFollowsAPathThatGrowsLonger) {
  connect(1ms);
  now += 6min;
  say(filler(1000));
  now += 100ms;
  exchange({.ack = 1000});
  say(filler(2000));
  now += 20ms;
  EXPECT_EQ(exchange({.ack = 1000, .sacks = {{2000, 3000}}}), "");
  EXPECT_EQ(after(2ms), "") << "reordering is allowed a quarter of it";
  EXPECT_EQ(after(4ms), "1000..2000 ack 0");
}

TEST_F(Sending, WithoutSackThreeDuplicatesAndPartialAcknowledgmentsResend) {
  syn.sack_permitted = false;
  connect();
  say(filler(8000));
  EXPECT_EQ(exchange({}) + exchange({}), "");
  EXPECT_EQ(exchange({}), "0..1000 ack 0");
  EXPECT_EQ(exchange({.ack = 4000}), "4000..5000 ack 0");
}

TEST_F(Sending, TheTimeoutDoublesAndTheClientIsGivenUpInTheEnd) {
  syn.sack_permitted = false;
  connect();
  say("hello");
  for (const auto wait : {210ms, 420ms, 840ms}) {
    EXPECT_EQ(after(wait - 2ms), "");
    EXPECT_EQ(after(3ms), "0..5 ack 0");
  }
  EXPECT_EQ(after(15min), "rst");
  EXPECT_EQ(streams.take_error(id), ETIMEDOUT);
}

TEST_F(Sending, AnOutageIsNotTakenForARoundTrip) {
  syn.sack_permitted = false;
  connect();
  say(filler(3000));
  EXPECT_EQ(after(30s), "0..1000 ack 0");
  now += 10ms;
  exchange({.ack = 3000});
  say("x");
  EXPECT_EQ(after(1s), "3000..3001 ack 0");
}

TEST_F(Sending, ANeedlessTimeoutIsUndone) {
  syn.sack_permitted = false;
  syn.timestamps = {1, 0};
  connect();
  say(filler(100'000));
  const Timestamps echo{2, heard[0].timestamps.value().value};
  EXPECT_EQ(after(300ms), "0..988 ack 0");
  EXPECT_EQ(exchange({.ack = 988, .timestamps = echo}), "9880..11856 ack 0");
}

TEST_F(Sending, ATimeoutThatRepairsALostAcknowledgmentIsNotUndone) {
  syn.timestamps = {1, 0};
  connect();
  say(filler(100'000));
  const Timestamps echo{2, heard[0].timestamps.value().value};
  after(100ms);
  EXPECT_EQ(after(300ms), "0..988 ack 0");
  EXPECT_EQ(exchange({.ack = 9000, .sacks = {{0, 988}}, .timestamps = echo}), "9000..10868 ack 0");
  // The old echo is no measure of the path either.
  EXPECT_EQ(after(450ms), "9000..9524 ack 0");
}

TEST_F(Sending, ASecondTimeoutIsNotUndone) {
  syn.sack_permitted = false;
  syn.timestamps = {1, 0};
  connect();
  say(filler(100'000));
  const Timestamps echo{2, heard[0].timestamps.value().value};
  EXPECT_EQ(after(300ms), "0..988 ack 0");
  EXPECT_EQ(after(500ms), "0..524 ack 0");
  EXPECT_EQ(exchange({.ack = 9000, .timestamps = echo}), "9000..9880 ack 0");
}

TEST_F(Sending, WhatAClientSackedAndThenDiscardedIsResent) {
  connect();
  say(filler(2000));
  exchange({.sacks = {{1000, 2000}}});
  exchange({.ack = 1000});
  EXPECT_EQ(after(1s), "1000..2000 ack 0");
}

TEST_F(Sending, AShutWindowIsProbedForAsLongAsTheClientAnswers) {
  connect(10ms, 0);
  EXPECT_EQ(say("hello"), "");
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(after(9s), "0..1 ack 0");
    exchange({.window = 0});
  }
  EXPECT_EQ(exchange({.ack = 1}), "1..5 ack 0");
}

TEST_F(Sending, AWindowUpdateThatIsLostWithAGatewayCostsHalfASecond) {
  connect(10ms, 0);
  say("hello");
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(after(501ms), "0..1 ack 0");
    if (i < 18) exchange({.window = 0});
  }
  EXPECT_EQ(exchange({.ack = 1, .route = 1}), "1..5 ack 0");
}

TEST_F(Sending, AWindowThatShrinksIsObeyed) {
  connect();
  say(filler(5000));
  EXPECT_EQ(exchange({.ack = 1000, .window = 0}), "");
  EXPECT_EQ(after(100ms) + after(300ms), "");
  EXPECT_EQ(after(300ms), "1000..1001 ack 0");
  EXPECT_EQ(exchange({.ack = 1000}), "1000..5000 ack 0");
}

TEST_F(Sending, ARoutersReportShrinksSegmentsIfItQuotesDataInFlight) {
  if (kOverIpv6) GTEST_SKIP() << "none of its paths is so narrow";
  connect();
  say(filler(3000));
  report_mtu(600, 3000);
  EXPECT_EQ(hear(), "");
  report_mtu(800, 0);
  EXPECT_EQ(hear(), "0..3000 ack 0");
  EXPECT_EQ(heard[0].piece_size, 760);
  report_mtu(68, 0);
  hear();
  EXPECT_EQ(heard[0].piece_size, 512);
  report_mtu(296, 0);
  hear();
  EXPECT_EQ(heard.at(0).piece_size, 256) << "or nothing would ever get through";
}

TEST_F(Sending, NoReportMakesIpv6sPacketsSmallerThanEveryPathCarries) {
  syn.mss = 1460;
  connect();
  say(filler(3000));
  report_mtu(1400, 3000);
  EXPECT_EQ(hear(), "");
  report_mtu(mtu_like(1400), 0);
  EXPECT_EQ(hear(), "0..3000 ack 0");
  EXPECT_EQ(heard[0].piece_size, 1360);
  report_mtu(68, 0);
  hear();
  EXPECT_EQ(heard.at(0).piece_size, kOverIpv6 ? 1220 : 512);
}

TEST_F(Sending, ASilentNarrowPathIsFoundAndLaterTriedAgain) {
  syn.mss = 1460;
  syn.sack_permitted = false;
  connect();
  say(filler(3000));
  EXPECT_EQ(after(220ms), "0..1460 ack 0");
  EXPECT_EQ(after(440ms), "0..1024 ack 0");
  exchange({.ack = 3000});
  now += 31s;
  EXPECT_EQ(say(filler(3000)), "3000..4460 ack 0");
}

TEST_F(Sending, ASilentNarrowPathIsFoundByAReplyOfMiddlingSize) {
  syn.mss = 1460;
  syn.sack_permitted = false;
  connect();
  say(filler(700));
  EXPECT_EQ(after(220ms), "0..700 ack 0");
  EXPECT_EQ(after(440ms), "0..536 ack 0");
}

TEST_F(Sending, ASilentNarrowPathIsFoundThoughSmallSegmentsKeepGettingThrough) {
  syn.mss = 1460;
  connect();
  say(filler(1460));
  for (Alleged end = 1461; end < 1500 && (heard.empty() || heard[0].piece_size == 0); ++end) {
    now += 1ms;
    say("x");
    now += 15ms;
    exchange({.sacks = {{1460, end}}});
  }
  EXPECT_EQ(heard.at(0).piece_size, 1024);
  EXPECT_EQ(timeouts(), 0);
}

TEST_F(Sending, AWindowThatScalingSeemsToShrinkHoldsUpNoResend) {
  syn.window_scale = 10;
  connect(10ms, 2);
  EXPECT_EQ(say(filler(2048)), "0..2048 ack 0");
  exchange({.ack = 2000, .window = 0});
  EXPECT_EQ(after(150ms), "2000..2048 ack 0");
}

TEST_F(Sending, RepliesFollowTheClientToAnotherGateway) {
  connect();
  say("hello");
  after(200ms);
  after(300ms);
  EXPECT_EQ(exchange({.route = 1}), "0..5 ack 0");
  fail_over();
  EXPECT_EQ(hear(0), "");
  EXPECT_EQ(hear(1), "0..5 ack 0");
}

TEST_F(Sending, SmallFlowsGoFirstAndAFullRouteSetsNoDeadline) {
  connect();
  const StreamId bulk = id;
  ++syn.source.port;
  connect();
  streams.write(bulk, bytes_of(filler(100'000)));
  streams.write(id, bytes_of("small"));
  settle();
  EXPECT_LE(stack().deadline(), now);
  EXPECT_LT(transmit(0, 1).size(), 100);
  EXPECT_GT(stack().deadline(), now);
  EXPECT_GT(transmit().size(), 10'000);
}

TEST_F(Sending, AFlowHasTheRestOfATurnThatItsWindowCutShortButNoMore) {
  ++syn.source.port;
  connect();
  const StreamId other = id;
  --syn.source.port;
  connect();
  streams.write(id, bytes_of(filler(120'000)));
  settle();
  streams.write(other, bytes_of(filler(120'000)));
  settle();
  Alleged sent = 0;
  for (bool is_its_turn = true; is_its_turn && sent < 120'000;) {
    for_each_packet(transmit(0, 1), [&](ByteView packet) {
      const Segment segment = parse_segment(packet).value();
      is_its_turn = segment.destination == syn.source;
      if (is_its_turn) sent += std::ssize(segment.payload);
    });
    now += 10ms;
    send({.ack = sent});
    settle();
  }
  EXPECT_GE(sent, 48 * 1024);
  EXPECT_LT(sent, 100'000);
}

TEST_F(Sending, ANewClientWithRoomTakesSeveralLargeRepliesWithoutBlockingTheServer) {
  connect();
  EXPECT_EQ(streams.status(id).room, kMiB);
  ++syn.source.port;
  connect(10ms, 0);
  EXPECT_EQ(streams.status(id).room, 128 * kKiB);
}

}  // namespace
}  // namespace understudy::tcp
