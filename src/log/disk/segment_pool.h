// Segment files that are ready to be written: trimmed ones, and new ones filled with blank sectors
// in the background. A write into allocated blocks needs no commit of the file system's journal.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/files.h"
#include "base/time.h"
#include "base/worker.h"

namespace understudy::log {

// A file keeps its name for life; the frames in it say which part of the log it holds.
struct SegmentFile {
  uint64_t number = 0;
  uint64_t size = 0;
  // Sectors have been written up to here, for good, so zeros there are damage. At least one block.
  uint64_t sealed = 0;
};

Path segment_path(const Path& folder, uint64_t number);
std::optional<uint64_t> segment_number(const Path& path);

class SegmentPool {
 public:
  SegmentPool(Path folder, uint64_t salt, uint64_t smallest, uint64_t largest,
              const std::vector<SegmentFile>& spares, uint64_t next_number);
  ~SegmentPool() { closing_ = true; }

  // Files that could go leave the rest free, since frames lengthen others faster than they do.
  static uint64_t usable_part_of(uint64_t room) { return room - room / 8; }
  // Filling doubles what a growing log writes. If it `took` a second or less for as many bytes of
  // bulk as a largest file has, that costs its commits more than the file system's journal does.
  // Small files are always filled.
  static bool grows_fast(uint64_t size, uint64_t largest, uint64_t bulk, Duration took) {
    return size >= largest / 8 && took < Duration(1s) * static_cast<double>(bulk) / largest;
  }

  // Every file is kept open for durable writes, since opening one may wait for the disk. This is
  // for those that the log held at start-up.
  void open(const SegmentFile& file);
  int descriptor_of(const SegmentFile& file);

  // Never waits.
  std::optional<SegmentFile> take();
  // Makes a file on the caller's thread. In haste it only reserves the later blocks, if it can.
  SegmentFile create(uint64_t size, bool in_haste = false);
  // Grows the pool, in proportion to the size of the log and to its room. `bulk_bytes` is all that
  // it has written, but for each frame's first block: many small frames gain most from filling.
  void provide_for(uint64_t log_bytes, uint64_t bulk_bytes);
  // Trimmed files are kept for the log's next peak. Those are deleted that have lain unused for an
  // hour, or that do not fit in the room beside the `taken` bytes of the log's other files.
  void recycle(const std::vector<SegmentFile>& files, uint64_t taken);
  void set_room(uint64_t bytes, uint64_t taken);
  void give_way_to(uint64_t taken);
  void discard(const SegmentFile& file);
  void await_files();

 private:
  struct Spare {
    SegmentFile file;
    Instant since;
  };

  void keep(const SegmentFile& file);
  void shed(uint64_t taken);
  void grow(uint64_t size, bool in_haste);

  const Path folder_;
  const uint64_t salt_;
  const uint64_t smallest_;
  const uint64_t largest_;
  std::atomic<uint64_t> next_number_;
  std::atomic<bool> closing_ = false;
  std::mutex mutex_;
  std::map<uint64_t, Fd> descriptors_;  // By number.
  std::deque<Spare> spares_;            // The last is used first, so that a surplus grows old.
  uint64_t spare_bytes_ = 0;
  uint64_t room_ = UINT64_MAX;
  bool growing_ = false;
  Instant grown_at_;
  uint64_t bulk_when_grown_ = 0;
  Worker worker_;
};

}  // namespace understudy::log
