// Opens a log whatever state it is in.
#pragma once

#include <memory>

#include "log/disk/segment_log.h"

namespace understudy::log {

struct OpenLog {
  std::unique_ptr<SegmentLog> log;
  Recovered recovered;
};

// A damaged log is set aside, and what is intact of it is copied into a new one.
OpenLog open_log(const Path& folder, uint64_t smallest_segment, uint64_t largest_segment);

}  // namespace understudy::log
