// Messages as a stream of bytes.
//
// A frame is a length of four little-endian bytes and then that many bytes. A message is a frame
// for each attachment, with kAttachment set in its length, and then one for the rest. A ping is the
// length kPing alone.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "link/transport/message.h"

namespace understudy::link {

namespace frame {
using Length = uint32_t;
inline constexpr Length kPing = UINT32_MAX;
inline constexpr Length kAttachment = 1U << 31;
}  // namespace frame

// A message that has been encoded, and has yet to be framed.
struct Draft {
  Bytes bytes;
  std::vector<Pieces> attachments;

  template <class... Parts>
  void add(uint32_t version, const Parts&... parts) {
    Writer{bytes, &attachments, version}(parts...);
  }
  size_t size() const;
};

class FrameWriter {
 public:
  // Parts are encoded one after another, and `rest` and its attachments follow them as they are.
  // Returns the size of the message.
  template <class... Parts>
  size_t write(ByteView rest, std::span<const Pieces> attachments, const Parts&... parts) {
    draft_.add(version_, parts...);
    return finish(rest, attachments);
  }
  void ping() { put_length(frame::kPing); }

  // The whole frames so far, for the sender to take.
  Pieces& frames() { return frames_; }
  size_t size() const { return frames_.size(); }

  // Of the protocol, for the parts that are written from now on.
  void set_version(uint32_t version) { version_ = version; }
  uint32_t version() const { return version_; }

 private:
  size_t finish(ByteView rest, std::span<const Pieces> attachments);
  void put_attachments(std::span<const Pieces> attachments);
  void put_length(frame::Length length);

  Pieces frames_;
  Draft draft_;
  uint32_t version_ = kLatestVersion;
};

// A message that owns its bytes.
struct KeptMessage {
  SharedBytes bytes;
  std::vector<SharedBytes> attachments;

  Message view() const { return {bytes, attachments}; }
  // Roughly the memory that it takes.
  size_t cost() const { return view().size() + 128; }
};

// The caller writes into room() and calls filled(), and then next() until it returns nothing. The
// room for a large frame is the Buffer in which it stays.
class FrameReader {
 public:
  // Never empty. Ends the life of the message that next() returned.
  MutableBytes room();
  void filled(size_t count);
  // Fills from the front of `bytes`, and returns the rest.
  ByteView fill_from(ByteView bytes);

  // Throws DecodeError on an impossible length.
  std::optional<Message> next();
  // Takes over the message that next() has just returned.
  KeptMessage keep(const Message& message);

 private:
  void start_large_frame(frame::Length length);
  ByteView unread() const { return ByteView(small_).subspan(begin_, end_ - begin_); }

  Bytes small_;
  size_t begin_ = 0;
  size_t end_ = 0;

  // The frame that is arriving, if it is large.
  std::optional<Buffer> large_;
  size_t large_size_ = 0;
  bool large_is_attachment_ = false;

  KeptMessage message_;
  size_t message_size_ = 0;
  bool returned_ = false;
};

}  // namespace understudy::link
