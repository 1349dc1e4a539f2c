// Reads durable entries with blocking calls, while another thread writes the log.
#pragma once

#include "base/worker.h"
#include "log/disk/segment_log.h"

namespace understudy::log {

// Stops short where entries are no longer live. Throws if one is damaged. With an idle `helper`,
// the disk has a second read to go on with while one is checked.
std::vector<Entry> read_back(const SegmentLog& log, Index first, Index last, Worker* helper);
// Appends the entries of a run that is not empty. Throws if they cannot be read, or are damaged.
void read_run(const Path& folder, const Run& run, std::vector<Entry>& into);

}  // namespace understudy::log
