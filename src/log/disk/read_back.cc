#include "log/disk/read_back.h"

#include <fcntl.h>

#include "base/disk_turns.h"

namespace understudy::log {
namespace {

// A large one goes into the pool, where the runtime can read it with no further copy.
SharedBytes payload_at(ByteView sectors, uint64_t from, uint64_t size) {
  if (size < 64 * kKiB) {
    Bytes bytes(size);
    copy_content(sectors, from, bytes);
    return SharedBytes(std::move(bytes));
  }
  Buffer buffer(size);
  copy_content(sectors, from, buffer.room().first(size));
  buffer.fill(size);
  return buffer.share();
}

}  // namespace

void read_run(const Path& folder, const Run& run, std::vector<Entry>& into) {
  const Path path = segment_path(folder, run.file);
  const CatalogEntry& last = run.entries.back();
  const uint64_t start =
      offset_of_content(run.entries.front().payload.offset) / kBlockSize * kBlockSize;
  const uint64_t size = stored_size(last.payload.offset + last.size) - start;
  SharedBytes blocks;
  try {
    const DiskTurn turn(Urgency::kHurried, size);
    blocks = read_blocks(open_segment(path, O_RDONLY), start, size);
  } catch (const SystemError& error) {
    throw SystemError(error.code(), "cannot read " + path.string());
  }
  if (blocks.size() < size) throw Error("{} is cut short", path.string());
  Base previous = run.previous;
  for (const CatalogEntry& stored : run.entries) {
    Entry entry{stored.base.position,
                payload_at(blocks, stored.payload.offset - content_before(start), stored.size)};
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
