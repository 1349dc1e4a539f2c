// A client whose gateway runs, but no longer reaches it.
#include <set>

#include "tcp/record.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

class Paths : public Story {
 protected:
  void wait_with_routes(Duration time, const std::vector<Route>& routes = {0, 1}) {
    stack().run_timers(now += time, routes);
  }

  void say_hello_and_resend_twice() {
    syn.sack_permitted = false;
    connect();
    say("hello");
    for (const Duration wait : {220ms, 440ms}) {
      wait_with_routes(wait);
      hear(0);
    }
  }
};

TEST_F(Paths, ASilentClientIsSoughtThroughOtherGatewaysAndStillGetsEveryResend) {
  syn.sack_permitted = false;
  connect();
  say("hello");
  wait_with_routes(220ms);
  EXPECT_EQ(hear(1), "") << "one loss is no sign of a bad route";
  EXPECT_EQ(hear(0), "0..5 ack 0");
  wait_with_routes(440ms);
  EXPECT_EQ(hear(1), "probe ack 0");
  EXPECT_EQ(hear(0), "0..5 ack 0");
  EXPECT_EQ(exchange({.route = 1}), "0..5 ack 0");
}

TEST_F(Paths, AClientThatHearsOnlyProbesGetsItsOutputTheSameWay) {
  syn.sack_permitted = false;
  connect();
  say("hello");
  wait_with_routes(220ms);
  hear(0);
  wait_with_routes(440ms);
  ASSERT_EQ(hear(1), "probe ack 0");
  hear(0);
  EXPECT_EQ(exchange({}), "");
  EXPECT_EQ(hear(1), "0..5 ack 0");
  for (int i = 0; i < 2; ++i) {
    hear(1);
    wait_with_routes(2s);
  }
  EXPECT_EQ(hear(0), "0..5 ack 0") << "a detour that fails is left";
}

TEST_F(Paths, ADetourThroughAGatewayThatHasGoneIsLeftAtTheFirstTimeout) {
  say_hello_and_resend_twice();
  hear(1);
  exchange({});
  ASSERT_EQ(hear(1), "0..5 ack 0");
  wait_with_routes(2s, {0, 2});
  EXPECT_EQ(hear(0), "0..5 ack 0");
  EXPECT_EQ(hear(2), "probe ack 0");
}

TEST_F(Paths, AClientThatGotItsResendStaysOnItsOwnRoute) {
  say_hello_and_resend_twice();
  exchange({.ack = 5});
  exchange({.ack = 5});
  EXPECT_EQ(say("more"), "5..9 ack 0");
}

TEST_F(Paths, AResendThatIsAcknowledgedInAHeldPacketNeedsNoDetour) {
  say_hello_and_resend_twice();
  exchange({.ack = 5, .redelivered = true});
  exchange({.ack = 5});
  EXPECT_EQ(say("more"), "5..9 ack 0");
}

TEST_F(Paths, TheAnswerToAStallsProbeBeginsNoDetour) {
  say_hello_and_resend_twice();
  stack().note_stall(std::vector<Route>{0}, now);
  ASSERT_EQ(hear(0), "probe ack 0");
  EXPECT_EQ(exchange({}), "0..5 ack 0");
}

TEST_F(Paths, ADetourThatFailsIsLeftThoughTheClientGoesOnSpeaking) {
  say_hello_and_resend_twice();
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(exchange({}), "");
    hear(1);
    wait_with_routes(2s);
  }
  EXPECT_EQ(hear(0), "0..5 ack 0");
}

TEST_F(Paths, AClientThatKeepsRepeatingItselfIsAnsweredThroughAnotherGateway) {
  receive(syn);
  ASSERT_EQ(settle_and_hear(), "syn ack 0");
  wait_with_routes(1s);
  receive(syn);
  EXPECT_EQ(hear(0), "syn ack 0");
  EXPECT_EQ(hear(1), "syn ack 0");
  exchange({.data = "hello"});
  for (const char* elsewhere : {"", "probe ack 5 sack 0..5"}) {
    wait_with_routes(200ms);
    exchange({.data = "hello"});
    EXPECT_EQ(hear(1), elsewhere);
  }
  EXPECT_EQ(exchange({.at = 5}), "");
  EXPECT_EQ(hear(1), "ack 5");
}

TEST_F(Paths, AnUnansweredKeepaliveIsRepeatedThroughOtherGateways) {
  connect();
  streams.set_patience(id,
                       {.keepalive = true, .idle_seconds = 1, .interval_seconds = 1, .probes = 3});
  settle();
  wait_with_routes(1100ms);
  EXPECT_EQ(hear(1), "");
  EXPECT_EQ(hear(0), "probe ack 0");
  wait_with_routes(1100ms);
  EXPECT_EQ(hear(1), "probe ack 0");
}

TEST_F(Paths, ManyGatewaysAreTriedAFewAtATime) {
  syn.sack_permitted = false;
  connect();
  say("hello");
  const std::vector<Route> routes{0, 1, 2, 3, 4, 5, 6, 7, 8};
  std::set<Route> tried;
  for (int round = 0; round < 4; ++round) {
    wait_with_routes(5s, routes);
    const size_t before = tried.size();
    for (const Route route : routes) {
      if (hear(route).starts_with("probe")) tried.insert(route);
    }
    EXPECT_LE(tried.size() - before, 4);
  }
  EXPECT_EQ(tried.size(), routes.size() - 1);
}

TEST_F(Paths, ARepeatedSynAckAlsoGoesThroughOtherGateways) {
  receive(syn);
  ASSERT_EQ(settle_and_hear(), "syn ack 0");
  wait_with_routes(1250ms);
  EXPECT_EQ(hear(0), "syn ack 0");
  EXPECT_EQ(hear(1), "syn ack 0");
}

TEST_F(Paths, EveryKindOfProbeIsAlsoAnsweredThroughOtherGateways) {
  syn.sack_permitted = false;
  open_routes = {0, 1};
  connect();
  exchange({.data = filler(3000)});
  for (const char* data : {"", "x"}) {
    EXPECT_EQ(exchange({.at = 2999, .data = data}), "ack 3000");
    EXPECT_EQ(hear(1), "ack 3000");
  }
  EXPECT_EQ(exchange({.at = 2000}), "ack 3000");
  EXPECT_EQ(exchange({.at = 2999, .redelivered = true}), "ack 3000");
  EXPECT_EQ(hear(1), "") << "neither of those asks for anything";
}

TEST_F(Paths, AReopenedWindowThatStaysUnusedIsAlsoOfferedThroughOtherGateways) {
  open_routes = {0, 1};
  connect();
  for (Alleged at = 0; at < alleged(kFullFloor); at += kKiB) exchange({at, filler(kKiB)});
  after(50ms);
  exchange({kFullFloor, "x"});
  ASSERT_NE(hear(1), "") << "that is how some clients probe a window";
  ASSERT_EQ(heard.at(0).window, 0);
  read();
  ASSERT_NE(settle_and_hear(), "");
  EXPECT_EQ(hear(1), "");
  wait_with_routes(410ms);
  ASSERT_EQ(hear(1), fmt::format("ack {}", kFullFloor));
  EXPECT_GT(heard.at(0).window, 0);
}

TEST_F(Paths, ANewSynOnAnOldPortIsChallengedWhereItCameFrom) {
  connect();
  open_routes = {0, 1, 2, 3, 4, 5, 6, 7, 8};
  Segment next = syn;
  next.sequence += kGiB;
  for (Route route = 1; route <= 8; ++route) {
    hear(route);
    receive(next, route);
    EXPECT_EQ(hear(route), "ack 0");
  }
  hear(0);
  EXPECT_EQ(say("hello"), "0..5 ack 0") << "a blind SYN must not move the connection";
}

TEST_F(Paths, AClientThatIsGivenUpIsToldSoThroughOtherGateways) {
  connect();
  streams.set_patience(id, {true, 1, 1, 1});
  settle();
  wait_with_routes(1100ms);
  EXPECT_EQ(hear(1), "probe ack 0") << "that is its last chance";
  ASSERT_EQ(hear(0), "probe ack 0");
  wait_with_routes(1100ms);
  EXPECT_EQ(settle_and_hear(0), "rst");
  EXPECT_EQ(hear(1), "rst");
}

TEST_F(Paths, ADetourFindsTheOnlyGatewayThatReachesTheClient) {
  open_routes = {0, 1, 2, 3, 4, 5, 6, 7};
  syn.sack_permitted = false;
  for (Route way = 1; way < 8; ++way, ++syn.source.port) {
    connect();
    say("hello");
    std::string said;
    for (const Instant limit = now + 1min; !said.starts_with("0..5"); now += 10ms) {
      ASSERT_LT(now, limit) << "by route " << way;
      if (said.starts_with("probe")) send({});
      for (const Route route : open_routes) {
        if (const std::string line = hear(route); route == way) said = line;
      }
    }
    exchange({.flags = kRst});
  }
}

TEST_F(Paths, AClientThatRepeatsItselfGetsADetourThoughItsOwnWindowIsShut) {
  open_routes = {0, 1};
  connect();
  for (int i = 0; i < 3; ++i, now += 200ms) exchange({.data = "hello", .window = 0});
  ASSERT_THAT(hear(1), testing::StartsWith("probe"));
  exchange({.at = 5, .window = 0});
  EXPECT_EQ(hear(1), "ack 5");
}

TEST_F(Paths, AKeepaliveGetsATrueAnswerThroughOtherGatewaysAfterAStall) {
  open_routes = {0, 1};
  connect();
  stack().note_stall(std::array{Route{0}}, now);
  EXPECT_EQ(exchange({.at = -1}), "ack 0");
  EXPECT_EQ(hear(1), "ack 0");
}

TEST_F(Paths, AStrayThatComesAgainIsResetThroughEachGateway) {
  open_routes = {0, 1, 2};
  hear();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(exchange({.data = "anyone?"}), "rst");
  EXPECT_EQ(hear(1), "rst");
  EXPECT_EQ(hear(2), "rst");
}

TEST_F(Paths, AResetIsRepeatedEverywhereUntilTheClientShowsThatItKnows) {
  open_routes = {0, 1};
  for (const bool times_out : {false, true}) {
    ++syn.source.port;
    connect();
    times_out ? streams.set_patience(id, {true, 1, 1, 1}) : streams.abort(id);
    while (after(100ms) != "rst") ASSERT_LT(now, Instant(1001h));
    settle_and_hear(1);
    for (const Duration wait : {1s, 2s, 4s}) {
      EXPECT_EQ(after(wait), "rst; probe ack 0");
      EXPECT_EQ(hear(1), "rst; probe ack 0");
    }
    exchange({.flags = kRst});
    EXPECT_EQ(after(1min), "");
  }
}

TEST_F(Paths, AResetOutlastsItsLeaderAndAnyOutage) {
  open_routes = {0};
  connect();
  streams.abort(id);
  ASSERT_EQ(settle_and_hear(), "rst");
  settle();
  now += 1h;
  fail_over();
  EXPECT_EQ(settle_and_hear(), "rst; probe ack 0");
  size_t repeats = 0;
  for (int i = 0; i < 3600; ++i) repeats += after(1s).empty() ? 0 : 1;
  EXPECT_EQ(repeats, 7);
  open_routes = {};

  connect();
  streams.abort(id);
  for (int i = 0; i < 3600; ++i) after(1s);
  ++syn.source.port;
  ASSERT_EQ(exchange({}), "rst");
  --syn.source.port;
  stack().note_return(std::array{Route{0}}, now);
  EXPECT_EQ(hear(), "rst; probe ack 0");
}

TEST_F(Paths, NoResetIsRepeatedIntoTheNextConnection) {
  connect();
  streams.abort(id);
  ASSERT_EQ(settle_and_hear(), "rst");
  syn.sequence += 5000;
  connect();
  EXPECT_EQ(after(1min), "");
}

TEST_F(Paths, ADetourOutlastsItsLeaderUntilTheClientMoves) {
  say_hello_and_resend_twice();
  exchange({});
  for (const Old old : {Old::kRestarts, Old::kFollows}) {
    fail_over(old);
    EXPECT_EQ(settle_and_hear(1), "0..5 ack 0");
  }
  exchange({.route = 2});
  fail_over();
  EXPECT_EQ(settle_and_hear(2), "0..5 ack 0");
}

}  // namespace
}  // namespace understudy::tcp
