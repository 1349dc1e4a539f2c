#include "replica/policy/log_lateness.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

const Instant kStart(1h);

TEST(LogLateness, ADistantDiskIsAllowedItsOwnTime) {
  LogLateness lateness;
  EXPECT_EQ(lateness.log_wait(kStart, 0ms, kStart), kStart);
  EXPECT_EQ(lateness.log_wait(kStart, 30ms, kStart), kStart + 60ms);
  EXPECT_EQ(lateness.log_wait(std::nullopt, 30ms, kStart), Instant());
}

TEST(LogLateness, ACheckpointsOwnDelayIsNotTakenForTheDisks) {
  LogLateness lateness;
  lateness.log_wait(std::nullopt, 200us, kStart);
  const Instant soon = kStart + 5s;
  EXPECT_LT(lateness.log_wait(soon, 10ms, soon), soon + 2ms);
  const Instant later = kStart + 5min;
  EXPECT_EQ(lateness.log_wait(later, 10ms, later), later + 20ms);
}

}  // namespace
}  // namespace understudy::replica
