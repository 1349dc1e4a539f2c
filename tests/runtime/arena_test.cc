#include "runtime/carrier/arena.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <set>

namespace understudy::runtime {
namespace {

struct Block {
  uint8_t* start;
  uint32_t size_class;
  uint8_t filling;

  size_t size() const { return size_of_class(size_class); }
};

class Arenas : public testing::Test {
 protected:
  Block take(size_t size) {
    Block block{nullptr, class_for(size), static_cast<uint8_t>(random_() | 1)};
    block.start = static_cast<uint8_t*>(arena_.take(block.size_class));
    std::fill_n(block.start, block.size(), block.filling);
    return block;
  }

  void give_back(const Block& block) {
    ASSERT_EQ(std::count(block.start, block.start + block.size(), block.filling), block.size());
    arena_.give_back(block.start, block.size_class);
  }

  // Returns the addresses that it used.
  AddressRange burst() {
    std::vector<Block> blocks(2000);
    for (Block& block : blocks) block = take(1 + random_() % (14 * kKiB));
    const auto first = reinterpret_cast<Address>(blocks.front().start);
    const auto last = reinterpret_cast<Address>(blocks.back().start);
    std::shuffle(blocks.begin(), blocks.end(), random_);
    for (const Block& block : blocks) give_back(block);
    return {first, page_floor(last)};
  }

  static size_t resident(AddressRange range) {
    std::vector<uint8_t> pages(range.size() / kPageSize);
    EXPECT_EQ(mincore(pointer_to(range.start), range.size(), pages.data()), 0);
    return std::count(pages.begin(), pages.end(), 1) * kPageSize;
  }

  std::mt19937 random_{1};
  Arena arena_{0, Arena::Pages::kSmall};
};

TEST_F(Arenas, ABurstsPagesGoBackAtTheSecondSweep) {
  const AddressRange used = burst();
  arena_.sweep();
  EXPECT_EQ(resident(used), used.size());
  arena_.sweep();
  EXPECT_LE(resident(used), kHugePageSize);
}

TEST_F(Arenas, ACrowdedOneLeavesHugePagesWhole) {
  const AddressRange used = burst();
  take(15 * kKiB);
  arena_.set_crowded(true);
  arena_.sweep();
  arena_.sweep();
  EXPECT_LE(resident(used), 2 * kHugePageSize);
  const AddressRange first{used.start, (used.start + kHugePageSize) & -kHugePageSize};
  EXPECT_EQ(resident(first), first.size());
}

TEST_F(Arenas, ACrowdedOneKeepsSmallBlocksOfOneSizeTogether) {
  arena_.set_crowded(true);
  take(16 * kMiB);
  std::vector<Block> blocks;
  std::set<Address> huge_pages;
  for (int process = 0; process < 100; ++process) {
    blocks.push_back(take(200 * kKiB));
    blocks.push_back(take(500));
    huge_pages.insert(reinterpret_cast<Address>(blocks.back().start) / kHugePageSize);
  }
  EXPECT_LE(huge_pages.size(), 2);
  for (int more = 0; more < 1000; ++more) blocks.push_back(take(500));
  for (const Block& block : blocks) give_back(block);
}

TEST_F(Arenas, WhatSmallBlocksLeftServesALargeOne) {
  const AddressRange used = burst();
  arena_.sweep();
  arena_.sweep();
  EXPECT_LT(reinterpret_cast<Address>(take(used.size() / 2).start), used.end);
}

TEST_F(Arenas, BlocksInUseSurviveSweeps) {
  std::vector<Block> blocks(500);
  const auto any_size = [this] { return 1 + random_() % (size_t{16} << random_() % 14); };
  for (Block& block : blocks) block = take(any_size());
  for (int step = 0; step < 20'000; ++step) {
    Block& block = blocks[random_() % blocks.size()];
    give_back(block);
    if (step % 10 == 0) arena_.sweep();
    block = take(any_size());
  }
  for (const Block& block : blocks) give_back(block);
}

}  // namespace
}  // namespace understudy::runtime
