#include "log/protocol/pace.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

TEST(Pace, ALaggardGainsThoughClientsWaitAndItsEntriesComeInBursts) {
  constexpr uint64_t kEntry = 160'000;
  Instant now = Instant() + 1h;
  uint64_t logged = 0;
  uint64_t sent = 0;
  Pace pace(logged, now);
  for (int entry = 1; entry <= 10'000; ++entry) {
    pace.update(logged += kEntry, true, now += 1ms);
    for (; entry % 40 == 0 && pace.allows_more(); sent += kEntry) pace.spend(kEntry);
  }
  EXPECT_GT(sent, logged + logged / 5);
  EXPECT_LT(sent, logged + logged / 3);
}

}  // namespace
}  // namespace understudy::log
