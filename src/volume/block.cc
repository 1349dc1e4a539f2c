// An index block has fixed-width fields, because 256 pointers in the codec's form might not fit:
//   checksum (8), count (2), hashes (8 each), heights (1 each), addresses (4 each)
#include "volume/block.h"

#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace understudy::volume {
namespace {

struct Layout {
  static constexpr size_t kChecksum = 0;
  static constexpr size_t kCount = 8;
  static constexpr size_t kHashes = 10;

  explicit Layout(size_t count)
      : heights(kHashes + count * 8), addresses(heights + count), end(addresses + count * 4) {}

  uint64_t hash(ByteView block, uint64_t seed) const {
    return hash_of(block.subspan(kCount, addresses - kCount), seed);
  }
  uint64_t checksum(ByteView block, uint64_t hash) const {
    return hash_of(block.subspan(addresses, end - addresses), hash);
  }

  size_t heights;
  size_t addresses;
  size_t end;
};

template <class T>
void put(MutableBytes block, size_t offset, T value) {
  std::memcpy(&block[offset], &value, sizeof value);
}

template <class T>
T get(ByteView block, size_t offset) {
  T value;
  std::memcpy(&value, &block[offset], sizeof value);
  return value;
}

bool may_be_child(const Pointer& child, uint8_t parent_height) {
  if (child.address == 0) return child.hash == 0 && child.height == 0;
  if (parent_height == kTallestObject + 1) return child.height <= kTallestObject;
  return child.height + 1 == parent_height;
}

bool is_in_table(const Place& place) {
  return place.height > kTallestObject;
}

}  // namespace

uint64_t child_span(const Place& parent) {
  return span_of(parent.height - 1 - (is_in_table(parent) ? kTallestObject : 0));
}

Place child_of(const Place& parent, size_t index, uint8_t height) {
  const uint64_t offset = index * child_span(parent);
  if (is_in_table(parent)) return {parent.object + offset, 0, height};
  return {parent.object, parent.block + offset, height};
}

size_t branch_towards(const Place& parent, const Place& target) {
  return (is_in_table(parent) ? target.object - parent.object : target.block - parent.block) /
         child_span(parent);
}

Place above(const Place& inner, uint8_t height) {
  if (height > kTallestObject) {
    return {inner.object & -span_of(height - kTallestObject), 0, height};
  }
  return {inner.object, inner.block & -span_of(height), height};
}

bool ends_before(const Place& place, const Place& other) {
  if (is_in_table(place)) return place.object + child_span(place) * kFanout <= other.object;
  if (place.object != other.object) return place.object < other.object;
  return place.block + span_of(place.height) <= other.block;
}

void copy_content(ByteView from, MutableBytes to) {
  INVARIANT(from.size() == to.size());
  std::memcpy(to.data(), from.data(), from.size());
}

uint64_t encode_index(std::span<const Pointer> children, uint64_t seed, Bytes& out) {
  INVARIANT(!children.empty() && children.size() <= kFanout);
  const Layout layout(children.size());
  out.resize(out.size() + layout.end);
  const MutableBytes block = MutableBytes(out).last(layout.end);
  put(block, Layout::kCount, static_cast<uint16_t>(children.size()));
  for (size_t i = 0; i < children.size(); ++i) {
    put(block, Layout::kHashes + i * 8, children[i].hash);
    put(block, layout.heights + i, children[i].height);
    put(block, layout.addresses + i * 4, children[i].address);
  }
  const uint64_t hash = layout.hash(block, seed);
  put(block, Layout::kChecksum, layout.checksum(block, hash));
  return hash;
}

std::optional<std::vector<Pointer>> decode_index(ByteView block, const Pointer& pointer,
                                                 uint64_t seed) {
  INVARIANT(block.size() == kBlockSize);
  const size_t count = get<uint16_t>(block, Layout::kCount);
  if (count == 0 || count > kFanout) return std::nullopt;
  const Layout layout(count);
  if (layout.hash(block, seed) != pointer.hash ||
      layout.checksum(block, pointer.hash) != get<uint64_t>(block, Layout::kChecksum)) {
    return std::nullopt;
  }
  std::vector<Pointer> children(count);
  for (size_t i = 0; i < count; ++i) {
    children[i] = {.hash = get<uint64_t>(block, Layout::kHashes + i * 8),
                   .address = get<Address>(block, layout.addresses + i * 4),
                   .height = block[layout.heights + i]};
    if (!may_be_child(children[i], pointer.height)) return std::nullopt;
  }
  if (children.back().address == 0) return std::nullopt;
  return children;
}

bool is_sound(ByteView block, const Pointer& pointer, uint64_t seed) {
  if (pointer.height == 0) return hash_of(block, seed) == pointer.hash;
  return decode_index(block, pointer, seed).has_value();
}

}  // namespace understudy::volume
