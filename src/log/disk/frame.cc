#include "log/disk/frame.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>
#include <cstring>

#include "base/hash.h"

namespace understudy::log {

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 64);

uint64_t checksum_of(const FrameHeader& header, ByteView records) {
  return hash_of(records, hash_of(header.bytes().subspan(sizeof header.checksum)));
}

std::optional<Frame> frame_starting(ByteView rest, const Address& address) {
  std::optional<Frame> frame = remains_of_frame(rest, address);
  if (!frame || !frame->has_all_entries) return {};
  for (uint64_t at = 0; at < frame->header.size(); at += kSectorSize) {
    if (tag_of(rest.subspan(at), address + at) != frame->header.tag()) return {};
  }
  return frame;
}

std::optional<Frame> remains_of_frame(ByteView rest, const Address& address) {
  Frame frame{header_starting(rest)};
  const FrameHeader& header = frame.header;
  if (header.salt != address.salt || header.offset != address.offset) return {};
  if (header.size() > rest.size() || header.records_start < sizeof header) return {};
  const Buffer buffer(header.content_size());
  const MutableBytes content = buffer.room().first(header.content_size());
  copy_content(rest, 0, content);
  const ByteView records = content.subspan(header.records_start);
  if (checksum_of(header, records) != header.checksum) return {};
  uint64_t at = sizeof header;
  for (Reader reader(records); !reader.empty();) {
    Frame::Item& item = frame.items.emplace_back(Frame::Item{reader.read<StoredRecord>()});
    const auto* entry = std::get_if<StoredEntry>(&item.record);
    if (!entry) continue;
    if (entry->size > header.records_start - at) {
      throw DecodeError("a payload lies outside its frame");
    }
    const bool is_sound = hash_of(content.subspan(at, entry->size)) == entry->hash;
    item.payload = content_before(address.offset) + at;
    at += entry->size;
    frame.has_all_entries &= is_sound;
    if (!is_sound) frame.items.pop_back();
  }
  return frame;
}

FrameHeader header_starting(ByteView rest) {
  FrameHeader header;
  if (rest.size() >= sizeof header) std::memcpy(&header, rest.data(), sizeof header);
  return header;
}

bool has_large_sectors(int file) {
  struct statx found {};
  must(::statx(file, "", AT_EMPTY_PATH, STATX_DIOALIGN, &found), "cannot inspect the log");
  return std::max(found.stx_dio_offset_align, found.stx_dio_mem_align) > kBlockSize;
}

Fd open_segment(const Path& path, int flags) {
  Fd file = open_file(path, flags);
  if (has_large_sectors(file.get()) || ::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    // Reads are to show what the disk holds.
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return file;
}

SharedBytes read_blocks(const Fd& file, uint64_t offset, uint64_t size) {
  Buffer buffer(size);
  buffer.fill(read_at(file.get(), buffer.room().first(round_up_to_block(size)), offset));
  return buffer.share();
}

}  // namespace understudy::log
