// What a new leader does with connections that it has never served.
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Takeover : public Story {
 protected:
  // The leader sends this, but the backup has not regenerated it yet.
  std::string say_ahead_of_backup(const std::string& text) {
    streams.write(id, bytes_of(text));
    propose(), commit(), run(), leader_runs();
    return hear();
  }
};

TEST_F(Takeover, UnacknowledgedOutputIsResentAtOnceWithoutWaitingForTheLog) {
  connect();
  exchange({0, "request"});
  say("reply");
  exchange({.at = 7, .ack = 2});
  fail_over();
  EXPECT_EQ(hear(), "2..5 ack 7");
}

TEST_F(Takeover, UncommittedInputIsNotAcknowledgedUntilItIsRedelivered) {
  connect();
  send({0, "lost"});
  propose();
  fail_over();
  EXPECT_EQ(hear(), "ack 0");
  for (int i = 0; i < 2; ++i) exchange({.data = "lost", .redelivered = true});
  EXPECT_EQ(read(), "lost");
}

TEST_F(Takeover, IslandsThatWereSackedAreStillHeld) {
  connect();
  exchange({3, "def"});
  fail_over();
  EXPECT_EQ(hear(), "ack 0 sack 3..6");
  exchange({0, "abc"});
  EXPECT_EQ(read(), "abcdef");
}

TEST_F(Takeover, AHalfOpenConnectionKeepsItsSequenceNumber) {
  receive(syn);
  settle_and_hear();
  const uint32_t isn = server_isn;
  fail_over();
  EXPECT_EQ(hear(), "syn ack 0");
  EXPECT_EQ(server_isn, isn);
  exchange({0, "early"});
  fail_over();
  id = streams.accept(kServer).value();
  EXPECT_EQ(read(), "early");
}

TEST_F(Takeover, TheClientMayAcknowledgeOutputThatWeHaveYetToRegenerate) {
  connect();
  EXPECT_EQ(say_ahead_of_backup("reply"), "0..5 ack 0");
  fail_over();
  send({0, "next", 5});
  propose(), commit();
  EXPECT_EQ(hear(), "ack 4");
  EXPECT_EQ(heard[0].sequence, to_wire(server_isn, 5)) << "Linux ignores an older one";
  EXPECT_EQ(settle_and_hear(), "");
  EXPECT_EQ(streams.status(id).unacknowledged, 0);
  EXPECT_EQ(read(), "next");
}

TEST_F(Takeover, ALoggedAcknowledgmentMayBeAheadOfOurOutput) {
  connect();
  say_ahead_of_backup("reply");
  send({.ack = 3});
  propose(), commit();
  fail_over();
  EXPECT_EQ(hear(), "ack 0");
  EXPECT_EQ(settle_and_hear(), "3..5 ack 0");
}

TEST_F(Takeover, AnAcknowledgmentThatTheOutputNeverReachesFreesNothing) {
  connect();
  say_ahead_of_backup("reply");
  fail_over();
  send({.ack = 9});
  EXPECT_EQ(settle_and_hear(), "0..5 ack 0");
  EXPECT_EQ(say("more"), "5..9 ack 0");
  EXPECT_EQ(exchange({0, "forged", 20}), "ack 0");
  EXPECT_EQ(read(), "");
}

TEST_F(Takeover, OurAcknowledgmentIsRepeatedOnceWeKnowWhereTheClientIs) {
  connect(10ms, 20'000);
  say(filler(30'000));
  exchange({.ack = 10'000, .window = 20'000});
  fail_over();
  hear();
  EXPECT_EQ(exchange({.ack = 30'000}), "ack 0");
  EXPECT_EQ(heard[0].sequence, to_wire(server_isn, 30'000));
}

TEST_F(Takeover, AShutWindowIsProbedAtOnce) {
  connect(10ms, 0);
  say("hello");
  fail_over();
  EXPECT_EQ(hear(), "0..1 ack 0");
  EXPECT_EQ(exchange({.ack = 1}), "1..5 ack 0");
}

TEST_F(Takeover, TheWindowsEdgeHoldsThoughWeHaveNotSeenTheReadsThatMovedIt) {
  syn.window_scale = 0;
  connect();
  exchange({0, filler(51'200)});
  read();
  for (int i = 0; i < 2; ++i) propose(), commit(), run(), leader_runs();
  send({-1});
  hear();
  const uint16_t window = heard.at(0).window;
  EXPECT_GT(window << 7, 128 * kKiB);
  fail_over();
  hear();
  EXPECT_EQ(heard.at(0).window, window);
}

TEST_F(Takeover, TimestampsNeitherGoBackNorLeap) {
  syn.timestamps = {1, 0};
  connect();
  exchange({-1});
  uint32_t last = heard.at(0).timestamps.value().value;
  const auto expect_small_step = [&] {
    const uint32_t value = heard.at(0).timestamps.value().value;
    EXPECT_LE(value - std::exchange(last, value), 10'000);
  };
  for (const Duration wait : std::initializer_list<Duration>{0s, 1s, 30s, -900h, 800h, 0s, 0s}) {
    now += std::max<Duration>(wait, 0s);
    exchange({-1});
    expect_small_step();
    now += std::min<Duration>(wait, 0s);
    fail_over();
    hear();
    expect_small_step();
    EXPECT_EQ(heard[0].timestamps.value().echo, 0) << "a stale echo would distort its timeout";
  }
}

TEST_F(Takeover, TheCongestionWindowCarriesOverAndIsPaced) {
  syn.window_scale = 7;
  connect(30ms);
  Alleged sent = 0;
  const auto send_for = [&](Duration period) {
    const Alleged before = sent;
    for (const Instant end = now + period; now < end; now += 1ms) {
      streams.write(id, Bytes(streams.status(id).room));
      settle();
      for_each_packet(transmit(), [&](ByteView packet) {
        sent += alleged(parse_segment(packet).value().payload.size());
      });
    }
    return sent - before;
  };
  Alleged window = 0;
  for (int round = 0; round < 8; ++round) {
    window = send_for(30ms);
    send({.ack = sent});
  }
  ASSERT_GT(window, 500'000);
  settle();
  fail_over();
  const Alleged burst = send_for(1ms);
  EXPECT_LT(burst, window / 3);
  EXPECT_GT(burst + send_for(29ms), window / 2);
}

TEST_F(Takeover, RedeliveredPacketsOfAnEndedConnectionDoNothing) {
  connect();
  exchange({0, "once", 0, kAck | kFin});
  read();
  streams.close(id);
  settle_and_hear();
  exchange({.at = 5, .ack = 1});
  fail_over();
  receive(syn, 0, true);
  send({.redelivered = true});
  EXPECT_EQ(exchange({.data = "once", .redelivered = true}), "");
  EXPECT_EQ(stack().counters().half_open, 0);
}

TEST_F(Takeover, ARedeliveredHandshakeOpensNothingEvenIfItsConnectionIsForgotten) {
  connect();
  exchange({.flags = kRst});
  fail_over();
  fail_over();
  EXPECT_EQ(exchange({.data = "again", .redelivered = true}), "");
  receive(syn, 0, true);
  settle();
  exchange({.data = "again", .redelivered = true});
  for (const Segment& segment : heard) EXPECT_FALSE(segment.has(kRst));
  EXPECT_EQ(streams.acceptable(kServer), 0);
}

TEST_F(Takeover, ASynForAPortThatWeHaveNotHeardOfYetIsNotRefused) {
  ++syn.destination.port;
  streams.listen(syn.destination);
  fail_over();
  receive(syn, 0, true);
  EXPECT_EQ(settle_and_hear(), "syn ack 0");
}

TEST_F(Takeover, ADeposedLeaderSendsNoReset) {
  send({0, "for a connection that a later leader opened"});
  propose();
  now += 1s;
  EXPECT_EQ(hear(), "");
  fail_over(Old::kFollows);
  fail_over(Old::kFollows);
  EXPECT_EQ(settle_and_hear(), "");
}

TEST_F(Takeover, ACopyThatDivergedKeepsRunningThoughMoreIsAcknowledgedThanItWrote) {
  connect();
  auto diverged = decode<Streams>(encode(streams));
  say("a long reply");
  send({.ack = 12});
  diverged.apply(stack().take_events().encoded);
  EXPECT_EQ(diverged.write(id, bytes_of("short")), 5);
  EXPECT_EQ(diverged.status(id).unacknowledged, 0);
}

TEST_F(Takeover, TimeWaitSurvivesInSilence) {
  connect();
  streams.close(id);
  settle_and_hear();
  exchange({.ack = 1, .flags = kAck | kFin});
  fail_over();
  fail_over();
  EXPECT_EQ(hear(), "");
  EXPECT_EQ(exchange({.ack = 1, .flags = kAck | kFin}), "ack 1 sack 0..1");
}

TEST_F(Takeover, QuietConnectionsHearOfItAfterBusyOnes) {
  for (int i = 0; i < 200; ++i, ++syn.source.port) connect();
  now += 1min;
  connect();
  fail_over();
  hear();
  EXPECT_EQ(heard.at(0).destination, syn.source);
  size_t told = heard.size();
  EXPECT_LT(told, 100);
  for (int i = 0; i < 5; ++i, told += heard.size()) after(1ms);
  EXPECT_EQ(told, 201);
}

// As another group does, when it has just failed over too.
TEST_F(Takeover, APeerThatIsAlsoBehindShowsWhereItIs) {
  connect();
  exchange({0, filler(5000)});
  say(filler(3000));
  fail_over();
  hear();
  exchange({.at = 1000, .data = filler(1000), .ack = 3000});
  EXPECT_EQ(after(5s), "") << "all our output has arrived";
}

TEST_F(Takeover, EachLossInInheritedOutputCostsOnlyOneTimeout) {
  syn.sack_permitted = false;
  connect();
  say(filler(100'000));
  fail_over();
  settle_and_hear();
  for (Alleged got = 500; got < 5000; got += 500) {
    EXPECT_NE(after(300ms), "") << "at " << got;
    exchange({.ack = got});
  }
}

TEST_F(Takeover, ASackShowsALossThoughItComesSoonerThanTheLoggedRoundTrip) {
  connect(50ms);
  say(filler(10'000));
  fail_over();
  settle_and_hear();
  now += 5ms;
  EXPECT_EQ(exchange({.sacks = {{1000, 10'000}}}), "0..1000 ack 0");
}

}  // namespace
}  // namespace understudy::tcp
