// Reads durable entries with blocking calls, while another thread writes the log.
#pragma once

#include "log/disk/segment_log.h"

namespace understudy::log {

// Stops short where entries are no longer live. Throws if one is damaged.
std::vector<Entry> read_back(const SegmentLog& log, Index first, Index last);

}  // namespace understudy::log
