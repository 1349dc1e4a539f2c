// Pointers to blocks, and the index blocks that are made of them.
//
// A pointer carries its block's hash. An index block's hash covers its children's hashes but not
// their addresses, so equal contents have equal hashes on every replica, wherever they are stored.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "volume/inode.h"

namespace understudy::volume {

using Address = uint32_t;  // A block's number in its file. Zero: none.
using Object = uint64_t;   // Names a sparse array of blocks. Below 2^48.

inline constexpr int kFanoutBits = 8;
inline constexpr size_t kFanout = size_t{1} << kFanoutBits;

// Height 0 is content, and heights up to kTallestObject are an object's index. Above them is the
// table of objects, whose depth is fixed: its lowest blocks point to the objects' roots.
inline constexpr uint8_t kTallestObject = 7;
inline constexpr int kTableLevels = 6;
inline constexpr uint8_t kRootHeight = kTallestObject + kTableLevels;

// How many leaves fit under so many levels.
constexpr uint64_t span_of(int levels) {
  return uint64_t{1} << (kFanoutBits * levels);
}

inline constexpr uint64_t kObjectBlocks = span_of(kTallestObject);

constexpr uint64_t blocks_for(uint64_t bytes) {
  return bytes / kBlockSize + (bytes % kBlockSize != 0 ? 1 : 0);
}

// The address of each *blank* block: one of zeros, which counts as used but is stored nowhere. It
// lies beyond the end of any file, so reading it is only a waste.
inline constexpr Address kBlank = UINT32_MAX;
// The address of each *link*, whose hash is the number of a block in the pool. It takes no room.
inline constexpr Address kLink = kBlank - 1;

constexpr bool is_stored_nowhere(Address address) {
  return address >= kLink;
}

struct Pointer {
  uint64_t hash = 0;
  Address address = 0;
  uint8_t height = 0;
};

// Where a block sits in a store, by the first object and block that it covers.
struct Place {
  Object object = 0;
  uint64_t block = 0;
  uint8_t height = 0;

  auto operator<=>(const Place&) const = default;
};

// The same on every replica.
struct BlockName {
  Place place;
  uint64_t hash = 0;

  auto operator<=>(const BlockName&) const = default;
};

// How many objects or, within an object, how many blocks each child of an index block covers.
uint64_t child_span(const Place& parent);
Place child_of(const Place& parent, size_t index, uint8_t height);
// The child that covers `target`, if the parent does.
size_t branch_towards(const Place& parent, const Place& target);
// The block of that height that covers the start of `inner`.
Place above(const Place& inner, uint8_t height);
// Whether all that `place` covers comes before the start of `other`.
bool ends_before(const Place& place, const Place& other);

// The blocks [first, end) of a buffer.
template <class Span>
Span blocks_of(Span bytes, size_t first, size_t end) {
  return bytes.subspan(first * kBlockSize, (end - first) * kBlockSize);
}

template <class Span>
Span block_of(Span bytes, size_t index) {
  return blocks_of(bytes, index, index + 1);
}

// Not inline: told that it is a block at most, GCC copies with `rep movsq`, which takes up to
// twenty times as long if the two are not aligned alike.
void copy_content(ByteView from, MutableBytes to);

// Appends an index block, without the zeros that pad it, and returns its hash.
uint64_t encode_index(std::span<const Pointer> children, uint64_t seed, Bytes& out);

// Nothing unless `block` is the sound index block that `pointer` names.
std::optional<std::vector<Pointer>> decode_index(ByteView block, const Pointer& pointer,
                                                 uint64_t seed);

// For a block of any height.
bool is_sound(ByteView block, const Pointer& pointer, uint64_t seed);

// Where a tree's stored blocks come from: a file, which knows them by their addresses, or another
// machine, which knows them by their places.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Unchecked. Several blocks have consecutive addresses and places. Only readers name the place.
  virtual void read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) = 0;
  // Throws, because that block is not sound.
  [[noreturn]] virtual void fail(Address address) const = 0;
};

}  // namespace understudy::volume
