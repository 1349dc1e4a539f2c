#include "volume/pool.h"

#include <cstring>

namespace understudy::volume {
namespace {

// A block that has had so many is never freed.
constexpr uint32_t kCountless = UINT32_MAX;

}  // namespace

std::array<Portion, 2> Pool::portions_to_count(uint64_t first, uint64_t count) {
  return {Portion::of_index(kBlocks, first * kBlockSize, (first + count) * kBlockSize),
          Portion::of_content(kCounts, first * sizeof(Links), (first + count) * sizeof(Links))};
}

void Pool::take(const Place& place, uint64_t number, Holder holder) {
  store_.tree().move_block(place, {kBlocks, number});
  store_.adopt(place.object, place.block, {number, kLink});
  set_links(number, {1, holder == Holder::kVersion});
}

void Pool::move_link(uint64_t number, Holder from, Holder to) try {
  const Links old = links_to(number);
  INVARIANT(old.all > 0);
  if (old.all == kCountless || from == to) return;
  const Links links{old.all + (from == Holder::kNobody) - (to == Holder::kNobody),
                    old.past + (to == Holder::kVersion) - (from == Holder::kVersion)};
  set_links(number, links);
  past_blocks_ = past_blocks_ + links.are_all_past() - old.are_all_past();
  if (links.all > 0) return;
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

Pool::Links Pool::links_to(uint64_t number) {
  const ByteView counts = store_.view(kCounts, number / kCountsPerBlock);
  Links links;
  if (!counts.empty())
    std::memcpy(&links, &counts[number % kCountsPerBlock * sizeof links], sizeof links);
  return links;
}

void Pool::set_links(uint64_t number, Links links) {
  const MutableBytes counts = store_.edit(kCounts, number / kCountsPerBlock);
  std::memcpy(&counts[number % kCountsPerBlock * sizeof links], &links, sizeof links);
}

}  // namespace understudy::volume
