#include "base/estimate.h"

#include <gtest/gtest.h>

namespace understudy {
namespace {

TEST(Estimate, GoesByThePaceSinceItBegan) {
  const Instant start;
  const Estimate estimate(1000, start);
  EXPECT_EQ(time_left(estimate.left(1100, 2000, start + 10ms)), "");
  EXPECT_EQ(time_left(estimate.left(1000, 2000, start + 10s)), "");
  EXPECT_EQ(time_left(estimate.left(1500, 2000, start + 10s)), "; about 10 s left");
  EXPECT_EQ(time_left(estimate.left(1100, 2000, start + 1min)), "; about 9 min left");
  EXPECT_EQ(time_left(estimate.left(1100, 2000, start + 10min)), "; about 1.5 h left");
  EXPECT_EQ(estimate.left(2500, 2000, start + 10s), 0);
}

}  // namespace
}  // namespace understudy
