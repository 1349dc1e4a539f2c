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

TEST(Clocks, ReadsAndWritesCannotRunItFarAhead) {
  Clocks clocks;
  Random random;
  Duration now = 1h;
  for (int entry = 0; entry < 100; ++entry, now += 1ms) {
    clocks.advance_to(now, now);
    for (int request = 0; request < 5000; ++request) {
      clocks.jitter(random);
      clocks.part_readings();
    }
    EXPECT_LE(clocks.monotonic(), now + 21ms);
  }
}

}  // namespace
}  // namespace understudy::runtime
