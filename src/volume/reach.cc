#include "volume/reach.h"

#include <bit>

#include "volume/inode_table.h"

namespace understudy::volume {
namespace {

static_assert(Portion::kIndexedBlocks == kFanout && Portion::kGroupedInodes == kFanout);

// Only empty buckets merge, so those of a directory that was once far larger may lie deeper than
// its size suggests.
constexpr int kLevelsBelow = 10;

Reach buckets_of(const Portion& names) {
  Reach reach{names.object};
  for (int up = std::bit_width(names.first) - 1; up > 0; --up) {
    reach.blocks.push_back({(names.first >> up) - 1, (names.end() - 1) >> up});
  }
  for (int down = 0; down <= kLevelsBelow; ++down) {
    reach.blocks.push_back({(names.first << down) - 1, (names.end() << down) - 1});
  }
  return reach;
}

Reaches records_of(const Portion& inodes) {
  const Inode first = inodes.first * Portion::kGroupedInodes;
  const Inode end = inodes.end() * Portion::kGroupedInodes;
  const Place start = record_place(first);
  Reaches reaches{{start.object, {{start.block, record_place(end).block}}}};
  for (Inode inode = first; inode < end; inode += Portion::kGroupedInodes) {
    reaches.push_back({inode});
    reaches.push_back({xattr_object(inode)});
  }
  return reaches;
}

}  // namespace

Reaches reaches_of(const Portion& portion) {
  switch (portion.kind) {
    case Portion::Kind::kContent:
      return {{portion.object, {{portion.first, portion.end()}}}};
    case Portion::Kind::kIndex:
      return {{portion.object, {{portion.first * kFanout, portion.end() * kFanout}}, 1}};
    case Portion::Kind::kInodes:
      return records_of(portion);
    case Portion::Kind::kNames:
      return {buckets_of(portion)};
  }
  return {};
}

std::vector<Portion> portions_with(const Place& first, size_t blocks) {
  if (first.height == kTallestObject + 1) {
    return {Portion::of_inode(first.object & ~xattr_object(0))};
  }
  if (const Place records = record_place(Portion::kGroupedInodes); first.object == records.object) {
    if (first.height > 0) return {};
    return {{Portion::Kind::kInodes, 0, first.block / records.block, 1}};
  }
  if (first.height > 1) return {};
  if (first.height == 1) {
    return {{Portion::Kind::kIndex, first.object, first.block / kFanout, 1},
            Portion::of_small_directory(first.object)};
  }
  std::vector<Portion> portions{{Portion::Kind::kContent, first.object, first.block, blocks}};
  for (int up = 0; up <= kLevelsBelow && (first.block + 1) >> up != 0; ++up) {
    portions.push_back({Portion::Kind::kNames, first.object, (first.block + 1) >> up, 1});
  }
  return portions;
}

}  // namespace understudy::volume
