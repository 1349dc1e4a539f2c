#include <gtest/gtest.h>

#include "gateway/write_budget.h"
#include "link/gateway/allowance.h"

namespace understudy::gateway {
namespace {

constexpr Instant kStart = Instant() + 1h;

TEST(WriteBudgets, AllowAThirdOfTheTime) {
  WriteBudget budget;
  int written = 0;
  for (Instant now = kStart; now < kStart + 1s; now += 20us) {
    if (!budget.allows(now)) continue;
    budget.spend(now, now + 20us);
    ++written;
  }
  EXPECT_NEAR(written, 1.0s / 20us / 3, 100);
}

TEST(WriteBudgets, ForgiveAThreadThatWasNotRunning) {
  WriteBudget budget;
  budget.spend(kStart, kStart + 1s);
  EXPECT_TRUE(budget.allows(kStart + 1s));
}

TEST(LinkAllowances, GrowForASchedulingDelayButNotForASlowPath) {
  for (const size_t found_queued : {0 * kKiB, 100 * kKiB}) {
    link::Allowance allowance;
    allowance.turn(kStart);
    allowance.note_sent(kMiB);
    EXPECT_FALSE(allowance.has_room(link::Allowance::kLeast, kStart));
    EXPECT_TRUE(allowance.has_room(found_queued, kStart + 5ms));
    EXPECT_EQ(allowance.has_room(512 * kKiB, kStart + 5ms), found_queued == 0);
    allowance.turn(kStart + 1s);
    EXPECT_EQ(allowance.bytes(), link::Allowance::kLeast);
  }
}

TEST(LinkAllowances, FollowWhatTheLinkCarries) {
  link::Allowance allowance;
  Instant now = kStart;
  const auto carry = [&](size_t bytes_per_ms) {
    for (int i = 0; i < 30; ++i) {
      allowance.turn(now += 1ms);
      allowance.note_sent(bytes_per_ms);
    }
    return allowance.bytes();
  };
  EXPECT_EQ(carry(10 * kKiB), link::Allowance::kLeast);
  EXPECT_EQ(carry(200 * kKiB), 400 * kKiB);
  EXPECT_EQ(carry(kMiB), 2 * kMiB);
  EXPECT_EQ(carry(2 * kMiB), link::Allowance::kMost);
  allowance.turn(now + 1s);
  EXPECT_EQ(allowance.bytes(), link::Allowance::kLeast);
}

}  // namespace
}  // namespace understudy::gateway
