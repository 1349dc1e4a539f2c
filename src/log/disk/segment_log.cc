#include "log/disk/segment_log.h"

#include "base/overloaded.h"
#include "log/disk/frame_builder.h"

namespace understudy::log {
namespace {

// The first records of a longer frame would wait too long for the last.
constexpr uint64_t kFrameTarget = 2 * kMiB;
// And a commit would wait too long behind a longer read.
constexpr uint64_t kReadTarget = 1 * kMiB;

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

SegmentLog::SegmentLog(const Path& folder, Survey survey, uint64_t smallest_segment,
                       uint64_t largest_segment)
    : folder_(folder),
      salt_(survey.salt),
      last_checksum_(survey.last_checksum),
      catalog_(std::move(survey.catalog)),
      segments_(std::move(survey.segments)),
      pool_(folder, smallest_segment, largest_segment, survey.spares, survey.next_number) {
  if (segments_.empty()) {
    const std::optional<SegmentFile> spare = pool_.take();
    start_segment(spare ? *spare : pool_.create(smallest_segment));
    return;
  }
  for (const auto& [sequence, segment] : segments_) {
    pool_.open(segment.file);
    used_bytes_ += segment.end;
    taken_bytes_ += segment.file.size;
  }
  release_trimmed_segments();
  written_bytes_ = used_bytes_;
}

void SegmentLog::start_segment(const SegmentFile& file) {
  const std::lock_guard lock(mutex_);
  segments_[segments_.empty() ? 1 : segments_.rbegin()->first + 1] = {file, 0};
  taken_bytes_ += file.size;
}

PlacedFrame SegmentLog::place(std::span<const Record> records) {
  size_t count = 0;
  uint64_t bound = FrameBuilder::kOverheadBound + catalog_.note().bytes.size();
  while (count < records.size() && bound < kFrameTarget) {
    bound += FrameBuilder::bound_of(records[count++]);
  }
  // With no spare at hand the segment is extended, which is slower than a spare but beats waiting.
  if (const auto& [newest, last] = *segments_.rbegin();
      last.end != 0 && (last.end + bound > last.file.size || newest <= condemned_)) {
    if (const std::optional<SegmentFile> spare = pool_.take()) start_segment(*spare);
  }
  const auto& [sequence, segment] = *segments_.rbegin();
  const uint64_t offset = segment.end;
  FrameBuilder builder;
  if (offset == 0) builder.add(catalog_.opening());
  for (const Record& record : records.first(count)) {
    const StoredRecord stored = stored_form(record, catalog_);
    builder.add(stored);
    const auto* entry = std::get_if<Entry>(&record);
    const Location payload{sequence, entry ? offset + builder.add_payload(entry->payload) : 0};
    const std::lock_guard lock(mutex_);
    catalog_.apply(stored, payload);
  }
  FrameHeader header{
      .salt = salt_, .sequence = sequence, .offset = offset, .previous = last_checksum_};
  std::vector<SharedBytes> pieces = std::move(builder).finish(header);
  INVARIANT(header.size() <= bound);
  const uint64_t size = round_up_to_block(header.size());
  last_checksum_ = header.checksum;
  return {pool_.descriptor_of(segment.file), {sequence, offset}, size, std::move(pieces), count};
}

void SegmentLog::became_durable(const PlacedFrame& frame) {
  {
    const std::lock_guard lock(mutex_);
    Segment& segment = segments_.at(frame.start.sequence);
    INVARIANT(segment.end == frame.start.offset);
    segment.end += frame.size;
    const uint64_t size = std::max(segment.file.size, segment.end);
    taken_bytes_ += size - std::exchange(segment.file.size, size);
  }
  used_bytes_ += frame.size;
  written_bytes_ += frame.size;
  release_trimmed_segments();
  pool_.provide_for(used_bytes_);
}

void SegmentLog::release_trimmed_segments() {
  const uint64_t needed = catalog_.entries().empty() ? segments_.rbegin()->first
                                                     : catalog_.entries().front().payload.sequence;
  std::vector<SegmentFile> released;
  while (segments_.begin()->first < needed) {
    const std::lock_guard lock(mutex_);
    const auto& [oldest, segment] = *segments_.begin();
    oldest <= condemned_ ? pool_.discard(segment.file) : released.push_back(segment.file);
    used_bytes_ -= segment.end;
    taken_bytes_ -= segment.file.size;
    segments_.erase(segments_.begin());
  }
  if (!released.empty()) pool_.recycle(released, taken_bytes_);
}

Run SegmentLog::locate(Index first, Index last) const {
  const std::lock_guard lock(mutex_);
  const CatalogEntry* start = catalog_.find(first);
  if (!start) return {};
  const Segment& segment = segments_.at(start->payload.sequence);
  Run run{segment.file.number, catalog_.base_before(first), {}};
  for (Index index = first; index <= last; ++index) {
    const CatalogEntry* entry = catalog_.find(index);
    if (!entry || entry->payload.sequence != start->payload.sequence ||
        entry->payload.offset + entry->size > segment.end ||
        entry->payload.offset - start->payload.offset > kReadTarget) {
      break;
    }
    run.entries.push_back(*entry);
  }
  return run;
}

bool SegmentLog::is_live(uint64_t sequence) const {
  const std::lock_guard lock(mutex_);
  return segments_.contains(sequence);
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
