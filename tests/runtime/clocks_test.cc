#include "runtime/host/clocks.h"

#include <gtest/gtest.h>

namespace understudy::runtime {
namespace {

TEST(Clocks, LeapsNeverAddUp) {
  Clocks clocks;
  Duration now = 1h;
  for (int entry = 0; entry < 1000; ++entry, now += 10us) {
    clocks.advance_to(now, now);
    for (int reading = 0; reading < 1000; ++reading) clocks.leap();
    EXPECT_GT(clocks.monotonic(), now - 1ns);
    EXPECT_LE(clocks.monotonic(), now + 250us);
  }
  clocks.advance_to(now + 1ms, now + 1ms);
  clocks.leap();
  EXPECT_GT(clocks.monotonic(), now + 1ms + 1us);
}

}  // namespace
}  // namespace understudy::runtime
