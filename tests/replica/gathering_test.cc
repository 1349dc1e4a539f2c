#include "replica/gathering.h"

#include <gtest/gtest.h>

namespace understudy::replica {
namespace {

class GatheringTest : public testing::Test {
 protected:
  // Each entry is done after `trip`, and so many are on their way at once.
  void run(int entries, Duration trip, int in_flight, size_t connections, bool work_waits = false) {
    for (; entries > 0; --entries) {
      gathering_.proposed(++last_, connections, work_waits, now_);
      gathering_.look(last_ + 1 - in_flight, now_ += trip / in_flight);
    }
  }

  Gathering gathering_;

 private:
  Index last_ = 10;
  Instant now_;
};

TEST_F(GatheringTest, FollowsTheTripOfManyClientsEntriesButNoStall) {
  run(1000, 1200us, 2, 3000);
  EXPECT_EQ(gathering_.at_gateways(), Gathering::kUsual);
  EXPECT_LT(gathering_.at_primary(), gathering_.at_gateways());
  run(4, 1s, 2, 3000);
  EXPECT_EQ(gathering_.at_gateways(), Gathering::kUsual);
  run(1000, 100ms, 2, 3000);
  EXPECT_EQ(gathering_.at_gateways(), Gathering::kLongest);
  run(1000, 1200us, 2, 3000);
  EXPECT_EQ(gathering_.at_gateways(), Gathering::kUsual);
}

TEST_F(GatheringTest, SparesALoneClientAFewAndAFullServer) {
  for (const auto& [in_flight, connections, work_waits] :
       {std::tuple(1, 3000, false), std::tuple(3, 32, false), std::tuple(3, 3000, true)}) {
    run(1000, 5ms, 3, 3000);
    run(20, 5ms, in_flight, connections, work_waits);
    EXPECT_EQ(gathering_.at_gateways(), 0ns);
    EXPECT_EQ(gathering_.at_primary(), Gathering::kShortest);
  }
}

}  // namespace
}  // namespace understudy::replica
