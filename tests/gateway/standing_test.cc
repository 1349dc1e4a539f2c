#include "gateway/standing.h"

#include <gtest/gtest.h>

#include <set>

#include "gateway/starvation.h"
#include "gateway/turned_away.h"

namespace understudy::gateway {
namespace {

// Two gateways of two groups.
class GatewayStanding : public testing::Test {
 protected:
  struct Gateway {
    std::set<std::string> served{"one", "two"};
    bool hears_majority = true;
    bool slow = false;
    Standing::Services services{{"one", {}}, {"two", {}}};
    Standing standing;
    int reviews_given_up = 0;

    bool gives_up() const { return !standing.gives_up().empty(); }
  };

  GatewayStanding() { pass(1s); }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += Standing::kInterval;
      review(own, other);
      review(other, own);
    }
  }

  void review(Gateway& gateway, const Gateway& peer) const {
    for (auto& [group, service] : gateway.services) {
      if (gateway.served.contains(group)) service.note(service.confirmed = now);
      if (gateway.hears_majority) service.heard_majority = now;
      if (gateway.slow) service.slow = now;
    }
    gateway.standing.review(gateway.services, true, now);
    gateway.reviews_given_up += gateway.gives_up() ? 1 : 0;
    if (linked && gateway.standing.is_in_trouble()) {
      gateway.standing.hear("peer",
                            peer.standing.answer(gateway.standing.ask(now), peer.services, now));
    }
  }

  Instant now = Instant() + 1h;
  Gateway own;
  Gateway other;
  bool linked = true;
};

TEST_F(GatewayStanding, OneThatShutsClientsOutGivesUpAndIsNoRefuge) {
  own.standing.set_obstacle("closed");
  other.slow = true;
  pass(2s);
  EXPECT_EQ(own.standing.gives_up(), "closed");
  EXPECT_EQ(other.reviews_given_up, 0);
  own.standing.set_obstacle("");
  pass(200ms);
  EXPECT_FALSE(own.gives_up());
  EXPECT_TRUE(other.gives_up());
}

TEST_F(GatewayStanding, OneThatLacksSomeRoutesGivesUpUnlessAllDo) {
  own.standing.set_flaw("no route");
  pass(500ms);
  EXPECT_EQ(own.standing.gives_up(), "no route");
  other.standing.set_flaw("no route");
  pass(500ms);
  EXPECT_FALSE(own.gives_up() || other.gives_up());
}

TEST_F(GatewayStanding, NoneGivesUpForARestingGroupThatHasGoneDown) {
  own.served = other.served = {"two"};
  other.services["one"].confirmed = now;
  other.services["one"].last = now + 900ms;
  pass(3s);
  EXPECT_EQ(own.reviews_given_up, 0);
}

TEST_F(GatewayStanding, NorOneThatWasAskingAlready) {
  own.slow = other.slow = true;
  pass(1s);
  own.reviews_given_up = 0;
  own.served = other.served = {"two"};
  other.services["one"].last = now + 900ms;
  pass(3s);
  EXPECT_EQ(own.reviews_given_up, 0);
}

TEST_F(GatewayStanding, AQuestionOfVersion5IsItsTimeAlone) {
  own.served = {};
  pass(1s);
  EXPECT_EQ(encode(own.standing.ask(now), 5), encode(now.time_since_epoch()));
}

TEST(TurnedAway, RefusalsCountOnlyIfTheyMayBeOfClients) {
  TurnedAway seen;
  Forwarding host{.off = {"side"}, .on_somewhere = true, .refusals = 7};
  const auto after_refusals = [&](int count) {
    host.refusals += count;
    seen.review(host, Instant() + 1h);
    return seen.some_are();
  };
  seen.hear_local_client();
  EXPECT_FALSE(after_refusals(0));
  EXPECT_TRUE(seen.all_are_local());
  EXPECT_TRUE(after_refusals(1));
  EXPECT_FALSE(seen.all_are_local());
  seen.hear_remote_client("main");
  EXPECT_FALSE(after_refusals(1) || after_refusals(1));
  seen.hear_remote_client("side");  // Only replies leave that way.
  EXPECT_FALSE(after_refusals(1) || after_refusals(0));
  EXPECT_TRUE(after_refusals(1));
}

TEST_F(GatewayStanding, GivesUpWhileAnotherIsServedEvenThroughAFailover) {
  own.served = {"one"};
  pass(550ms);
  EXPECT_TRUE(own.gives_up());
  own.reviews_given_up = 0;
  other.served = {"one"};
  pass(700ms);
  other.served = {"one", "two"};
  pass(1300ms);
  EXPECT_EQ(own.reviews_given_up, 2s / Standing::kInterval);
  other.served = {"one"};
  pass(1600ms);
  EXPECT_FALSE(own.gives_up()) << "somebody must refuse";
  EXPECT_EQ(other.reviews_given_up, 0);
}

TEST_F(GatewayStanding, KeepsItsClientsThroughAnOutage) {
  own.served = {};
  pass(150ms);
  other.served = {};
  own.hears_majority = other.hears_majority = false;
  pass(5s);
  other.served = {"one", "two"};
  pass(250ms);
  own.served = other.served;
  pass(1s);
  EXPECT_EQ(own.reviews_given_up + other.reviews_given_up, 0);
}

TEST_F(GatewayStanding, TwoThatEachLackAGroupBothStay) {
  own.served = {"one"};
  other.served = {"two"};
  pass(5s);
  EXPECT_EQ(own.reviews_given_up + other.reviews_given_up, 0);
}

TEST_F(GatewayStanding, OneThatIsAloneStepsAsideOnce) {
  own.served = {};
  own.hears_majority = linked = false;
  pass(550ms);
  EXPECT_TRUE(own.gives_up());
  pass(60s);
  EXPECT_EQ(own.reviews_given_up, Standing::kStepAside / Standing::kInterval);
  EXPECT_TRUE(own.standing.is_alone());
  EXPECT_FALSE(other.standing.is_alone());
}

TEST_F(GatewayStanding, ALoadThatIsSlowAnywhereIsNotPassedToAndFro) {
  own.slow = true;
  pass(150ms);
  EXPECT_TRUE(own.gives_up());
  own.slow = false;
  other.slow = true;
  pass(Standing::kSlowFor / 2);
  EXPECT_EQ(other.reviews_given_up, 0);
  EXPECT_FALSE(own.gives_up());
  int moves = 0;
  for (const Instant end = now + 10min; now < end; pass(Standing::kInterval)) {
    if (!(own.slow ? own : other).gives_up()) continue;
    std::swap(own.slow, other.slow);
    ++moves;
    pass(500ms);
  }
  EXPECT_LE(moves, 10);
}

TEST(Starvation, TakesRepeatedWaitsButNotWorkOrOneFreeze) {
  Starvation starvation;
  for (int i = 0; i < 1000; ++i) {
    ASSERT_FALSE(starvation.tick(80ms, 60ms));
    ASSERT_FALSE(starvation.tick(18ms, 3ms));
  }
  EXPECT_FALSE(starvation.tick(5s, 0ms));
  starvation = {};
  Duration waited{};
  while (!starvation.tick(50ms, 3ms)) ASSERT_LT(waited += 50ms, 550ms);
}

}  // namespace
}  // namespace understudy::gateway
