#include "log/disk/sectors.h"

#include <emmintrin.h>

#include <array>
#include <cstring>

#include "base/hash.h"

namespace understudy::log {
namespace {

constexpr Tag kBlankTag{.place = 2};
constexpr uint64_t kChecked = kSectorContent + sizeof kBlankTag;
static_assert(kChecked + sizeof(uint32_t) == kSectorSize && sizeof(Address) == 24);

// Two hashes, since one with a seed is much slower at this length.
uint32_t checksum_of(const uint8_t* sector, const Address& address) {
  return hash_of({sector, kChecked}) ^
         hash_of({reinterpret_cast<const uint8_t*>(&address), sizeof address});
}

template <class T>
T load(const uint8_t* from) {
  T value{};
  std::memcpy(&value, from, sizeof value);
  return value;
}

void store(auto value, uint8_t* to) {
  std::memcpy(to, &value, sizeof value);
}

// Other cores had these bytes last, and the processor fetches too little ahead by itself.
void prefetch(ByteView rest) {
  constexpr size_t kAhead = 4 * kSectorSize;
  constexpr size_t kCacheLine = 64;
  if (rest.size() < kAhead + kSectorSize) return;
  for (size_t at = 0; at < kSectorSize; at += kCacheLine) __builtin_prefetch(&rest[kAhead + at]);
}

// Takes the next sector's content from the pieces, and zeros once they have run out.
class Gatherer {
 public:
  explicit Gatherer(std::span<const ByteView> pieces) : later_(pieces) {}

  void fill(uint8_t* sector) {
    if (piece_.size() < kSectorContent) return fill_from_several({sector, kSectorContent});
    prefetch(piece_);
    std::copy_n(piece_.data(), kSectorContent, sector);  // GCC makes memcpy a slow `rep movsq`.
    piece_ = piece_.subspan(kSectorContent);
  }

 private:
  void fill_from_several(MutableBytes room) {
    while (!room.empty() && !(piece_.empty() && later_.empty())) {
      if (piece_.empty()) piece_ = std::exchange(later_, later_.subspan(1)).front();
      const size_t count = std::min(room.size(), piece_.size());
      std::copy_n(piece_.data(), count, room.data());
      room = room.subspan(count);
      piece_ = piece_.subspan(count);
    }
    std::fill_n(room.data(), room.size(), 0);
  }

  ByteView piece_;
  std::span<const ByteView> later_;
};

SharedBytes sectors_of(Gatherer content, uint64_t size, const Address& start, Tag tag) {
  Buffer buffer(size);
  buffer.fill(size);
  alignas(64) uint8_t sector[kSectorSize];
  for (uint64_t at = 0; at < size; at += kSectorSize) {
    content.fill(sector);
    store(tag, sector + kSectorContent);
    store(checksum_of(sector, start + at), sector + kChecked);
    // Only the disk reads it, so it bypasses the cache.
    for (size_t part = 0; part < kSectorSize; part += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(buffer.data() + at + part),
                       load<__m128i>(sector + part));
    }
  }
  _mm_sfence();
  return buffer.share();
}

}  // namespace

SharedBytes seal(std::span<const ByteView> pieces, const Address& start, Tag tag) {
  uint64_t content = 0;
  for (const ByteView piece : pieces) content += piece.size();
  return sectors_of(Gatherer(pieces), stored_size(content), start, tag);
}

SharedBytes blank_sectors(uint64_t size, const Address& start) {
  return sectors_of(Gatherer({}), round_up_to_block(size), start, kBlankTag);
}

std::optional<Tag> tag_of(ByteView rest, const Address& address) {
  if (rest.size() < kSectorSize) return std::nullopt;
  const auto tag = load<Tag>(&rest[kSectorContent]);
  if (tag.place == 0 || load<uint32_t>(&rest[kChecked]) != checksum_of(rest.data(), address))
    return std::nullopt;
  return tag;
}

bool looks_unwritten(ByteView rest) {
  static constexpr std::array<uint8_t, kSectorSize> kZeros{};
  return rest.size() < kSectorSize || std::memcmp(rest.data(), kZeros.data(), kSectorSize) == 0;
}

void copy_content(ByteView sectors, uint64_t from, MutableBytes into) {
  INVARIANT(from + into.size() <= content_before(sectors.size()));
  while (!into.empty()) {
    const size_t count = std::min(into.size(), kSectorContent - from % kSectorContent);
    std::memcpy(into.data(), &sectors[offset_of_content(from)], count);
    into = into.subspan(count);
    from += count;
  }
}

}  // namespace understudy::log
