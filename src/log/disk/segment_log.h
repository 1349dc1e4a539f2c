// The log's segment files, written and read with blocking calls. One thread may write while another
// reads and a third scrubs.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "log/disk/recovery.h"

namespace understudy::log {

class SegmentLog {
 public:
  SegmentLog(const Path& folder, Survey survey, uint64_t smallest_segment,
             uint64_t largest_segment);

  // For the writing thread.
  const Catalog& catalog() const { return catalog_; }
  // Makes as many of the records durable as suit one frame, and returns how many.
  size_t write_some(std::span<const Record> records);

  // Stops short where entries are no longer live. Throws if one is damaged.
  std::vector<Entry> read(Index first, Index last);

  // As in Store.
  uint64_t scrub();
  Flaws flaws();

  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  // Entries that lie close together in one file.
  struct Run {
    uint64_t file = 0;
    Base previous;
    std::vector<CatalogEntry> entries;
  };

  void start_segment(const SegmentFile& file);
  StoredRecord stored_form(const Record& record) const;
  void release_trimmed_segments();
  Run locate(Index first, Index last);
  bool read_run(const Run& run, std::vector<Entry>& into);
  bool is_live(uint64_t sequence);
  std::optional<Segment> next_to_scrub();
  uint64_t sound_bytes(const Segment& segment, Location from);

  const Path folder_;
  const uint64_t salt_;
  uint64_t last_checksum_;
  Fd file_;
  FrameBuilder builder_;
  BlockBuffer read_buffer_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  // The scrub's.
  BlockBuffer scrub_buffer_;
  Location scrubbed_;
  uint64_t pass_ends_with_ = 0;  // A sequence, or zero between passes.
  Flaws flaws_;
  // Segments up to this sequence take no more writes, and are not reused.
  std::atomic<uint64_t> last_damaged_ = 0;
  // The writer changes these two under the mutex, and reads them without.
  std::mutex mutex_;
  Catalog catalog_;
  std::map<uint64_t, Segment> segments_;
  SegmentPool pool_;
};

}  // namespace understudy::log
