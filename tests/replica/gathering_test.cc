#include "replica/gathering.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

class GatheringTest : public testing::Test {
 protected:
  // The thread was starved before it led.
  struct Times {
    Duration worked = 1h;
    Duration waited = 1h;

    Duration time_worked() const { return worked; }
    Duration time_waited() const { return waited; }
  };

  struct Traffic {
    int in_flight = 3;
    size_t connections = 3000;
    bool work_waits = false;
    int percent_waited = 5;
  };

  // An entry each millisecond, for which the thread works half of that.
  void run(int entries, Traffic traffic) {
    for (; entries > 0; --entries) {
      now_ += 1ms;
      times_.worked += 500us;
      times_.waited += 5us * traffic.percent_waited;
      gathering_.look(last_ + 1 - traffic.in_flight, times_, now_);
      gathering_.proposed(++last_, traffic.connections, traffic.work_waits, 400us, now_);
    }
  }

  // How long each of a burst's entries waits after the one before.
  std::vector<Duration> burst(int entries, Duration write) {
    std::vector<Duration> waits;
    for (now_ += 1s; entries > 0; --entries) {
      now_ += waits.emplace_back(std::max<Duration>(gathering_.ends_at() - now_, 0ns));
      gathering_.proposed(++last_, 1, false, write, now_);
    }
    return waits;
  }

  Gathering gathering_;
  Times times_;
  Index last_ = 10;
  Instant now_;
};

TEST_F(GatheringTest, CutsAsSoonAsTheDiskCouldBeginAWrite) {
  EXPECT_EQ(burst(4, 300us), (std::vector<Duration>{0us, 0us, 150us, 150us}));
  EXPECT_EQ(burst(4, 0us), (std::vector<Duration>{0us, 0us, 0us, 0us}));
  EXPECT_EQ(burst(3, 1s), (std::vector<Duration>{0us, 0us, Gathering::kLongestGap}));
}

TEST_F(GatheringTest, GathersATrickleOnlyWhileProcessorsAreShort) {
  run(150, {});
  EXPECT_EQ(gathering_.at_gateways(), 0ns);
  EXPECT_LE(gathering_.ends_at(), now_);
  run(3000, {.percent_waited = 1000});
  EXPECT_GT(gathering_.at_gateways(), Gathering::kLongest * 9 / 10);
  EXPECT_LE(gathering_.at_gateways(), Gathering::kLongest);
  EXPECT_GT(gathering_.ends_at(), now_ + 1ms);
  EXPECT_LT(gathering_.ends_at(), now_ + gathering_.at_gateways());
  run(1000, {});
  EXPECT_EQ(gathering_.at_gateways(), 0ns);
}

TEST_F(GatheringTest, SparesALoneClientAFewAndAFullServer) {
  for (Traffic traffic : {Traffic{.in_flight = 1}, {.connections = 32}, {.work_waits = true}}) {
    run(1000, {.percent_waited = 100});
    traffic.percent_waited = 100;
    run(20, traffic);
    EXPECT_EQ(gathering_.at_gateways(), 0ns);
    EXPECT_LE(gathering_.ends_at(), now_);
  }
}

}  // namespace
}  // namespace understudy::replica
