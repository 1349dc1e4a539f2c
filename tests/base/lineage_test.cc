#include "base/lineage.h"

#include <gtest/gtest.h>

namespace understudy {
namespace {

Lineage after(Lineage lineage, uint64_t age, uint64_t id) {
  lineage.begin({age * kEpochsPerAge, id});
  return lineage;
}

TEST(Lineage, AHistoryIsForeignToAllButItsAncestorsAndDescendants) {
  const Lineage first;
  const Lineage child = after(first, 5, 1);
  const Lineage grandchild = after(child, 9, 2);
  for (const Lineage& kin : {first, child, grandchild}) {
    EXPECT_TRUE(grandchild.descends_from(kin));
    EXPECT_FALSE(kin.is_foreign_to(child));
  }
  for (const uint64_t age : {4, 5, 6, 9, 10}) {
    Lineage sibling = after(first, age, 3);
    EXPECT_TRUE(sibling.is_foreign_to(child) && grandchild.is_foreign_to(sibling)) << age;
    sibling.follow(grandchild);
    EXPECT_EQ(sibling, after(first, age, 3));
  }
}

TEST(Lineage, OneThatWasNotKeptIsKnownByItsAgeAndLearnedAgain) {
  const Lineage parent = after({}, 5, 1);
  Lineage whole = after(parent, 9, 2);
  Lineage unnamed = Lineage().at(9 * kEpochsPerAge + 7);
  EXPECT_TRUE(unnamed.is_foreign_to(parent));
  EXPECT_FALSE(unnamed.is_foreign_to({}));
  whole.follow(unnamed);
  unnamed.follow(whole);
  EXPECT_EQ(unnamed, after(parent, 9, 2));
}

TEST(Lineage, StaysSmallAndThenForgetsItsOldestAncestors) {
  const Lineage oldest = after({}, 1, 1);
  Lineage parent = oldest;
  for (uint64_t age = 2; age < 100; ++age) parent = after(parent, age, age);
  const Lineage latest = after(parent, 100, 100);
  EXPECT_LE(latest.histories.size(), 16);
  EXPECT_TRUE(latest.descends_from(parent));
  EXPECT_TRUE(latest.is_foreign_to(oldest));
}

}  // namespace
}  // namespace understudy
