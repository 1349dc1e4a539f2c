// A record is a word with its size, and its bytes. A segment ends with kJump and the next's offset.
#include "runtime/channel/queue.h"

#include <cstring>

namespace understudy::runtime {
namespace {

constexpr size_t kSegmentSize = 32 * kKiB;
constexpr size_t kWord = sizeof(uint64_t);
constexpr uint64_t kJump = UINT64_MAX;

void append_word(Buffer& segment, uint64_t word) {
  segment.append({reinterpret_cast<const uint8_t*>(&word), kWord});
}

}  // namespace

void QueueWriter::write(ByteView record) {
  const size_t needed = kWord + record.size() + 2 * kWord;
  // A segment that was made for one large record is left at once, so that it can be freed.
  if (segments_.empty() || segments_.back().room().size() < needed ||
      segments_.back().capacity() > kSegmentSize) {
    start_segment(std::max(needed, kSegmentSize));
  }
  append_word(segments_.back(), record.size());
  segments_.back().append(record);
  ++written_;
}

void QueueWriter::start_segment(size_t size) {
  Buffer next(size);
  const uint64_t offset = process_pool().offset_of(next.room()).value();
  if (segments_.empty()) {
    queue_.first_segment = offset;
  } else {
    append_word(segments_.back(), kJump);
    append_word(segments_.back(), offset);
  }
  segments_.push_back(std::move(next));
}

bool QueueWriter::publish() {
  for (; segments_.size() > 1 && segments_freed_ < queue_.segments_read; ++segments_freed_) {
    segments_.pop_front();
  }
  if (published_ == written_) return false;
  queue_.records_written = published_ = written_;
  return true;
}

ByteView QueueReader::read() {
  if (read_++ == 0) offset_ = queue_.first_segment;
  uint64_t size = read_word();
  if (size == kJump) {
    offset_ = read_word();
    ++queue_.segments_read;
    size = read_word();
  }
  return pool_.at(std::exchange(offset_, offset_ + size), size);
}

uint64_t QueueReader::read_word() {
  uint64_t word = 0;
  std::memcpy(&word, pool_.at(std::exchange(offset_, offset_ + kWord), kWord).data(), kWord);
  return word;
}

}  // namespace understudy::runtime
