#include "log/disk/frame.h"

#include <fcntl.h>

#include <bit>
#include <cstring>

#include "base/hash.h"

namespace understudy::log {

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 56);

uint64_t checksum_of(const FrameHeader& header, ByteView records) {
  const ByteView bytes(reinterpret_cast<const uint8_t*>(&header), sizeof header);
  return hash_of(records, hash_of(bytes.subspan(sizeof header.checksum)));
}

std::optional<Frame> frame_at(ByteView file, uint64_t offset, uint64_t salt) {
  return frame_starting(file.subspan(std::min(offset, file.size())), offset, salt);
}

std::optional<Frame> frame_starting(ByteView rest, uint64_t offset, uint64_t salt) {
  Frame frame{header_starting(rest)};
  const FrameHeader& header = frame.header;
  if (header.salt != salt || header.offset != offset || header.size() > rest.size()) return {};
  const ByteView records = rest.subspan(header.records_start, header.records_size);
  if (checksum_of(header, records) != header.checksum) return {};
  uint64_t at = sizeof header;
  for (Reader reader(records); !reader.empty();) {
    Frame::Item& item = frame.items.emplace_back(Frame::Item{reader.read<StoredRecord>()});
    const auto* entry = std::get_if<StoredEntry>(&item.record);
    if (!entry) continue;
    at = payload_start(at, entry->size);
    if (at > header.records_start || entry->size > header.records_start - at) {
      throw DecodeError("a payload lies outside its frame");
    }
    if (hash_of(rest.subspan(at, entry->size)) != entry->hash) return {};
    item.payload = offset + at;
    at += entry->size;
  }
  return frame;
}

FrameHeader header_starting(ByteView rest) {
  FrameHeader header;
  if (rest.size() >= sizeof header) std::memcpy(&header, rest.data(), sizeof header);
  return header;
}

Fd open_segment(const Path& path, int flags) {
  try {
    return open_file(path, flags | O_DIRECT);
  } catch (const SystemError& error) {
    if (error.code() != EINVAL) throw;
  }
  return open_file(path, flags);
}

SharedBytes read_blocks(const Fd& file, uint64_t offset, uint64_t size) {
  Buffer buffer(size);
  buffer.fill(read_at(file.get(), buffer.room().first(round_up_to_block(size)), offset));
  return buffer.share();
}

}  // namespace understudy::log
