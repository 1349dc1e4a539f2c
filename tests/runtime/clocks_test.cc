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

TEST(Clocks, ALateDateIsNeverRoundAndATrueOneIsLeftAlone) {
  for (const Duration late : {0s, 20s}) {
    Clocks clocks;
    for (Duration now = 1h; now < 1h + 1us; now += 3ns) {
      clocks.advance_to(now, now, late);
      const DateReading date = clocks.read_date();
      EXPECT_EQ(date.told, clocks.time_of_day());
      EXPECT_EQ(date.real, date.told + late);
      EXPECT_TRUE(late == 0s ? date.told == now : date.told % 10ns != 0ns);
    }
  }
}

}  // namespace
}  // namespace understudy::runtime
