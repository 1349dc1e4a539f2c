#include "link/transport/frames.h"

#include <cstring>

namespace understudy::link {
namespace {

// A TLS record fits behind any frame that is not large.
constexpr size_t kLargeFrame = 4 * kKiB;
constexpr size_t kSmallRoom = kLargeFrame + sizeof(frame::Length) + 16 * kKiB;
// A buffer that grew past this for one message is freed.
constexpr size_t kKeptCapacity = 1 * kMiB;

size_t size_of(std::span<const Pieces> attachments) {
  size_t size = 0;
  for (const Pieces& attachment : attachments) size += attachment.size();
  return size;
}

}  // namespace

size_t Draft::size() const {
  return bytes.size() + size_of(attachments);
}

void FrameWriter::put_length(frame::Length length) {
  frames_.copy({reinterpret_cast<const uint8_t*>(&length), sizeof length});
}

void FrameWriter::put_attachments(std::span<const Pieces> attachments) {
  for (const Pieces& attachment : attachments) {
    put_length(attachment.size() | frame::kAttachment);
    frames_.add(attachment);
  }
}

size_t FrameWriter::finish(ByteView rest, std::span<const Pieces> attachments) {
  const size_t size = draft_.size() + rest.size() + size_of(attachments);
  INVARIANT(size <= kMaxMessageSize);
  put_attachments(draft_.attachments);
  put_attachments(attachments);
  put_length(draft_.bytes.size() + rest.size());
  frames_.copy(draft_.bytes);
  frames_.copy(rest);
  draft_.attachments.clear();
  draft_.bytes.clear();
  if (draft_.bytes.capacity() > kKeptCapacity) draft_.bytes = Bytes();
  return size;
}

MutableBytes FrameReader::room() {
  if (large_) return large_->room().first(large_size_ - large_->size());
  small_.resize(kSmallRoom);
  std::memmove(small_.data(), small_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return MutableBytes(small_).subspan(end_);
}

void FrameReader::filled(size_t count) {
  if (large_) return large_->fill(count);
  end_ += count;
}

ByteView FrameReader::fill_from(ByteView bytes) {
  const MutableBytes into = room();
  const size_t count = std::min(into.size(), bytes.size());
  std::copy_n(bytes.data(), count, into.data());
  filled(count);
  return bytes.subspan(count);
}

std::optional<Message> FrameReader::next() {
  if (std::exchange(returned_, false)) {
    message_.bytes = {};
    message_.attachments.clear();
    message_size_ = 0;
  }
  while (large_ || unread().size() >= sizeof(frame::Length)) {
    if (large_) {
      if (large_->size() < large_size_) break;
      SharedBytes bytes = std::exchange(large_, std::nullopt)->share();
      if (large_is_attachment_) {
        message_.attachments.push_back(std::move(bytes));
        continue;
      }
      message_.bytes = std::move(bytes);
      returned_ = true;
      return message_.view();
    }
    frame::Length length = 0;
    std::memcpy(&length, unread().data(), sizeof length);
    if (length >= kLargeFrame) {
      begin_ += sizeof length;
      if (length != frame::kPing) start_large_frame(length);
      continue;
    }
    if (unread().size() < sizeof length + length) break;
    const ByteView bytes = unread().subspan(sizeof length, length);
    begin_ += sizeof length + length;
    returned_ = true;
    return Message{bytes, message_.attachments};
  }
  return std::nullopt;
}

void FrameReader::start_large_frame(frame::Length length) {
  large_is_attachment_ = (length & frame::kAttachment) != 0;
  large_size_ = length & ~frame::kAttachment;
  message_size_ += large_size_;
  if (message_size_ > kMaxMessageSize || (large_is_attachment_ && large_size_ < kLeastAttachment)) {
    throw DecodeError("a frame claims {} bytes", large_size_);
  }
  const ByteView arrived = unread().first(std::min(unread().size(), large_size_));
  large_.emplace(large_size_).append(arrived);
  begin_ += arrived.size();
}

KeptMessage FrameReader::keep(const Message& message) {
  INVARIANT(returned_);
  if (message_.bytes.empty()) message_.bytes = SharedBytes(copy_of(message.bytes));
  return std::exchange(message_, {});
}

}  // namespace understudy::link
