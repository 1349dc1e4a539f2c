// Holds the blocks that files share. Each such file has a link in the block's place, so the stored
// tree stays a tree: a shared block is copied, scrubbed, mended and counted once, like any other.
#pragma once

#include "volume/inode_record.h"
#include "volume/portion.h"
#include "volume/store.h"

namespace understudy::volume {

class Pool {
 public:
  static constexpr Object kBlocks = (uint64_t{1} << 47) - 1;
  static constexpr Object kCounts = kBlocks - 1;
  // A version's mark of a hole. With a hash of zero, its index would pass for one without it.
  static constexpr Pointer kLinkToHole{UINT64_MAX, kLink};

  enum class Holder : uint8_t { kNobody, kFile, kVersion };

  // `past_blocks` counts, among others, those to which only versions have links.
  Pool(Store& store, uint64_t& past_blocks) : store_(store), past_blocks_(past_blocks) {}

  // What adding or removing links to those blocks reads.
  static std::array<Portion, 2> portions_to_count(uint64_t first, uint64_t count);

  // Moves that block to a number that has never been used, and leaves a link.
  void take(const Place& place, uint64_t number, Holder holder);
  // From nobody is a new link. The block is freed with its last one.
  void move_link(uint64_t number, Holder from, Holder to);
  uint32_t count_links(uint64_t number) { return links_to(number).all; }

 private:
  struct Links {
    bool are_all_past() const { return all > 0 && past == all; }

    uint32_t all = 0;
    uint32_t past = 0;
  };

  static constexpr uint64_t kCountsPerBlock = kBlockSize / sizeof(Links);

  Links links_to(uint64_t number);
  void set_links(uint64_t number, Links links);

  Store& store_;
  uint64_t& past_blocks_;
};

inline Pool::Holder holder_for(const InodeRecord& record) {
  return record.holds_the_past() ? Pool::Holder::kVersion : Pool::Holder::kFile;
}

inline bool is_link_to_hole(const Pointer& pointer) {
  return pointer.address == kLink && pointer.hash == Pool::kLinkToHole.hash;
}

}  // namespace understudy::volume
