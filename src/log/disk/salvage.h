// Opens a log whatever state it is in.
//
// A damaged log is set aside, and what is intact of it is copied into a new one. The fault may
// pass, so what was set aside is read again at each start, and the better of all the logs is used.
#pragma once

#include <memory>

#include "log/disk/segment_log.h"

namespace understudy::log {

struct OpenLog {
  std::unique_ptr<SegmentLog> log;
  Recovered recovered;
};

// Throws, and sets nothing aside, if the disk cannot even read what has just been written to it.
// A log of over `most_read` bytes is opened from its outlines.
OpenLog open_log(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment,
                 const std::optional<Foothold>& checkpoint, uint64_t most_read = UINT64_MAX);

// See Store::fall_back().
void replace_by_fallback(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment,
                         const std::optional<Foothold>& checkpoint);

// The folders of the logs that were set aside, oldest first.
std::vector<Path> logs_set_aside(const Path& folder);
// Whether they now have more to give than the open log holds. It reads all of them.
bool would_gain_by_reopening(const Path& folder, const Extent& open);

}  // namespace understudy::log
