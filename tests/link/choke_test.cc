#include "link/gateway/choke.h"

#include <gtest/gtest.h>

namespace understudy::link {
namespace {

class Choke : public testing::Test {
 protected:
  void pass(Duration time, uint64_t bytes_per_second, bool waits) {
    for (const Instant end = now + time; now < end;) {
      bytes += bytes_per_second / (1s / ChokeMeter::kInterval);
      meter.sample({bytes, waits}, now += ChokeMeter::kInterval);
    }
  }

  ChokeMeter meter;
  Instant now = Instant() + 1h;
  uint64_t bytes = 0;
};

TEST_F(Choke, NamesThePresentRateOfALinkThatKeepsWaiting) {
  pass(1s, 100'000'000, false);
  pass(400ms, 1'000'000, true);
  EXPECT_EQ(meter.rate(), 1'000'000);
  bytes = 0;  // The link was dialled again.
  pass(100ms, 5000, true);
  EXPECT_EQ(meter.rate(), 5000);
  pass(100ms, 5000, false);
  EXPECT_FALSE(meter.rate());
}

TEST_F(Choke, OverlooksSingleTimeoutsAndItsOwnFreeze) {
  for (int i = 0; i < 10; ++i) {
    pass(240ms, 0, true);
    EXPECT_FALSE(meter.rate());
    pass(100ms, 1'000'000, false);
  }
  now += 5s;
  pass(100ms, 0, true);
  EXPECT_FALSE(meter.rate());
}

}  // namespace
}  // namespace understudy::link
