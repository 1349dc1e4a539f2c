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
  EXPECT_EQ(carry(kMiB), link::Allowance::kMost);
  allowance.turn(now + 1s);
  EXPECT_EQ(allowance.bytes(), link::Allowance::kLeast);
}

}  // namespace
}  // namespace understudy::gateway
