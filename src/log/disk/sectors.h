// Every 512 bytes of a segment file end in a tag and a checksum. A disk writes that much whole or
// not at all, so a torn write leaves only sound sectors, old or new, and damage leaves a broken
// one.
#pragma once

#include <optional>

#include "base/buffer.h"

namespace understudy::log {

inline constexpr uint64_t kBlockSize = Buffer::kBlockSize;
inline constexpr uint64_t kSectorSize = 512;
inline constexpr uint64_t kSectorContent = 500;

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// How much content the sectors before this offset hold.
constexpr uint64_t content_before(uint64_t offset) {
  return offset / kSectorSize * kSectorContent;
}

// Where in a file this byte of its content lies.
constexpr uint64_t offset_of_content(uint64_t content) {
  return content / kSectorContent * kSectorSize + content % kSectorContent;
}

// The whole blocks that this much content takes.
constexpr uint64_t stored_size(uint64_t content) {
  return round_up_to_block(offset_of_content(content));
}

// A sector is sound only at the address that it was sealed for.
struct Address {
  Address operator+(uint64_t bytes) const { return {salt, file, offset + bytes}; }

  uint64_t salt = 0;
  uint64_t file = 0;
  uint64_t offset = 0;
};

// Says which write a sector belongs to.
struct Tag {
  bool operator==(const Tag&) const = default;

  uint32_t place = 0;  // Odd in a frame, even in a blank sector, and never zero.
  uint32_t life = 0;
};

// Copies the pieces into sectors, and zeros after them, up to a whole block. It is aligned.
SharedBytes seal(std::span<const ByteView> pieces, const Address& start, Tag tag);
// What a new file is filled with.
SharedBytes blank_sectors(uint64_t size, const Address& start);

// The next two are about the first sector of `rest`.

// Nothing if it is not sound.
std::optional<Tag> tag_of(ByteView rest, const Address& address);
// Whether it is all zeros, or beyond the end of the file.
bool looks_unwritten(ByteView rest);

// Fills `into` with the sectors' content from byte `from` on, unchecked.
void copy_content(ByteView sectors, uint64_t from, MutableBytes into);

}  // namespace understudy::log
