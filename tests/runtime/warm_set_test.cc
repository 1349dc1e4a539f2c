#include "runtime/fs/warm_set.h"

#include <gtest/gtest.h>

#include <random>

namespace understudy::runtime::fs {
namespace {

Portion blocks(uint64_t file, uint64_t first, uint64_t count) {
  return {Portion::Kind::kContent, file, first, count};
}

TEST(WarmSet, NamesJustWhatIsCold) {
  WarmSet warm;
  EXPECT_EQ(warm.use(blocks(7, 10, 40)), blocks(7, 10, 40));
  warm.add(blocks(7, 5, 13));
  warm.add(blocks(7, 47, 9));
  EXPECT_EQ(warm.use(blocks(7, 10, 40)), blocks(7, 18, 29));
  EXPECT_EQ(warm.use(blocks(7, 5, 13)).count, 0);
  EXPECT_EQ(warm.use(blocks(8, 5, 13)).count, 13);
  EXPECT_EQ(warm.use(Portion::of_index(7, 0, kMiB)).count, 0);
  EXPECT_EQ(warm.use({Portion::Kind::kNames, 7, 5, 1}).count, 1);
}

TEST(WarmSet, TellsApartTheEndsOfTheLargestFile) {
  WarmSet warm;
  const Portion last = Portion::of_content(3, volume::kLargestFile - 1, volume::kLargestFile);
  warm.add(last);
  EXPECT_EQ(warm.use(last).count, 0);
  for (uint64_t bit = 1; bit < last.first; bit *= 2) {
    EXPECT_EQ(warm.use(blocks(3, last.first ^ bit, 1)).count, 1);
  }
}

TEST(WarmSet, AMissForgetsWhatIsAboutAsOldAndOfItsLotOnce) {
  WarmSet warm;
  warm.add(Portion::of_inode(1));
  warm.add(blocks(99, 0, 1), true);
  for (uint64_t file = 1; file <= 20; ++file) warm.add(blocks(file, 0, 1));
  const Portion missing = blocks(7, 0, 1);
  const Eras next = warm.eras_without(missing);
  warm.begin_eras(next);
  EXPECT_EQ(warm.eras_without(missing), Eras());
  for (uint64_t file = 1; file <= 7; ++file) EXPECT_EQ(warm.use(blocks(file, 0, 1)).count, 1);
  EXPECT_EQ(warm.use(blocks(20, 0, 1)).count, 0);
  EXPECT_EQ(warm.use(Portion::of_inode(1)).count, 0);
  EXPECT_EQ(warm.use(blocks(99, 0, 1)).count, 0);
  warm.add(missing);
  warm.begin_eras(next);
  EXPECT_EQ(warm.use(missing).count, 0);
}

TEST(WarmSet, AFewMissesShowThatAllIsGone) {
  constexpr uint64_t kFiles = 30'000;
  WarmSet warm;
  for (uint64_t file = 1; file <= kFiles; ++file) warm.add(blocks(file, 0, 1));
  int misses = 0;
  for (uint64_t file = 1; file <= kFiles; ++file) {
    if (warm.use(blocks(file, 0, 1)).count != 0) continue;
    warm.begin_eras(warm.eras_without(blocks(file, 0, 1)));
    ++misses;
  }
  EXPECT_LE(misses, 6);
}

TEST(WarmSet, GrowsOnlySoFarAndKeepsWhatIsUsed) {
  WarmSet warm;
  EXPECT_LT(encode(warm).size(), 8 * kKiB);
  const Portion hot = blocks(2, 0, 1);
  warm.add(hot);
  for (uint64_t file = 3; file < 300'000; ++file) {
    warm.add(blocks(file, 0, 1));
    ASSERT_EQ(warm.use(hot).count, 0);
  }
  EXPECT_LT(encode(warm).size(), 2 * kMiB + kKiB);
  int recent = 0;
  for (uint64_t file = 290'000; file < 300'000; ++file) {
    recent += warm.cold_part(blocks(file, 0, 1)).count == 0 ? 1 : 0;
  }
  EXPECT_GT(recent, 9900);
}

TEST(WarmSet, NeitherLookingNorRestoringChangesItsAnswers) {
  WarmSet plain;
  WarmSet other;
  std::mt19937_64 random(1);
  const auto any = [&] { return blocks(random() % 500, random() % 100, 1 + random() % 40); };
  for (int step = 0; step < 20'000; ++step) {
    const Portion portion = any();
    other.cold_part(any());
    if (step % 1000 == 0) other = decode<WarmSet>(encode(other));
    ASSERT_EQ(plain.use(portion), other.use(portion));
    plain.add(portion);
    other.add(portion);
  }
  EXPECT_EQ(encode(plain), encode(other));
}

}  // namespace
}  // namespace understudy::runtime::fs
