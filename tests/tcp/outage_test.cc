// What a gateway held, and the time in which it carried nothing, must not harm a connection.
#include "tcp/initial_numbers.h"
#include "tcp/table.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

// The connection is the second on its ports, so a horizon of 1 is from before it.
class Held : public Story {
 protected:
  void reconnect() {
    connect();
    exchange({.flags = kRst});
    streams.close(id);
    settle_and_hear();
    syn.sequence += 5000;
    connect();
    ASSERT_EQ(id, 2);
  }

  uint32_t own_timestamp() {
    say("!");
    return heard.at(0).timestamps.value().value;
  }
};

TEST_F(Held, NothingFromBeforeAConnectionBelongsToIt) {
  reconnect();
  for (int leader = 0; leader < 2; ++leader) {
    for (const uint8_t flags : {int{kAck}, kAck | kFin}) {
      for (const Horizon horizon : {0, 1}) {
        send({.data = "old", .flags = flags, .route = 1, .redelivered = true, .horizon = horizon});
      }
      send({.data = "old", .flags = flags, .redelivered = true, .horizon = 1});
      send({.data = "old", .flags = flags, .route = 1, .horizon = 1});
    }
    send({.flags = kRst, .route = 1, .redelivered = true, .horizon = 1});
    settle();
    fail_over();
  }
  exchange({.data = "new", .route = 1, .redelivered = true, .horizon = 2});
  EXPECT_EQ(read(), "new");
}

TEST_F(Held, ATimestampAfterTheSynsIsProofEnough) {
  syn.timestamps = {100};
  reconnect();
  const uint32_t echo = own_timestamp();
  for (const uint32_t time : {99, 100, 101}) {
    exchange({.data = std::to_string(time),
              .timestamps = Timestamps{time, echo},
              .route = 1,
              .redelivered = true,
              .horizon = 1});
  }
  EXPECT_EQ(read(), "101");
}

// As behind a NAT, where the last user of the port had another clock.
TEST_F(Held, ALaterTimestampProvesNothingIfItEchoesAnotherConnection) {
  syn.timestamps = {100};
  connect();
  const uint32_t old_echo = own_timestamp();
  exchange({.flags = kRst});
  now += 1s;
  connect();
  for (const bool redelivered : {true, false}) {
    exchange({.data = "old",
              .timestamps = Timestamps{5000, old_echo},
              .route = 1,
              .redelivered = redelivered,
              .horizon = 1});
  }
  EXPECT_EQ(read(), "");
}

TEST_F(Held, HoursOfSilenceCostOneResendOnlyAtAGatewayThatHasNotHeardOfIt) {
  syn.timestamps = {100};
  reconnect();
  Line line{.data = "a", .ack = 1, .timestamps = Timestamps{200, own_timestamp()}, .horizon = 1};
  exchange(line);
  ASSERT_EQ(read(), "a");
  for (const Instant end = now + 3h; now < end; now += 4s) {
    receive(ByteView());  // The clock moves only while there is traffic.
    settle();
  }
  fail_over();
  line.at = 1;
  line.route = 1;
  exchange(line);
  EXPECT_EQ(read(), "");
  line.horizon = 2;
  exchange(line);
  EXPECT_EQ(read(), "a");
}

TEST_F(Held, DaysWithoutALeaderAgeNoEcho) {
  syn.timestamps = {100};
  reconnect();
  const Timestamps stamps{200, own_timestamp()};
  now += 72h;
  fail_over();
  fail_over();
  exchange({.data = "a", .timestamps = stamps, .route = 1, .redelivered = true, .horizon = 0});
  EXPECT_EQ(read(), "a");
}

TEST_F(Held, ATimestampFromBeforeTheSynsOutweighsTheHorizon) {
  syn.timestamps = {100};
  reconnect();
  for (const uint32_t time : {99, 100}) {
    exchange({.data = std::to_string(time), .timestamps = Timestamps{time}, .redelivered = true});
  }
  EXPECT_EQ(read(), "100");
}

TEST_F(Held, AGatewayThatHadHeardNothingIsBelievedOnItsOwnConnections) {
  reconnect();
  exchange({.data = "held", .redelivered = true, .horizon = 0});
  EXPECT_EQ(read(), "held");
}

TEST_F(Held, TimestampsTellInputFromThatOfAnEarlierWrap) {
  syn.timestamps = {100};
  connect();
  Line line{.data = filler(60'000), .timestamps = Timestamps{100, own_timestamp()}};
  for (; line.at < alleged(2 * kGiB + kMiB); line.at += std::ssize(line.data)) {
    ++line.timestamps->value;
    exchange(line);
    ASSERT_EQ(streams.discard(id, SIZE_MAX), line.data.size());
  }
  fail_over();
  fail_over();
  for (const uint32_t time : {101U, line.timestamps->value}) {
    exchange({.at = line.at,
              .data = time == 101 ? "old" : "new",
              .timestamps = Timestamps{time, line.timestamps->echo},
              .route = 1,
              .redelivered = true,
              .horizon = 0});
  }
  EXPECT_EQ(read(), "new");
}

TEST_F(Held, AnAcknowledgmentFromAnEarlierWrapDropsNoOutput) {
  syn.window_scale = 14;
  syn.mss = 1460;
  connect();
  const Bytes piece(kMiB);
  Alleged acknowledged = 0;
  while (acknowledged < alleged(2 * kGiB)) {
    streams.write(id, piece);
    now += 10ms;
    settle();
    Alleged end = acknowledged;
    for_each_packet(transmit(0), [&](ByteView packet) {
      const Segment segment = peek_segment(packet).value();
      end = std::max(end, from_wire(server_isn, segment.sequence, end) + segment.length());
    });
    send({.ack = acknowledged = end});
  }
  settle();
  ASSERT_GT(streams.write(id, piece), 5000);
  settle();
  fail_over();
  settle();
  send({.ack = acknowledged + 5000, .route = 1, .redelivered = true});
  send({.ack = acknowledged});
  settle_and_hear();
  ASSERT_FALSE(heard.empty());
  EXPECT_EQ(heard[0].sequence, to_wire(server_isn, acknowledged));

  exchange({.data = "old", .ack = acknowledged - alleged(kGiB), .redelivered = true});
  exchange({.data = "new", .ack = acknowledged, .redelivered = true});
  EXPECT_EQ(read(), "new") << "an acknowledgment that is not used must still fit";
}

// Delayed on its way to the gateway, so nothing but its numbers tells it from the next
// connection's.
class Late : public Story {
 protected:
  static constexpr size_t kPiece = 10'000;

  // Returns the acknowledgment number that the client ends with.
  uint32_t download(
      int pieces, Duration each, const std::function<void()>& meanwhile = [] {}) {
    for (Alleged end = kPiece; pieces > 0; --pieces, end += kPiece) {
      say(filler(kPiece));
      now += each;
      exchange({.ack = end});
      meanwhile();
      acknowledged = end;
    }
    return to_wire(server_isn, acknowledged);
  }

  Alleged acknowledged = 0;
};

TEST_F(Late, ItsAcknowledgmentFitsNoLaterConnectionHoweverFastItsOwnWas) {
  for (const Duration each : {10ms, 1ms, 0ms}) {
    connect(0ms);
    const uint32_t last = download(100, each);
    send({.flags = kRst});  // Not yet committed when the SYN comes.
    syn.sequence -= 5000;
    connect(0ms);
    download(110, each, [&] { exchange({.data = "old", .ack = from_wire(server_isn, last, 0)}); });
    EXPECT_EQ(read(), "");
    exchange({.flags = kRst});
    ++syn.source.port;
  }
}

TEST_F(Late, ANewLeaderStartsBeyondTheLastConnectionToo) {
  for (int i = 0; i < 20; ++i) {
    connect();
    const uint32_t last = download(3, 1ms);
    exchange({.flags = kRst});
    fail_over();
    syn.sequence -= 5000;
    connect();
    EXPECT_TRUE(precedes(last, server_isn));
    exchange({.flags = kRst});
    ++syn.source.port;
  }
}

TEST_F(Late, SoDoesOneThatKnowsOfItOnlyFromACheckpoint) {
  for (int i = 0; i < 20; ++i, ++syn.source.port) {
    connect();
    const uint32_t last = download(3, 1ms);
    exchange({.flags = kRst});
    fail_over();
    fail_over();
    connect();
    EXPECT_TRUE(precedes(last, server_isn));
    exchange({.flags = kRst});
  }
}

// Its server lags, so it learns of the end before it has seen the output that was in flight.
TEST_F(Late, ANewLeaderStartsBeyondOutputThatItSawOnlyAfterTheEnd) {
  syn.window_scale = 7;
  // Returns where the output ends. The backup's server has yet to run that entry.
  const auto send_a_flight = [&](size_t size) {
    EXPECT_EQ(streams.write(id, bytes_of(filler(size))), size);
    propose();
    commit();
    run();
    leader_runs();
    for (int i = 0; i < 10; ++i, now += 1ms) {
      for_each_packet(transmit(), [&](ByteView packet) {
        const Segment segment = parse_segment(packet).value();
        acknowledged = from_wire(server_isn, segment.sequence + segment.length(), 0);
      });
    }
    return acknowledged;
  };
  for (int i = 0; i < 20; ++i, ++syn.source.port) {
    connect();
    for (size_t size = kPiece; size <= 16 * kPiece; size *= 2) {
      exchange({.ack = send_a_flight(size)});
    }
    ASSERT_EQ(send_a_flight(32 * kPiece), 63 * kPiece);
    const uint32_t last = to_wire(server_isn, acknowledged);
    exchange({.flags = kRst});
    fail_over();
    syn.sequence -= 5000;
    connect();
    download(40, 1ms, [&] { exchange({.data = "old", .ack = from_wire(server_isn, last, 0)}); });
    const std::string input = read();
    EXPECT_EQ(input, "");
    exchange({.at = std::ssize(input), .flags = kRst});
  }
}

// After a forced restart, or on a copy that has diverged, the server closes sooner than it did.
TEST(InitialNumbers, LieBeyondOutputThatTheServerHasUndone) {
  constexpr Offset kAcknowledged = 300'000;
  constexpr uint32_t kSent = 600'000;
  const Handshake handshake{.local = kServer, .peer = kClient};
  const std::pair<Ending, size_t> cases[] = {{Ending::kClosed, 1000},
                                             {Ending::kAbandoned, 1000},
                                             {Ending::kAbandoned, kAcknowledged + 1000},
                                             {Ending::kTimedOut, kAcknowledged + 1000},
                                             {Ending::kReset, kAcknowledged + 1000}};
  for (const auto& [how, repeated] : cases) {
    Table table(Reader(ByteView()), 1);
    const Bytes output(repeated);
    table.apply(Event{1, event::Opened{handshake}}, {});
    table.apply(Event{1, event::Established{}}, {});
    table.apply(Event{1, event::Acknowledged{kAcknowledged}}, {});
    table.apply(Action{1, action::Output{output}}, {});
    table.apply(Action{1, action::Shutdown{}}, {});
    table.apply(Event{1, event::Ended{how}}, {});
    int too_early = 0;
    for (Instant now; now < Instant(275s); now += 1s) {
      too_early += kSent - table.initial_number(flow_key(handshake), now) < kSent ? 1 : 0;
    }
    EXPECT_EQ(too_early, 0) << "of 275, with " << repeated << " bytes repeated";
  }
}

TEST(InitialNumbers, WhereNothingIsRememberedTheyRiseAsFastAsOnLinux) {
  const InitialNumbers numbers(1);
  EXPECT_EQ(numbers.choose(7, Instant(1s)) - numbers.choose(7, Instant()), 15'625'000);
}

class Outage : public Story {
 protected:
  void outage(Duration time, Route route = 0) {
    for (; time > 0s; time -= 100ms) {
      stack().excuse(route, 100ms);
      after(100ms);
    }
  }

  bool is_reset_within(Duration time) {
    for (; time > 0s; time -= 100ms) {
      if (after(100ms) == "rst") return true;
    }
    return false;
  }
};

TEST_F(Outage, TheUserTimeoutCountsOnlyTimeInWhichTheClientCouldAnswer) {
  connect();
  streams.set_patience(id, {.user_timeout_ms = 8000});
  say("unanswered");
  EXPECT_FALSE(is_reset_within(5s));
  outage(60s);
  EXPECT_FALSE(is_reset_within(2500ms));
  EXPECT_TRUE(is_reset_within(1s));
}

TEST_F(Outage, OutputOutlivesItAfterTheServerHasClosed) {
  connect();
  say("last words");
  streams.close(id);
  outage(7min);
  EXPECT_FALSE(is_reset_within(100s));
  EXPECT_TRUE(is_reset_within(30s));
}

TEST_F(Outage, AKeepaliveProbeThatItSwallowedIsSentAgain) {
  connect();
  streams.set_patience(id, {true, 3, 1, 1});
  settle();
  EXPECT_EQ(after(3s + 1ms), "probe ack 0");
  outage(20s);
  EXPECT_FALSE(is_reset_within(300ms));
  exchange({});
  EXPECT_FALSE(is_reset_within(3500ms));
  EXPECT_TRUE(is_reset_within(1s));
}

TEST_F(Outage, ThePaceThatItsLongRoundTripSetDoesNotOutlastIt) {
  connect(2s);
  Alleged end = 0;
  Instant heard_at = now;
  Duration longest_silence{};
  for (const Instant limit = now + 60s; end < alleged(kMiB) && now < limit; now += 1ms) {
    streams.write(id, bytes_of(filler(60'000)));
    settle();
    const Alleged before = end;
    for_each_packet(transmit(), [&](ByteView packet) {
      const Segment segment = peek_segment(packet).value();
      end = std::max(end, from_wire(server_isn, segment.sequence, end) + segment.length());
    });
    longest_silence = std::max(longest_silence, now - heard_at);
    if (end == before) continue;
    heard_at = now;
    send({.ack = end});
  }
  EXPECT_LT(longest_silence / 1ms, 1000);
}

TEST_F(Outage, AnotherGatewaysIsNoExcuse) {
  connect();
  streams.set_patience(id, {.user_timeout_ms = 8000});
  say("unanswered");
  outage(10s, 1);
  EXPECT_EQ(streams.take_error(id), ETIMEDOUT);
}

// Linux answers one probe in half a second, whatever the probes are for.
TEST_F(Outage, NoStallMakesKeepaliveEndAClientThatAnswersAsLinuxDoes) {
  for (const Patience patience : {Patience{true, 2, 1, 1}, Patience{true, 2, 1, 9, 1000}}) {
    for (Duration stall_at{}; stall_at < 3s; stall_at += 50ms, ++syn.source.port) {
      connect();
      streams.set_patience(id, patience);
      settle();
      Duration answered_at = -1s;
      for (Duration age{}; age < 8s; age += 50ms) {
        const std::string said = after(50ms);
        ASSERT_NE(said, "rst") << "after a stall at " << stall_at / 1ms << " ms";
        if (age == stall_at) {  // The gateway restarts, and takes along what was just said.
          stack().note_stall(std::array{Route{0}}, now);
        } else if (said.starts_with("probe") && age - answered_at >= 500ms) {
          answered_at = age;
          send({});
        }
      }
      exchange({.flags = kRst});
    }
  }
}

TEST_F(Outage, ItPutsOffTheEndOfAHandshakeButNotItsRepeats) {
  receive(syn);
  ASSERT_EQ(settle_and_hear(), "syn ack 0");
  outage(1100ms);
  stack().excuse(0, 150ms);
  EXPECT_EQ(after(150ms), "syn ack 0");
  outage(70s);
  exchange({});
  EXPECT_TRUE(streams.accept(kServer));
}

TEST_F(Outage, WhatBackedOffOnAStandInIsSentAsTheGatewayReturns) {
  connect();
  say("hello");
  outage(15s);
  stack().note_return(std::array{Route{0}}, now);
  EXPECT_EQ(hear(), "0..5 ack 0");
}

TEST_F(Outage, AHandshakeThatItHeldUpIsNoRoundTrip) {
  syn.sack_permitted = false;
  receive(syn);
  ASSERT_EQ(settle_and_hear(), "syn ack 0");
  stack().excuse(std::nullopt, 10s);
  now += 10s;
  exchange({});
  id = streams.accept(kServer).value();
  say("lost");
  EXPECT_EQ(after(1010ms), "0..4 ack 0");
}

}  // namespace
}  // namespace understudy::tcp
