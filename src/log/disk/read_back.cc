#include "log/disk/read_back.h"

#include <fcntl.h>

#include <future>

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

std::vector<Entry> read_back(const SegmentLog& log, Index first, Index last, Worker* helper) {
  struct Part {
    Run run;
    std::vector<Entry> entries;
    std::exception_ptr failure;
  };
  std::vector<Part> parts;
  for (Run run; !(run = log.locate(first, last)).entries.empty();) {
    first += run.entries.size();
    parts.push_back({std::move(run)});
  }
  std::atomic<size_t> next = 0;
  const auto read_parts = [&] {
    for (size_t at = 0; (at = next++) < parts.size();) {
      try {
        read_run(log.folder(), parts[at].run, parts[at].entries);
      } catch (...) {
        parts[at].failure = std::current_exception();
        next = parts.size();
      }
    }
  };
  std::future<void> helped;
  if (helper != nullptr && parts.size() > 1) {
    const auto task = std::make_shared<std::packaged_task<void()>>(read_parts);
    helped = task->get_future();
    helper->submit([task] { (*task)(); });
  }
  read_parts();
  if (helped.valid()) helped.wait();

  std::vector<Entry> entries;
  for (Part& part : parts) {
    std::ranges::move(part.entries, std::back_inserter(entries));
    if (!part.failure) continue;
    if (log.is_live(part.run.entries.front().payload.sequence))
      std::rethrow_exception(part.failure);
    break;
  }
  return entries;
}

}  // namespace understudy::log
