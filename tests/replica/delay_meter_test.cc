#include "replica/policy/delay_meter.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

class DelayMeterTest : public testing::Test {
 protected:
  void hold(Duration delay, Duration span, Duration every = 25ms) {
    for (const Instant end = now_ + span; now_ < end;) meter_.add(delay, now_ += every);
  }

  DelayMeter meter_;
  Instant now_ = Instant() + 1h;
};

TEST_F(DelayMeterTest, WeighsAStallByItsLength) {
  hold(0ms, 3s);
  hold(350ms, 350ms);
  EXPECT_EQ(meter_.mean(), DelayMeter::kLongest / 4);
}

TEST_F(DelayMeterTest, FollowsALastingChangeEitherWay) {
  hold(8ms, 3s);
  EXPECT_EQ(meter_.mean(), 8ms);
  hold(2ms, 1400ms);
  EXPECT_EQ(meter_.mean(), 2ms);
}

TEST_F(DelayMeterTest, WeighsSamplesByTheTimeBetweenThem) {
  hold(0ms, 3s, 1ms);
  hold(30ms, 700ms, 350ms);
  EXPECT_EQ(meter_.mean(), 15ms);
}

TEST_F(DelayMeterTest, AFirstSampleDoesNotStandForTheTimeBeforeIt) {
  hold(1s, 25ms);
  EXPECT_EQ(meter_.mean(), 0ms);
}

}  // namespace
}  // namespace understudy::replica
