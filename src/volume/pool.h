// Holds the blocks that files share. Each such file has a link in the block's place, so the stored
// tree stays a tree: a shared block is copied, scrubbed, mended and counted once, like any other.
#pragma once

#include "volume/portion.h"
#include "volume/store.h"

namespace understudy::volume {

class Pool {
 public:
  static constexpr Object kBlocks = (uint64_t{1} << 47) - 1;
  static constexpr Object kCounts = kBlocks - 1;
  static constexpr uint64_t kCountsPerBlock = kBlockSize / sizeof(uint32_t);
  // A version's mark of a hole. With a hash of zero, its index would pass for one without it.
  static constexpr Pointer kLinkToHole{UINT64_MAX, kLink};

  explicit Pool(Store& store) : store_(store) {}

  // What adding or removing links to those blocks reads.
  static std::array<Portion, 2> portions_to_count(uint64_t first, uint64_t count);

  // Moves that block to a number that has never been used, and leaves a link.
  void take(const Place& place, uint64_t number);
  void add_link(uint64_t number);
  void remove_link(uint64_t number);
  bool has_one_link(uint64_t number) { return links_to(number) == 1; }

 private:
  uint32_t links_to(uint64_t number);
  void set_links(uint64_t number, uint32_t links);

  Store& store_;
};

inline bool is_link_to_hole(const Pointer& pointer) {
  return pointer.address == kLink && pointer.hash == Pool::kLinkToHole.hash;
}

}  // namespace understudy::volume
