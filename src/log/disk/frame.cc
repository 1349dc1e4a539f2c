#include "log/disk/frame.h"

#include <fcntl.h>

#include <bit>
#include <cstring>

#include "base/hash.h"

namespace understudy::log {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 48);

constexpr uint64_t kRecordBound = 64;

size_t distance_to_block(const uint8_t* memory) {
  const auto address = reinterpret_cast<uintptr_t>(memory);
  return round_up_to_block(address) - address;
}

uint64_t checksum_of(ByteView frame) {
  return hash_of(frame.subspan(sizeof(FrameHeader::checksum)));
}

}  // namespace

std::optional<Frame> frame_at(ByteView file, uint64_t offset, uint64_t salt) {
  return frame_starting(file.subspan(std::min(offset, file.size())), offset, salt);
}

std::optional<Frame> frame_starting(ByteView rest, uint64_t offset, uint64_t salt) {
  const FrameHeader header = header_starting(rest);
  const uint64_t size = sizeof header + header.body_size;
  if (header.salt != salt || header.offset != offset || header.version != kFormatVersion ||
      size > rest.size() || checksum_of(rest.first(size)) != header.checksum) {
    return std::nullopt;
  }
  return Frame{header, rest.subspan(sizeof header, header.body_size)};
}

FrameHeader header_starting(ByteView rest) {
  FrameHeader header;
  if (rest.size() >= sizeof header) std::memcpy(&header, rest.data(), sizeof header);
  return header;
}

MutableBytes BlockBuffer::blocks(uint64_t size) {
  size = round_up_to_block(size);
  if (memory_.size() < size + kBlockSize) memory_ = Bytes(size + kBlockSize);
  return MutableBytes(memory_).subspan(distance_to_block(memory_.data()), size);
}

uint64_t FrameBuilder::bound_of(const Record& record) {
  const auto* entry = std::get_if<Entry>(&record);
  const auto* note = std::get_if<Note>(&record);
  return kRecordBound + (entry ? entry->payload.size() : 0) + (note ? note->bytes.size() : 0);
}

void FrameBuilder::start(uint64_t size_bound) {
  memory_.clear();
  memory_.reserve(round_up_to_block(size_bound) + kBlockSize);
  start_ = distance_to_block(memory_.data());
  memory_.resize(start_ + sizeof(FrameHeader));
}

uint64_t FrameBuilder::add(const StoredRecord& record) {
  Writer{memory_}(record);
  return memory_.size() - start_;
}

ByteView FrameBuilder::finish(FrameHeader& header) {
  const size_t size = memory_.size() - start_;
  memory_.resize(start_ + round_up_to_block(size));
  INVARIANT(distance_to_block(memory_.data()) == start_);
  const MutableBytes frame = MutableBytes(memory_).subspan(start_);
  header.body_size = size - sizeof header;
  std::memcpy(frame.data(), &header, sizeof header);
  header.checksum = checksum_of(frame.first(size));
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

Fd open_segment(const Path& path, int flags) {
  try {
    return open_file(path, flags | O_DIRECT);
  } catch (const SystemError& error) {
    if (error.code() != EINVAL) throw;
  }
  return open_file(path, flags);
}

}  // namespace understudy::log
