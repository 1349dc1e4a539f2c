#include "volume/pool.h"

#include <cstring>

namespace understudy::volume {
namespace {

// A block that has had so many is never freed.
constexpr uint32_t kCountless = UINT32_MAX;

size_t offset_of_count(uint64_t number) {
  return number % Pool::kCountsPerBlock * sizeof(uint32_t);
}

}  // namespace

std::array<Portion, 2> Pool::portions_to_count(uint64_t first, uint64_t count) {
  return {
      Portion::of_index(kBlocks, first * kBlockSize, (first + count) * kBlockSize),
      Portion::of_content(kCounts, first * sizeof(uint32_t), (first + count) * sizeof(uint32_t))};
}

void Pool::take(const Place& place, uint64_t number) {
  store_.tree().move_block(place, {kBlocks, number});
  store_.adopt(place.object, place.block, {number, kLink});
  set_links(number, 1);
}

void Pool::add_link(uint64_t number) {
  if (const uint32_t links = links_to(number); links != kCountless) set_links(number, links + 1);
}

void Pool::remove_link(uint64_t number) try {
  const uint32_t links = links_to(number);
  if (links == kCountless) return;
  INVARIANT(links > 0);
  set_links(number, links - 1);
  if (links > 1) return;
  Tree& tree = store_.tree();
  tree.erase_blocks(kBlocks, number, number + 1);
  const uint64_t counts = number / kCountsPerBlock;
  const uint64_t end = (counts + 1) * kCountsPerBlock;
  if (!tree.next_block(kBlocks, number, end) &&
      !tree.next_block(kBlocks, end - kCountsPerBlock, end)) {
    tree.erase_blocks(kCounts, counts, counts + 1);
  }
} catch (const Lost&) {
  // The block stays taken.
}

uint32_t Pool::links_to(uint64_t number) {
  const ByteView counts = store_.view(kCounts, number / kCountsPerBlock);
  uint32_t links = 0;
  if (!counts.empty()) std::memcpy(&links, &counts[offset_of_count(number)], sizeof links);
  return links;
}

void Pool::set_links(uint64_t number, uint32_t links) {
  const MutableBytes counts = store_.edit(kCounts, number / kCountsPerBlock);
  std::memcpy(&counts[offset_of_count(number)], &links, sizeof links);
}

}  // namespace understudy::volume
