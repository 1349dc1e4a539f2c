// What a gateway held, and the time in which it carried nothing, must not harm a connection.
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
  for (const uint32_t time : {99, 100, 101}) {
    exchange({.data = std::to_string(time),
              .timestamps = Timestamps{time},
              .route = 1,
              .redelivered = true,
              .horizon = 1});
  }
  EXPECT_EQ(read(), "101");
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

TEST_F(Held, AnAcknowledgmentFromAnEarlierWrapDropsNoOutput) {
  syn.window_scale = 14;
  syn.mss = 1460;
  connect();
  const Bytes piece(kMiB);
  Claimed acknowledged = 0;
  while (acknowledged < claimed(2 * kGiB)) {
    streams.write(id, piece);
    now += 10ms;
    settle();
    Claimed end = acknowledged;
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

TEST_F(Outage, AnotherGatewaysIsNoExcuse) {
  connect();
  streams.set_patience(id, {.user_timeout_ms = 8000});
  say("unanswered");
  outage(10s, 1);
  EXPECT_EQ(streams.take_error(id), ETIMEDOUT);
}

}  // namespace
}  // namespace understudy::tcp
