#include "runtime/kernel/regions.h"

#include <gtest/gtest.h>

#include <random>

namespace understudy::runtime {
namespace {

constexpr size_t kPages = 64;
constexpr Address kStart = kMappingsEnd - kPages * kPageSize;

using Model = std::array<std::optional<uint8_t>, kPages>;  // Each page's protection.

Address address_of(size_t page) {
  return kStart + page * kPageSize;
}

std::optional<Address> best_fit(const Model& model, size_t wanted) {
  std::optional<std::pair<size_t, Address>> best;
  for (size_t first = 0, end = 0; first < kPages; first = end + 1) {
    for (end = first; end < kPages && !model[end];) ++end;
    const std::pair gap{end - first, address_of(end - wanted)};
    if (gap.first >= wanted && (!best || gap < *best)) best = gap;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

void expect_same(const Regions& regions, const Model& model) {
  size_t runs = 0;
  uint64_t writable = 0;
  for (size_t page = 0; page < kPages; ++page) {
    const Region* region = regions.find(address_of(page));
    ASSERT_EQ(region ? std::optional(region->protection) : std::nullopt, model[page]);
    runs += model[page] && (page == 0 || model[page] != model[page - 1]);
    writable += model[page] == PROT_WRITE ? kPageSize : 0;
  }
  EXPECT_EQ(regions.all().size(), runs + 1);
  EXPECT_EQ(regions.charged_bytes(), writable);
  for (size_t wanted = 1; wanted < 10; ++wanted) {
    EXPECT_EQ(regions.find_gap(wanted * kPageSize), best_fit(model, wanted));
  }
}

TEST(Regions, AgreeWithAPageByPageModelAlsoAfterLoading) {
  std::mt19937 random(1);
  Regions regions;
  regions.put({.range = {kMappingsStart, kStart}, .protection = PROT_EXEC});
  Model model;
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const size_t first = random() % kPages;
    const size_t end = std::min(kPages, first + 1 + random() % 12);
    const AddressRange range{address_of(first), address_of(end)};
    const std::span pages(&model[first], end - first);
    const auto unmapped = std::count(pages.begin(), pages.end(), std::nullopt);
    EXPECT_EQ(regions.is_free(range), unmapped == std::ssize(pages));
    EXPECT_EQ(regions.covers(range), unmapped == 0);

    std::optional<uint8_t> protection;
    if (random() % 2 == 0) protection = random() % 3;
    protection ? regions.put({.range = range, .protection = *protection}) : regions.remove(range);
    std::fill(pages.begin(), pages.end(), protection);
    expect_same(regions, model);
    Regions loaded;
    loaded.load(regions.snapshot()->encoded);
    expect_same(loaded, model);
  }
}

TEST(Regions, RefuseJustWhatWouldTakeThemPastALimit) {
  std::mt19937 random(2);
  constexpr uint64_t kLimit = 8;
  Regions regions;
  int refusals = 0;
  for (int step = 0; step < 5000; ++step) {
    const size_t first = random() % kPages;
    const Region region{.range = {address_of(first), address_of(first + 1 + random() % 12)},
                        .protection = static_cast<uint8_t>(random() % 4),
                        .kind = random() % 4 ? Region::kStack : Region::kPlain};
    const bool removes = random() % 3 == 0;
    Regions changed = regions;
    removes ? changed.remove(region.range) : changed.put(region);
    const bool fits = changed.mapping_cost() <= kLimit;
    ASSERT_EQ(regions.has_room_to_replace(region.range, removes ? nullptr : &region, kLimit), fits);
    if (fits) regions = changed;
    refusals += !fits;
  }
  EXPECT_GT(refusals, 100);
}

// The C library aborts if it cannot free a thread's stack.
TEST(Regions, CostNoMoreWhenAStackLeavesItsRun) {
  Regions regions;
  for (size_t page = 0; page < kPages; ++page) {
    const uint8_t protection = page % 2 ? PROT_READ | PROT_WRITE : PROT_NONE;
    regions.put({{address_of(page), address_of(page + 1)}, protection, Region::kStack});
  }
  const uint64_t cost = regions.mapping_cost();
  for (size_t page = 2; page < kPages; page += 4) {
    regions.remove({address_of(page), address_of(page + 2)});
    EXPECT_LE(regions.mapping_cost(), cost);
  }
  EXPECT_GE(regions.mapping_cost(), kPages / 4);
}

TEST(Regions, FindTheNearestGapBelowAnAddress) {
  Regions regions;
  regions.put({.range = {address_of(10), address_of(20)}});
  regions.put({.range = {address_of(21), address_of(30)}});
  EXPECT_EQ(regions.find_gap_below(address_of(25), kPageSize, kGiB), address_of(20));
  EXPECT_EQ(regions.find_gap_below(address_of(25), 2 * kPageSize, kGiB), address_of(8));
  EXPECT_EQ(regions.find_gap_below(address_of(25), 2 * kPageSize, 16 * kPageSize), std::nullopt);
}

}  // namespace
}  // namespace understudy::runtime
