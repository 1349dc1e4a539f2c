// The records of a finished segment, without their payloads, in a file beside it. A busy log takes
// gigabytes, and a replica that reads all that as it starts is away for as long again.
//
// An outline stands only for frames that were durable, and names the first of them. So one that is
// missing, stale or damaged costs time alone. Damage in those frames shows as it would had it come
// just after the start: to the scrub, or when an entry is read.
#pragma once

#include "base/worker.h"
#include "log/disk/frame.h"

namespace understudy::log {

struct Outline {
  uint64_t first_checksum = 0;  // Of its first frame, and so of that use of the file.
  uint64_t last_checksum = 0;
  uint64_t end = 0;
  uint64_t sealed = 0;             // As in the last frame's header.
  std::vector<Frame::Item> items;  // But for notes,
  std::optional<Note> note;        // of which only the last counts.
};

Path outline_path(const Path& folder, uint64_t file);
// Nothing unless it is sound, and of the segment that starts with that frame.
std::optional<Outline> load_outline(const Path& folder, uint64_t file, const FrameHeader& first);
// So that the next start reads every segment.
void forget_outlines(const Path& folder);

// Follows the frames as they are placed, and writes on a thread of its own.
class Outliner {
 public:
  Outliner(Path folder, uint64_t salt) : folder_(std::move(folder)), salt_(salt) {}

  void begin_segment() { outline_.emplace(); }
  // A frame's records come before its header.
  void add(const StoredRecord& record, uint64_t payload = 0);
  void add(const FrameHeader& header);
  // Once all those frames are durable.
  void finish_segment(uint64_t file);

 private:
  const Path folder_;
  const uint64_t salt_;
  std::optional<Outline> outline_;  // None for a segment that an earlier process began.
  Worker worker_;
};

}  // namespace understudy::log
