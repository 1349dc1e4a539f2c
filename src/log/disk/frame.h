// The log's stored format. A segment file is a run of frames, each one write of whole blocks, so
// that no write touches a block that holds an earlier one. docs/formats.md has the layout.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/files.h"
#include "log/requests.h"

namespace understudy::log {

inline constexpr uint32_t kFormatVersion = 2;
inline constexpr uint64_t kBlockSize = 4 * kKiB;

inline uint64_t round_up_to_block(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

struct StoredEntry {
  Base base;
  ByteView payload;
};

// Starts each segment, so that earlier ones are needed only for their entries.
struct Opening {
  Promise promise;
  Base base;
  Index last = 0;
  Note note;
};

using StoredRecord = std::variant<Promise, StoredEntry, Reset, Trim, Opening, Note>;

struct FrameHeader {
  uint64_t checksum = 0;  // Of the rest of the header and the body.
  uint64_t salt = 0;      // Random for each log, so that no payload can pass for a frame.
  uint64_t sequence = 0;  // Of the segment. It tells a frame from what a recycled file held before.
  uint64_t offset = 0;    // Of the frame in its file.
  uint64_t previous = 0;  // The checksum of the frame before, in this segment or the last.
  uint32_t body_size = 0;
  uint32_t version = kFormatVersion;
};

struct Frame {
  FrameHeader header;
  ByteView body;

  uint64_t end() const { return header.offset + round_up_to_block(sizeof header + body.size()); }
};

// The intact frame at `offset` in a file's content, if there is one.
std::optional<Frame> frame_at(ByteView file, uint64_t offset, uint64_t salt);
// The same, given the content from `offset` on.
std::optional<Frame> frame_starting(ByteView rest, uint64_t offset, uint64_t salt);
// Unchecked, and all defaults if `rest` is too short.
FrameHeader header_starting(ByteView rest);

// Memory aligned as direct I/O needs.
class BlockBuffer {
 public:
  // Valid until the next call.
  MutableBytes blocks(uint64_t size);

 private:
  Bytes memory_;
};

class FrameBuilder {
 public:
  // No less than `record` takes in a frame.
  static uint64_t bound_of(const Record& record);
  static constexpr uint64_t kOverheadBound = 256;  // The header and an Opening.

  void start(uint64_t size_bound);
  // Returns where the record ends in the frame. An entry ends with its payload.
  uint64_t add(const StoredRecord& record);
  // Fills in the header's size and checksum. The result is aligned and padded to whole blocks.
  ByteView finish(FrameHeader& header);

 private:
  Bytes memory_;
  size_t start_ = 0;
};

// For direct I/O, or for cached I/O on a file system that has no other kind.
Fd open_segment(const Path& path, int flags);

}  // namespace understudy::log
