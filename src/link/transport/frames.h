// Cuts a byte stream into messages. A frame is a length of four little-endian bytes and then the
// message; a ping is the length kPing alone.
#pragma once

#include <cstring>
#include <optional>

#include "base/codec.h"

namespace understudy::link {

inline constexpr size_t kMaxMessageSize = 256 * kMiB;

namespace frame {
using Length = uint32_t;
inline constexpr Length kPing = UINT32_MAX;
// A buffer that grew past this for a burst is freed once it is empty.
inline constexpr size_t kKeptCapacity = 4 * kMiB;
}  // namespace frame

class FrameWriter {
 public:
  // The caller appends the message to the result, and then calls end().
  Bytes& begin() {
    start_ = bytes_.size();
    bytes_.resize(start_ + sizeof(frame::Length));
    return bytes_;
  }

  void end() {
    const size_t length = bytes_.size() - start_ - sizeof(frame::Length);
    INVARIANT(length <= kMaxMessageSize);
    set_length(length);
  }

  void ping() {
    begin();
    set_length(frame::kPing);
  }

  // The whole frames so far, for the sender to take.
  Bytes& bytes() { return bytes_; }
  size_t size() const { return bytes_.size(); }

 private:
  void set_length(frame::Length length) { std::memcpy(&bytes_[start_], &length, sizeof length); }

  Bytes bytes_;
  size_t start_ = 0;
};

class FrameReader {
 public:
  // Room for at least `count` more bytes. Ends the life of the messages that next() returned.
  MutableBytes room(size_t count) {
    if (begin_ == end_) {
      begin_ = end_ = 0;
      if (bytes_.size() > frame::kKeptCapacity) bytes_ = Bytes();
    }
    if (bytes_.size() - end_ < count && begin_ > 0) {
      std::memmove(bytes_.data(), bytes_.data() + begin_, end_ - begin_);
      end_ -= std::exchange(begin_, 0);
    }
    if (bytes_.size() - end_ < count) bytes_.resize(2 * end_ + count);
    return MutableBytes(bytes_).subspan(end_);
  }

  void filled(size_t count) { end_ += count; }

  // Throws DecodeError on an impossible length.
  std::optional<ByteView> next() {
    frame::Length length = 0;
    while (end_ - begin_ >= sizeof length) {
      std::memcpy(&length, &bytes_[begin_], sizeof length);
      if (length == frame::kPing) {
        begin_ += sizeof length;
        continue;
      }
      if (length > kMaxMessageSize) throw DecodeError("a message claims {} bytes", length);
      if (end_ - begin_ - sizeof length < length) break;
      begin_ += sizeof length + length;
      return ByteView(bytes_).subspan(begin_ - length, length);
    }
    return std::nullopt;
  }

 private:
  Bytes bytes_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace understudy::link
