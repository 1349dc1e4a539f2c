// The log's stored format. A segment file is a run of frames, each one write of whole blocks, so
// that no write touches a block that holds an earlier one. A frame is a header, the payloads of its
// entries, and its records, as the content of sealed sectors. src/log/README.md has the layout.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/files.h"
#include "log/disk/sectors.h"
#include "log/requests.h"

namespace understudy::log {

inline constexpr uint32_t kFormatVersion = 3;

struct StoredEntry {
  Base base;
  uint64_t size = 0;
  uint64_t hash = 0;
};

// Starts each segment, so that earlier ones are needed only for their entries.
struct Opening {
  Promise promise;
  Base base;
  Index last = 0;
  Note note;
};

using StoredRecord = std::variant<Promise, StoredEntry, Reset, Trim, Opening, Note>;

// What a frame's tag says of its place. Recovery knows that even if the frame's header is lost.
inline uint32_t place_after(uint64_t previous_checksum) {
  return static_cast<uint32_t>(previous_checksum) | 1;
}

// A segment's first frame is placed by its sequence, since the frame before it may be deleted.
inline uint32_t place_opening(uint64_t sequence) {
  return static_cast<uint32_t>(sequence << 1) | 1;
}

struct FrameHeader {
  Tag tag() const { return {offset == 0 ? place_opening(sequence) : place_after(previous), life}; }
  uint64_t content_size() const { return uint64_t{records_start} + records_size; }
  uint64_t size() const { return stored_size(content_size()); }
  ByteView bytes() const { return {reinterpret_cast<const uint8_t*>(this), sizeof *this}; }

  uint64_t checksum = 0;  // Of the rest of the header and the records.
  uint64_t salt = 0;      // Random for each log, so that no payload can pass for a frame.
  uint64_t sequence = 0;  // Of the segment. It tells a frame from what a recycled file held before.
  uint64_t offset = 0;    // Of the frame in its file.
  uint64_t previous = 0;  // The checksum of the frame before, in this segment or the last.
  uint64_t sealed = 0;    // As in SegmentFile, when it was begun.
  uint32_t overlap = 0;   // How many bytes before it were still being written when it was begun.
  uint32_t life = 0;      // Random for each start, so that nothing left by a crash joins a new run.
  uint32_t records_start = 0;
  uint32_t records_size = 0;
};

uint64_t checksum_of(const FrameHeader& header, ByteView records);

struct Frame {
  struct Item {
    StoredRecord record;
    uint64_t payload = 0;  // For an entry, where it lies in the file's content.
  };

  uint64_t end() const { return header.offset + header.size(); }

  FrameHeader header;
  std::vector<Item> items;
  bool has_all_entries = true;
};

// The intact frame at the start of `rest`, which was read from that address, if there is one.
std::optional<Frame> frame_starting(ByteView rest, const Address& address);
// Also one that is torn or damaged, if its header and records are sound. It then has only the
// entries whose payloads are sound too.
std::optional<Frame> remains_of_frame(ByteView rest, const Address& address);
// Unchecked, and all defaults if `rest` is too short.
FrameHeader header_starting(ByteView rest);

// Whether its disk's own sectors are larger than a block.
bool has_large_sectors(int file);
// For direct I/O, or for cached I/O where single blocks cannot be reached directly.
Fd open_segment(const Path& path, int flags);
// The whole blocks that hold `size` bytes from a block boundary on, or what the file has of them.
SharedBytes read_blocks(const Fd& file, uint64_t offset, uint64_t size);

}  // namespace understudy::log
