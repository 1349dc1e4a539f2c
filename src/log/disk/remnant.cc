#include "log/disk/remnant.h"

namespace understudy::log {

Remnant::Remnant(ByteView rest, const Address& address, uint64_t sealed) {
  // Without its header, a frame is known only to take a block.
  uint64_t size = kBlockSize;
  const FrameHeader header = header_starting(rest);
  if (tag_of(rest, address) && header.salt == address.salt && header.offset == address.offset) {
    size = header.size();
    sealed = std::max(sealed, header.sealed);
  }
  for (uint64_t at = 0; at < size && !is_torn_; at += kSectorSize) {
    const ByteView sector = rest.subspan(std::min(at, rest.size()));
    if (const std::optional<Tag> tag = tag_of(sector, address + at)) {
      is_torn_ = std::exchange(tag_, tag).value_or(*tag) != *tag;
    } else if (address.offset + at >= sealed && looks_unwritten(sector)) {
      is_torn_ = true;
    } else {
      has_broken_sector_ = true;
    }
  }
}

// Places wrap around, and a blank sector's is even.
bool Remnant::may_be_damaged_opening_after(uint64_t sequence) const {
  const auto is_later = [&](uint32_t place) {
    return place % 2 == 1 && static_cast<int32_t>(place - place_opening(sequence)) > 0;
  };
  return may_be_damaged() && (!tag_ || is_later(tag_->place));
}

}  // namespace understudy::log
