#include "log/protocol/backlog_credit.h"

#include <gtest/gtest.h>

namespace understudy::log {
namespace {

class BacklogCreditTest : public testing::Test {
 protected:
  static constexpr uint64_t kEntry = 160'000;

  void send() {
    for (; credit.allows_more(reading, now); ++reading.sent) credit.spend(kEntry);
  }

  Instant now = Instant() + 1h;
  BacklogCredit::Reading reading;
  BacklogCredit credit{0};
};

TEST_F(BacklogCreditTest, ALaggardGainsThoughClientsWaitAndItsEntriesComeInBursts) {
  reading.clients_wait = true;
  for (int entry = 1; entry <= 10'000; ++entry) {
    reading.logged += kEntry;
    reading.received = reading.sent;
    now += 1ms;
    if (entry % 40 == 0) send();
  }
  EXPECT_GT(reading.sent * kEntry, reading.logged + reading.logged / 5);
  EXPECT_LT(reading.sent * kEntry, reading.logged + reading.logged / 3);
}

TEST_F(BacklogCreditTest, KeepsANarrowPathFullWithLittleOnItsWay) {
  for (int tick = 0; tick < 10'000; ++tick) {
    now += 5ms;
    send();
    ASSERT_LT((reading.sent - reading.received) * kEntry, 2 * kMiB + 2 * kEntry);
    ASSERT_LE(++reading.received, reading.sent);
  }
}

}  // namespace
}  // namespace understudy::log
