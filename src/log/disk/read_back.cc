#include "log/disk/read_back.h"

#include <fcntl.h>

namespace understudy::log {

void read_run(const Path& folder, const Run& run, std::vector<Entry>& into) {
  const Path path = segment_path(folder, run.file);
  const uint64_t start = run.entries.front().payload.offset / kBlockSize * kBlockSize;
  const uint64_t size = run.entries.back().payload.offset + run.entries.back().size - start;
  SharedBytes blocks;
  try {
    blocks = read_blocks(open_segment(path, O_RDONLY), start, size);
  } catch (const SystemError& error) {
    throw SystemError(error.code(), "cannot read " + path.string());
  }
  if (blocks.size() < size) throw Error("{} is cut short", path.string());
  Base previous = run.previous;
  for (const CatalogEntry& stored : run.entries) {
    const ByteView payload = ByteView(blocks).subspan(stored.payload.offset - start, stored.size);
    // A small payload would keep far more memory alive than it uses.
    Entry entry{stored.base.position, payload.size() >= kLargePayload
                                          ? blocks.share(payload)
                                          : SharedBytes(copy_of(payload))};
    previous = extend(previous, entry);
    if (previous != stored.base) {
      throw Error("entry {} in {} fails its checksum", entry.position.index, path.string());
    }
    into.push_back(std::move(entry));
  }
}

std::vector<Entry> read_back(const SegmentLog& log, Index first, Index last) {
  std::vector<Entry> entries;
  while (first + entries.size() <= last) {
    const Run run = log.locate(first + entries.size(), last);
    if (run.entries.empty()) break;
    try {
      read_run(log.folder(), run, entries);
    } catch (const Error&) {
      if (log.is_live(run.entries.front().payload.sequence)) throw;
      break;
    }
  }
  return entries;
}

}  // namespace understudy::log
