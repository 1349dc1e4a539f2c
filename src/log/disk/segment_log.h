// Which segment files make up the log, and where each frame goes. It never waits for the disk once
// it is constructed.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "log/disk/newest.h"
#include "log/disk/outline.h"
#include "log/disk/recovery.h"
#include "log/disk/write_size.h"

namespace understudy::log {

// A frame that has its place in the log, and is yet to be written there.
struct PlacedFrame {
  int descriptor = -1;
  Location start;
  SharedBytes sectors;
  size_t records = 0;
  uint64_t oldest_needed = 0;  // The segments before this one are free once it is durable.
  bool lengthens_file = false;
};

// Durable entries that lie close together in one file.
struct Run {
  uint64_t file = 0;
  Base previous;
  std::vector<CatalogEntry> entries;
};

// Empty if `first` is not live and durable.
Run locate(const Catalog& catalog, const std::map<uint64_t, Segment>& segments, Index first,
           Index last);

class SegmentLog {
 public:
  SegmentLog(const Path& folder, Survey survey, uint64_t smallest_segment,
             uint64_t largest_segment);

  // For one thread.

  // As it will be when the placed frames are durable.
  const Catalog& catalog() const { return catalog_; }
  // Whether their frame may be begun now, though the one before it may not be durable.
  bool can_place(std::span<const Record> records) const;
  // Takes as many of the records as suit one frame.
  PlacedFrame place(std::span<const Record> records, uint64_t target = WriteSize::kUsual);
  // In the order that they were placed.
  void became_durable(const PlacedFrame& frame);
  // As in Store.
  void set_room(uint64_t bytes);
  void set_checkpoint(const std::optional<Base>& checkpoint);
  const Fallback& fallback() const { return fallback_; }
  void await_files() { pool_.await_files(); }
  uint64_t written_bytes() const { return written_bytes_; }

  // For any thread.

  const Path& folder() const { return folder_; }
  uint64_t salt() const { return salt_; }
  Run locate(Index first, Index last) const;
  Extent extent() const;
  // A file may be trimmed, and then reused or deleted, while it is read.
  bool is_live(uint64_t sequence) const;
  uint64_t newest() const;
  // The first that has this sequence or a later one.
  std::optional<std::pair<uint64_t, Segment>> segment_from(uint64_t sequence) const;
  // Segments up to this sequence take no more frames, and are not reused.
  void condemn_through(uint64_t sequence);

 private:
  void start_segment(const SegmentFile& file);
  void lengthen_newest(uint64_t size);
  uint64_t overhead_bound() const;
  bool has_room_for(uint64_t bytes) const;
  bool may_leave_newest() const;
  uint64_t oldest_needed() const;
  void release_before(uint64_t sequence);
  void recycle();

  const Path folder_;
  const uint64_t salt_;
  const uint32_t life_;
  // Not if frames share a sector, which the disk might then take while the second is half copied
  // in.
  bool may_overlap_ = true;
  uint64_t last_checksum_;
  uint64_t overlap_ = 0;      // Bytes that are placed and not durable, all in the newest segment.
  uint64_t used_bytes_ = 0;   // By durable frames.
  uint64_t taken_bytes_ = 0;  // By the segments' files, once the placed frames are in them.
  uint64_t written_bytes_ = 0;
  uint64_t bulk_bytes_ = 0;  // See SegmentPool::provide_for().
  std::atomic<uint64_t> condemned_ = 0;
  // The one thread changes these two under the mutex, and reads them without.
  mutable std::mutex mutex_;
  Catalog catalog_;
  std::map<uint64_t, Segment> segments_;
  Fallback fallback_;
  std::map<uint64_t, SegmentFile> released_;  // By sequence. They still count as taken.
  uint64_t room_ = UINT64_MAX;
  SegmentPool pool_;
  NewestRecorder newest_{folder_, salt_};
  Outliner outliner_{folder_, salt_};
};

}  // namespace understudy::log
