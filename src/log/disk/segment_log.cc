#include "log/disk/segment_log.h"

#include <random>

#include "base/knob.h"
#include "base/overloaded.h"
#include "log/disk/frame_builder.h"

namespace understudy::log {
namespace {

// A commit would wait too long behind a longer read.
constexpr uint64_t kReadTarget = 1 * kMiB;
// Bulk is bound by bandwidth, and gains nothing from a second write.
const uint64_t kLargestOverlapping = knob("K_BIG", 2000) * kKiB;

StoredRecord stored_form(const Record& record, const Catalog& catalog) {
  return std::visit(Overloaded{
                        [&](const Entry& entry) -> StoredRecord {
                          const Base base =
                              extend(catalog.base_before(entry.position.index), entry);
                          return StoredEntry{base, entry.payload.size(), entry.hash};
                        },
                        [](const auto& other) -> StoredRecord { return other; },
                    },
                    record);
}

}  // namespace

Run locate(const Catalog& catalog, const std::map<uint64_t, Segment>& segments, Index first,
           Index last) {
  const CatalogEntry* start = catalog.find(first);
  if (!start) return {};
  const Segment& segment = segments.at(start->payload.sequence);
  Run run{segment.file.number, catalog.base_before(first), {}};
  for (Index index = first; index <= last; ++index) {
    const CatalogEntry* entry = catalog.find(index);
    if (!entry || entry->payload.sequence != start->payload.sequence ||
        (!run.entries.empty() && entry->payload < run.entries.back().payload) ||
        entry->payload.offset + entry->size > content_before(segment.end) ||
        entry->payload.offset - start->payload.offset > kReadTarget) {
      break;
    }
    run.entries.push_back(*entry);
  }
  return run;
}

SegmentLog::SegmentLog(const Path& folder, Survey survey, uint64_t smallest_segment,
                       uint64_t largest_segment)
    : folder_(folder),
      salt_(survey.salt),
      life_(std::random_device()()),
      last_checksum_(survey.last_checksum),
      catalog_(std::move(survey.catalog)),
      segments_(std::move(survey.segments)),
      fallback_(std::move(survey.fallback)),
      pool_(folder, salt_, smallest_segment, largest_segment, survey.spares, survey.next_number) {
  if (segments_.empty()) {
    const std::optional<SegmentFile> spare = pool_.take();
    start_segment(spare ? *spare : pool_.create(smallest_segment));
  } else {
    for (const auto& [sequence, segment] : segments_) {
      pool_.open(segment.file);
      used_bytes_ += segment.end;
      taken_bytes_ += segment.file.size;
    }
    release_before(oldest_needed());
    written_bytes_ = used_bytes_;
    newest_.record(segments_.rbegin()->first);
  }
  may_overlap_ = !has_large_sectors(pool_.descriptor_of(segments_.rbegin()->second.file));
}

void SegmentLog::start_segment(const SegmentFile& file) {
  const std::lock_guard lock(mutex_);
  segments_[segments_.empty() ? 1 : segments_.rbegin()->first + 1] = {file, 0};
  taken_bytes_ += file.size;
}

void SegmentLog::lengthen_newest(uint64_t size) {
  {
    const std::lock_guard lock(mutex_);
    taken_bytes_ += size - std::exchange(segments_.rbegin()->second.file.size, size);
  }
  pool_.give_way_to(taken_bytes_);
}

uint64_t SegmentLog::overhead_bound() const {
  return FrameBuilder::kOverheadBound + catalog_.note().bytes.size();
}

bool SegmentLog::has_room_for(uint64_t bytes) const {
  const auto& [sequence, segment] = *segments_.rbegin();
  return sequence > condemned_ && segment.end + overlap_ + stored_size(bytes) <= segment.file.size;
}

// A frame that is large for its segment runs over the end, or much of each file would stay unused.
bool SegmentLog::may_leave_newest() const {
  const auto& [sequence, segment] = *segments_.rbegin();
  return segment.end != 0 && (sequence <= condemned_ || segment.end >= segment.file.size / 8 * 7);
}

// A segment's first frame is written alone, so recovery finds all unfinished frames in one run.
bool SegmentLog::can_place(std::span<const Record> records) const {
  if (overlap_ == 0) return true;
  if (!may_overlap_) return false;
  static const int over = knob("K_OVER", 0);
  const Segment& newest = segments_.rbegin()->second;
  if ((over & 1) && newest.end + overlap_ >= newest.file.sealed) return false;
  if ((over & 2) && overlap_ > kLargestOverlapping) return false;
  if (over & 4) return false;
  uint64_t bound = overhead_bound();
  for (const Record& record : records) {
    bound += FrameBuilder::bound_of(record);
    if (bound > kLargestOverlapping) return false;
  }
  return segments_.rbegin()->second.end != 0 && has_room_for(bound);
}

PlacedFrame SegmentLog::place(std::span<const Record> records, uint64_t target) {
  size_t count = 0;
  uint64_t bound = overhead_bound();
  const auto next_bound = [&] { return bound + FrameBuilder::bound_of(records[count]); };
  for (; count < records.size() && (count == 0 || bound < std::min(target, WriteSize::kUsual));
       ++count) {
    bound = next_bound();
  }
  // With no spare at hand the segment is extended, which is slower than a spare but beats waiting.
  if (overlap_ == 0 && !has_room_for(bound) && may_leave_newest()) {
    if (const std::optional<SegmentFile> spare = pool_.take()) {
      outliner_.finish_segment(segments_.rbegin()->second.file.number);
      start_segment(*spare);
    }
  }
  // It is never extended for the sake of a long frame.
  for (; count < records.size() && bound < target && has_room_for(next_bound()); ++count) {
    bound = next_bound();
  }
  const auto& [sequence, segment] = *segments_.rbegin();
  INVARIANT(overlap_ == 0 || segment.end != 0);
  const uint64_t offset = segment.end + overlap_;
  FrameBuilder builder;
  if (offset == 0) {
    builder.add(catalog_.opening());
    outliner_.begin_segment();
    outliner_.add(catalog_.opening());
  }
  for (const Record& record : records.first(count)) {
    const StoredRecord stored = stored_form(record, catalog_);
    builder.add(stored);
    fallback_.rescue_from(catalog_, record);
    const auto* entry = std::get_if<Entry>(&record);
    const Location payload{
        sequence, entry ? content_before(offset) + builder.add_payload(entry->payload) : 0};
    outliner_.add(stored, payload.offset);
    const std::lock_guard lock(mutex_);
    catalog_.apply(stored, payload);
  }
  FrameHeader header{.salt = salt_,
                     .sequence = sequence,
                     .offset = offset,
                     .previous = last_checksum_,
                     .sealed = segment.file.sealed,
                     .overlap = static_cast<uint32_t>(overlap_),
                     .life = life_};
  SharedBytes sectors = std::move(builder).finish(header, segment.file.number);
  INVARIANT(header.content_size() <= bound);
  const uint64_t size = sectors.size();
  last_checksum_ = header.checksum;
  outliner_.add(header);
  overlap_ += size;
  const bool lengthens_file = offset + size > segment.file.size;
  if (lengthens_file) lengthen_newest(offset + size);
  return {pool_.descriptor_of(segment.file),
          {sequence, offset},
          std::move(sectors),
          count,
          oldest_needed(),
          lengthens_file};
}

void SegmentLog::became_durable(const PlacedFrame& frame) {
  const uint64_t size = frame.sectors.size();
  {
    const std::lock_guard lock(mutex_);
    Segment& segment = segments_.at(frame.start.sequence);
    INVARIANT(segment.end == frame.start.offset);
    segment.end += size;
    segment.file.sealed = std::max(segment.file.sealed, segment.end);
  }
  newest_.record(frame.start.sequence);
  overlap_ -= size;
  used_bytes_ += size;
  written_bytes_ += size;
  release_before(frame.oldest_needed);
  pool_.provide_for(used_bytes_);
}

uint64_t SegmentLog::oldest_needed() const {
  return catalog_.entries().empty() ? segments_.rbegin()->first
                                    : catalog_.entries().front().payload.sequence;
}

void SegmentLog::release_before(uint64_t sequence) {
  while (segments_.begin()->first < sequence) {
    const std::lock_guard lock(mutex_);
    const auto& [oldest, segment] = *segments_.begin();
    released_[oldest] = segment.file;
    used_bytes_ -= segment.end;
    segments_.erase(segments_.begin());
  }
  recycle();
  while (fallback_.has_entries() && taken_bytes_ > SegmentPool::usable_part_of(room_)) {
    fallback_.shorten();
    recycle();
  }
}

void SegmentLog::recycle() {
  std::vector<SegmentFile> files;
  std::erase_if(released_, [&](const auto& each) {
    const auto& [sequence, file] = each;
    if (fallback_.needs(sequence)) return false;
    sequence <= condemned_ ? pool_.discard(file) : files.push_back(file);
    taken_bytes_ -= file.size;
    return true;
  });
  if (!files.empty()) pool_.recycle(files, taken_bytes_);
}

void SegmentLog::set_room(uint64_t bytes) {
  room_ = bytes;
  pool_.set_room(bytes, taken_bytes_);
}

void SegmentLog::set_checkpoint(const std::optional<Base>& checkpoint) {
  if (checkpoint == fallback_.checkpoint()) return;
  fallback_ = Fallback(checkpoint);
  recycle();
}

Run SegmentLog::locate(Index first, Index last) const {
  const std::lock_guard lock(mutex_);
  return log::locate(catalog_, segments_, first, last);
}

Extent SegmentLog::extent() const {
  const std::lock_guard lock(mutex_);
  return catalog_.extent();
}

bool SegmentLog::is_live(uint64_t sequence) const {
  const std::lock_guard lock(mutex_);
  return segments_.contains(sequence);
}

void SegmentLog::condemn_through(uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  condemned_ = std::max(condemned_.load(), sequence);
}

uint64_t SegmentLog::newest() const {
  const std::lock_guard lock(mutex_);
  return segments_.rbegin()->first;
}

std::optional<std::pair<uint64_t, Segment>> SegmentLog::segment_from(uint64_t sequence) const {
  const std::lock_guard lock(mutex_);
  const auto found = segments_.lower_bound(sequence);
  if (found == segments_.end()) return std::nullopt;
  return *found;
}

}  // namespace understudy::log
