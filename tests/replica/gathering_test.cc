#include "replica/policy/gathering.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

TEST(Gathering, LastsOnlyWhileProcessorsAreShort) {
  Gathering gathering;
  const auto after_two_seconds = [&](Duration worked, Duration waited) {
    for (int i = 0; i < 20; ++i) gathering.measured(worked, waited);
    return gathering.time();
  };
  EXPECT_EQ(after_two_seconds(50ms, 5ms), 0ns);
  EXPECT_EQ(after_two_seconds(0ms, 5ms), 0ns);
  EXPECT_GT(after_two_seconds(30ms, 60ms), Gathering::kLongest * 9 / 10);
  EXPECT_LE(after_two_seconds(30ms, 1h), Gathering::kLongest);
  EXPECT_LT(after_two_seconds(50ms, 5ms), 20us);
}

}  // namespace
}  // namespace understudy::replica
