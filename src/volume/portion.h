// Names some of the files' blocks in a way that is the same on every replica, wherever they lie.
#pragma once

#include <compare>

#include "volume/inode.h"

namespace understudy::volume {

// The units [first, first + count) of an object.
struct Portion {
  enum class Kind : uint8_t {
    kContent,  // A unit is a block.
    kIndex,    // The index of kIndexedBlocks, without their content.
    kInodes,   // The records of kGroupedInodes, and the way to their objects.
    kNames,    // All of a directory's buckets below one node of its trie, whose root is unit 1.
  };

  static constexpr uint64_t kIndexedBlocks = 256;
  static constexpr uint64_t kGroupedInodes = 256;

  // Of the bytes [start, end).
  static Portion of_content(uint64_t object, uint64_t start, uint64_t end) {
    return covering(Kind::kContent, object, start, end, kBlockSize);
  }
  static Portion of_index(uint64_t object, uint64_t start, uint64_t end) {
    return covering(Kind::kIndex, object, start, end, kIndexedBlocks * kBlockSize);
  }
  static Portion of_inode(Inode inode) { return {Kind::kInodes, 0, inode / kGroupedInodes, 1}; }
  static Portion of_small_directory(Inode directory) { return {Kind::kNames, directory, 1, 1}; }

  uint64_t end() const { return first + count; }
  bool overlaps(const Portion& other) const {
    return kind == other.kind && object == other.object && first < other.end() &&
           other.first < end();
  }
  auto operator<=>(const Portion&) const = default;  // NOLINT(modernize-use-nullptr)

  Kind kind = Kind::kContent;
  uint64_t object = 0;
  uint64_t first = 0;
  uint64_t count = 0;

 private:
  static Portion covering(Kind kind, uint64_t object, uint64_t start, uint64_t end, uint64_t unit) {
    return {kind, object, start / unit, start < end ? (end - 1) / unit + 1 - start / unit : 0};
  }
};

}  // namespace understudy::volume
