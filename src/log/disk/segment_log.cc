#include "log/disk/segment_log.h"

#include <fcntl.h>

#include "base/overloaded.h"
#include "base/report.h"

namespace understudy::log {
namespace {

// The first records of a longer frame would wait too long for the last.
constexpr uint64_t kFrameTarget = 2 * kMiB;
// And a commit would wait too long behind a longer read.
constexpr uint64_t kReadTarget = 1 * kMiB;
constexpr uint64_t kScrubStep = 256 * kKiB;

}  // namespace

SegmentLog::SegmentLog(const Path& folder, Survey survey, uint64_t smallest_segment,
                       uint64_t largest_segment)
    : folder_(folder),
      salt_(survey.salt),
      last_checksum_(survey.last_checksum),
      catalog_(std::move(survey.catalog)),
      segments_(std::move(survey.segments)),
      pool_(folder, smallest_segment, largest_segment, std::move(survey.spares),
            survey.next_number) {
  if (segments_.empty()) {
    const std::optional<SegmentFile> spare = pool_.take();
    start_segment(spare ? *spare : pool_.create(smallest_segment));
    return;
  }
  const SegmentFile& newest = segments_.rbegin()->second.file;
  file_ = open_segment(segment_path(folder_, newest.number), O_WRONLY | O_DSYNC);
  for (const auto& [sequence, segment] : segments_) used_bytes_ += segment.end;
  release_trimmed_segments();
  written_bytes_ = used_bytes();
}

void SegmentLog::start_segment(const SegmentFile& file) {
  file_ = open_segment(segment_path(folder_, file.number), O_WRONLY | O_DSYNC);
  const std::lock_guard lock(mutex_);
  segments_[segments_.empty() ? 1 : segments_.rbegin()->first + 1] = {file, 0};
}

StoredRecord SegmentLog::stored_form(const Record& record) const {
  return std::visit(Overloaded{
                        [&](const Entry& entry) -> StoredRecord {
                          const Base& previous = catalog_.base_before(entry.position.index);
                          return StoredEntry{extend(previous, entry), entry.payload};
                        },
                        [](const auto& other) -> StoredRecord { return other; },
                    },
                    record);
}

size_t SegmentLog::write_some(std::span<const Record> records) {
  size_t count = 0;
  uint64_t bound = FrameBuilder::kOverheadBound + catalog_.note().bytes.size();
  while (count < records.size() && bound < kFrameTarget) {
    bound += FrameBuilder::bound_of(records[count++]);
  }
  // With no spare at hand the segment is extended, which is slower than a spare but beats waiting.
  if (const auto& [newest, last] = *segments_.rbegin();
      last.end != 0 && (last.end + bound > last.file.size || newest <= last_damaged_)) {
    if (const std::optional<SegmentFile> spare = pool_.take()) start_segment(*spare);
  }
  auto& [sequence, segment] = *segments_.rbegin();
  builder_.start(bound);
  if (segment.end == 0) builder_.add(catalog_.opening());
  for (const Record& record : records.first(count)) {
    const StoredRecord stored = stored_form(record);
    const Location end{sequence, segment.end + builder_.add(stored)};
    const std::lock_guard lock(mutex_);
    catalog_.apply(stored, end);
  }
  FrameHeader header{
      .salt = salt_, .sequence = sequence, .offset = segment.end, .previous = last_checksum_};
  const ByteView frame = builder_.finish(header);
  write_at(file_.get(), frame, segment.end);
  last_checksum_ = header.checksum;
  used_bytes_ += frame.size();
  written_bytes_ += frame.size();
  {
    const std::lock_guard lock(mutex_);
    segment.end += frame.size();
    segment.file.size = std::max(segment.file.size, segment.end);
  }
  release_trimmed_segments();
  pool_.provide_for(used_bytes_);
  return count;
}

void SegmentLog::release_trimmed_segments() {
  const uint64_t needed = catalog_.entries().empty() ? segments_.rbegin()->first
                                                     : catalog_.entries().front().payload.sequence;
  std::vector<SegmentFile> released;
  const uint64_t log_bytes = used_bytes_;
  while (segments_.begin()->first < needed) {
    const std::lock_guard lock(mutex_);
    const auto& [sequence, segment] = *segments_.begin();
    sequence <= last_damaged_ ? pool_.discard(segment.file) : released.push_back(segment.file);
    used_bytes_ -= segment.end;
    segments_.erase(segments_.begin());
  }
  if (!released.empty()) pool_.recycle(released, log_bytes);
}

SegmentLog::Run SegmentLog::locate(Index first, Index last) {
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

bool SegmentLog::read_run(const Run& run, std::vector<Entry>& into) {
  const uint64_t start = run.entries.front().payload.offset / kBlockSize * kBlockSize;
  const MutableBytes blocks =
      read_buffer_.blocks(run.entries.back().payload.offset + run.entries.back().size - start);
  const Path path = segment_path(folder_, run.file);
  try {
    read_at(open_segment(path, O_RDONLY).get(), blocks, start);
  } catch (const SystemError& error) {
    throw SystemError(error.code(), "cannot read " + path.string());
  }
  Base previous = run.previous;
  for (const CatalogEntry& stored : run.entries) {
    const ByteView payload = blocks.subspan(stored.payload.offset - start, stored.size);
    Entry entry{stored.base.position, SharedBytes(copy_of(payload))};
    previous = extend(previous, entry);
    if (previous != stored.base) return false;
    into.push_back(std::move(entry));
  }
  return true;
}

// A file may be trimmed, and then reused or deleted, while it is read.
bool SegmentLog::is_live(uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  return segments_.contains(sequence);
}

std::vector<Entry> SegmentLog::read(Index first, Index last) {
  std::vector<Entry> entries;
  while (first + entries.size() <= last) {
    const Run run = locate(first + entries.size(), last);
    if (run.entries.empty()) break;
    try {
      if (read_run(run, entries)) continue;
      throw Error("entry {} in {} fails its checksum", first + entries.size(),
                  segment_path(folder_, run.file).string());
    } catch (const Error&) {
      if (is_live(run.entries.front().payload.sequence)) throw;
      break;
    }
  }
  return entries;
}

std::optional<Segment> SegmentLog::next_to_scrub() {
  const std::lock_guard lock(mutex_);
  if (pass_ends_with_ == 0) {
    pass_ends_with_ = segments_.rbegin()->first;
    scrubbed_ = {};
  }
  scrubbed_ = std::max(scrubbed_, Location{last_damaged_ + 1, 0});
  for (auto next = segments_.lower_bound(scrubbed_.sequence);
       next != segments_.end() && next->first <= pass_ends_with_; ++next) {
    scrubbed_ = std::max(scrubbed_, Location{next->first, 0});
    if (scrubbed_.offset < next->second.end) return next->second;
  }
  pass_ends_with_ = 0;
  return std::nullopt;
}

// Of the next few frames, checked as recovery would. Zero if the first is damaged.
uint64_t SegmentLog::sound_bytes(const Segment& segment, Location from) try {
  const Fd file = open_segment(segment_path(folder_, segment.file.number), O_RDONLY);
  const auto load = [&](uint64_t size) {
    const MutableBytes blocks = scrub_buffer_.blocks(std::min(size, segment.end - from.offset));
    return blocks.first(read_at(file.get(), blocks, from.offset) / kBlockSize * kBlockSize);
  };
  ByteView content = load(kScrubStep);
  const uint64_t first_size = sizeof(FrameHeader) + header_starting(content).body_size;
  if (first_size > content.size()) content = load(first_size);
  for (uint64_t sound = 0;;) {
    const auto frame = frame_starting(content.subspan(sound), from.offset + sound, salt_);
    if (!frame || frame->header.sequence != from.sequence) return sound;
    sound = frame->end() - from.offset;
  }
} catch (const SystemError& error) {
  if (!shows_damage(error)) throw;
  return 0;
}

uint64_t SegmentLog::scrub() {
  while (const std::optional<Segment> segment = next_to_scrub()) {
    const uint64_t sound = sound_bytes(*segment, scrubbed_);
    scrubbed_.offset += sound;
    if (sound > 0) return sound;
    if (!is_live(scrubbed_.sequence)) continue;
    report_warning(
        "the log is damaged at byte {} of {}; a checkpoint will replace it. Check this disk",
        scrubbed_.offset, segment_path(folder_, segment->file.number).string());
    last_damaged_ = scrubbed_.sequence;
    ++flaws_.left;
  }
  if (mend_label(folder_, salt_)) {
    report_warning("mended the damaged label in {}; check this disk", folder_.string());
    ++flaws_.mended;
  }
  return 0;
}

Flaws SegmentLog::flaws() {
  if (!is_live(last_damaged_)) flaws_.mended += std::exchange(flaws_.left, 0);
  return flaws_;
}

}  // namespace understudy::log
