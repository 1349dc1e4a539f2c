#include "log/protocol/trust.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace understudy::log {
namespace {

constexpr Duration kYear = 365 * 24h;
constexpr Duration kIn2030 = 60 * kYear;

// An expected failure: journal/bugs/two-uses-of-trust-began-one-age.md.
TEST(Trust, TheLaterPrevailsThoughItsOperatorsClockIsBehind) {
  const Duration first = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1).time_since_epoch();
  const Epoch later = begin_age(3, first - 1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(later, begin_age(3, first)), "later");
}

TEST(Trust, TheLaterOfTwoThatKnowNothingOfEachOtherOutrunsEveryEraOfTheEarlier) {
  constexpr Duration kQuickestEra = 100ms;
  for (Duration first = kIn2030; first < kIn2030 + 2min; first += 700ms) {
    for (const Duration gap : {1s, 59s, 60s, 86'400s}) {
      const Epoch reached = begin_age(7'000'003, first) + gap / kQuickestEra * kEpochsPerEra;
      EXPECT_GT(begin_age(4, first + gap), reached);
    }
  }
}

TEST(Trust, WhateverTheClockSaysItBeginsANewAgeWithRoomForEras) {
  Epoch known = 5;
  for (const Duration time : {0ns, kIn2030 + 59'999ms, kIn2030, 290 * kYear, 290 * kYear, -kYear}) {
    const Epoch next = begin_age(known, time);
    EXPECT_GT(age_of(next), age_of(known));
    EXPECT_EQ(next % kEpochsPerEra, 0);
    EXPECT_LT(next % kEpochsPerAge, kEpochsPerAge / 2);
    known = next;
  }
}

}  // namespace
}  // namespace understudy::log
