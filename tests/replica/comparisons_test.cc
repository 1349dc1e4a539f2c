#include "replica/group/comparisons.h"

#include <gtest/gtest.h>

#include <random>

namespace understudy::replica {
namespace {

TEST(Comparisons, WhoeverLedBeforeThreeSweepsInTurnLeaveInDoubtOnlyTheOddOne) {
  constexpr Slot kOdd = 0;
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    Comparisons all;
    Epoch epoch = 3;
    Index entry = 0;
    const auto sweep = [&](uint64_t step) {
      const auto backup = static_cast<Slot>((epoch + step) % kReplicas);
      const bool differs = backup == kOdd || epoch % kReplicas == kOdd;
      all = latest_of(all, after_sweep(all, backup, {entry += 10, differs, {epoch}}));
    };
    for (uint64_t left = random() % 5; left > 0; --left, epoch += random() % 3) {
      sweep(1 + random() % 2);
      ASSERT_LE(std::ranges::count(all, true, &Comparison::differed), 1) << seed;
      ASSERT_FALSE(no_two_agree(all)) << seed;
    }
    const uint64_t first = 1 + random() % 2;
    for (const uint64_t step : {first, kReplicas - first, first}) sweep(step);
    for (Slot slot = 0; slot < kReplicas; ++slot)
      ASSERT_EQ(all[slot].differed, slot == kOdd) << seed;
  }
}

TEST(Comparisons, ThreeThatAllDifferAreNoMachinesFault) {
  Comparisons all = after_sweep({}, 1, {10, true, {3}});
  all = after_copy(after_sweep(all, 2, {20, true, {3}}), 0);
  EXPECT_FALSE(no_two_agree(all));
  EXPECT_TRUE(no_two_agree(after_sweep(all, 2, {30, true, {4}})));
}

}  // namespace
}  // namespace understudy::replica
