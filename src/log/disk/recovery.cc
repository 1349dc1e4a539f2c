#include "log/disk/recovery.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <random>

#include "base/hash.h"
#include "base/unreadable.h"
#include "log/disk/gleaning.h"
#include "log/disk/newest.h"
#include "log/disk/outline.h"
#include "log/disk/remnant.h"

namespace understudy::log {
namespace {

constexpr std::string_view kLabelFile = "label";
constexpr std::string_view kLabelName = "understudy log";

// Every format version keeps this as it is.
struct Label {
  std::string name;
  uint32_t version = 0;
  uint64_t salt = 0;
  uint64_t checksum = 0;
};

uint64_t checksum_of(Label label) {
  label.checksum = 0;
  return hash_of(encode(label));
}

uint64_t draw_salt() {
  std::random_device random;
  return uint64_t{random()} << 32 | random() | 1;
}

uint64_t write_label(const Path& folder, uint64_t salt) {
  Label label{std::string(kLabelName), kFormatVersion, salt};
  label.checksum = checksum_of(label);
  replace_file(folder / kLabelFile, encode(label));
  return label.salt;
}

std::optional<uint64_t> read_salt(const Path& folder) {
  if (!std::filesystem::exists(folder / kLabelFile)) return std::nullopt;
  Label label;
  try {
    label = decode<Label>(read_remains(folder / kLabelFile).content);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  if (label.name != kLabelName || label.checksum != checksum_of(label)) return std::nullopt;
  if (label.version != kFormatVersion) {
    throw Error(
        "the log in {} has format version {}, and this program reads version {}; run the release "
        "that wrote it",
        folder.string(), label.version, kFormatVersion);
  }
  return label.salt;
}

// No client's bytes can lie at the start of a file.
std::optional<uint64_t> salt_in(const Path& folder, const std::vector<SegmentFile>& files) {
  for (const SegmentFile& file : files) {
    try {
      const SharedBytes block =
          read_blocks(open_segment(segment_path(folder, file.number), O_RDONLY), 0, kBlockSize);
      const uint64_t salt = header_starting(block).salt;
      if (tag_of(block, {salt, file.number, 0})) return salt;
    } catch (const SystemError& error) {
      if (!is_unreadable(error)) throw;
    }
  }
  return std::nullopt;
}

class Surveyor {
 public:
  Surveyor(const Path& folder, Survey& survey, Gleaning* gleaning, bool skims)
      : folder_(folder), survey_(survey), gleaning_(gleaning), skims_(skims) {}

  void run(const std::vector<SegmentFile>& files) {
    std::multimap<uint64_t, SegmentFile> by_sequence;
    for (SegmentFile file : files) {
      const uint64_t sequence = claimed_sequence(file);
      // Only now has a killed process's write ended, and it may have made the file longer.
      file.size = std::filesystem::file_size(segment_path(folder_, file.number));
      by_sequence.emplace(sequence, file);
    }
    for (const auto& [sequence, file] : by_sequence) {
      const Outline skimmed = skims_ ? skim(file) : Outline{.sealed = kBlockSize};
      replay(file, sequence, load(file, file.size, skimmed.end), skimmed);
    }
    judge();
    if (!unreadable_.empty()) survey_.damage = unreadable_;
  }

 private:
  // What comes before `from` is left as it is.
  ByteView load(const SegmentFile& file, uint64_t size, uint64_t from = 0) try {
    const Fd fd = open_segment(segment_path(folder_, file.number), O_RDONLY);
    if (buffer_.capacity() < size) buffer_ = Buffer(size);
    const MutableBytes content = buffer_.room().first(round_up_to_block(size));
    // Waits for a write that a killed process left on its way to the disk.
    must(::flock(fd.get(), LOCK_EX), "cannot lock the log in {}", folder_.string());
    // A write that a dying process left in the disk's cache is about to be called durable.
    must(::fdatasync(fd.get()), "cannot sync the log in {}", folder_.string());
    // Where O_DIRECT is refused or ignored, a write that failed stays in memory and looks clean.
    ::posix_fadvise(fd.get(), 0, 0, POSIX_FADV_DONTNEED);
    if (from != 0) return content.first(from + read_at(fd.get(), content.subspan(from), from));
    const PartlyRead read = read_around_losses(fd.get(), content);
    if (read.first_loss) note_loss(file, *read.first_loss);
    return content.first(read.count);
  } catch (const SystemError& error) {
    if (!is_unreadable(error) || from != 0) throw;
    note_loss(file, 0);
    return {};
  }

  // What cannot be read may have been the newest frame, even in a file that looks like a spare.
  void note_loss(const SegmentFile& file, uint64_t offset) {
    if (!unreadable_.empty()) return;
    unreadable_ = fmt::format("byte {} of {} cannot be read", offset,
                              segment_path(folder_, file.number).string());
  }

  uint64_t claimed_sequence(const SegmentFile& file) {
    return header_starting(load(file, kBlockSize)).sequence;
  }

  Address start_of(const SegmentFile& file) const { return {survey_.salt, file.number, 0}; }

  // Applies the segment's outline, unless a later use of the file may have begun.
  Outline skim(const SegmentFile& file) {
    const ByteView block = load(file, kBlockSize);
    const FrameHeader first = header_starting(block);
    std::optional<Outline> outline = load_outline(folder_, file.number, first);
    for (uint64_t at = 0; outline && at < kBlockSize; at += kSectorSize) {
      if (tag_of(block.subspan(std::min(at, block.size())), start_of(file) + at) != first.tag()) {
        outline.reset();
      }
    }
    if (!outline || outline->end > file.size) return {.sealed = kBlockSize};
    if (first.previous != survey_.last_checksum) start_again();
    for (const auto& [record, payload] : outline->items) {
      survey_.catalog.apply(record, {first.sequence, payload});
    }
    if (outline->note) survey_.catalog.apply(*outline->note);
    survey_.last_checksum = outline->last_checksum;
    return *std::move(outline);
  }

  // Applies the rest of the segment's unbroken run of frames, and notes what lies behind it.
  void replay(SegmentFile file, uint64_t sequence, ByteView content, const Outline& skimmed) {
    uint64_t end = skimmed.end;
    uint64_t known_sealed = skimmed.sealed;
    while (const auto frame = frame_starting(content.subspan(end), start_of(file) + end)) {
      if (frame->header.sequence != sequence) break;
      if (frame->header.previous != survey_.last_checksum) {
        if (end != 0) break;
        start_again();
      }
      apply(*frame);
      if (gleaning_) gleaning_->add(file, *frame);
      survey_.last_checksum = frame->header.checksum;
      known_sealed = frame->header.sealed;
      end = frame->end();
    }
    file.sealed = end;
    while (!looks_unwritten(content.subspan(file.sealed))) file.sealed += kSectorSize;
    const Remnant next(content.subspan(end), start_of(file) + end, known_sealed);
    if (end == 0) {
      survey_.spares.push_back(file);
      in_spares_.push_back(next);
    } else {
      survey_.segments[sequence] = {file, end};
      after_newest_ = next;
    }
    note_strays(file, content, end);
  }

  // The log's next frame would follow its last, or start any other file.
  bool next_frame_is_damaged(uint64_t newest) const {
    const uint32_t place = place_after(survey_.last_checksum);
    return (after_newest_ && after_newest_->may_be_damaged_frame(place)) ||
           std::ranges::any_of(in_spares_, [&](const Remnant& remnant) {
             return remnant.may_be_damaged_opening_after(newest);
           });
  }

  // Segments before a break do not matter if they turn out to have been trimmed.
  void start_again() {
    if (!survey_.segments.empty() && survey_.catalog.is_complete()) {
      before_break_ = std::move(survey_.catalog);
    }
    survey_.catalog = {};
  }

  void apply(const Frame& frame) {
    for (const Frame::Item& item : frame.items) {
      survey_.catalog.apply(item.record, {frame.header.sequence, item.payload});
    }
  }

  void note_strays(const SegmentFile& file, ByteView content, uint64_t offset) {
    while (offset < content.size()) {
      const auto frame = frame_starting(content.subspan(offset), start_of(file) + offset);
      if (frame)
        vouched_ = std::max(vouched_, {frame->header.sequence, offset - frame->header.overlap});
      if (frame && gleaning_) gleaning_->add(file, *frame);
      if (!frame && gleaning_ && gleaning_->frames() == Frames::kDamagedToo) {
        const auto rest = remains_of_frame(content.subspan(offset), start_of(file) + offset);
        if (rest) gleaning_->add(file, *rest);
      }
      offset = frame ? frame->end() : offset + kBlockSize;
    }
  }

  void judge() {
    Catalog& catalog = survey_.catalog;
    const auto newest = survey_.segments.rbegin();
    const Location end =
        survey_.segments.empty() ? Location() : Location{newest->first, newest->second.end};
    const std::optional<uint64_t> recorded = recorded_newest(folder_, survey_.salt);
    if (!recorded) survey_.damage = "the record of its newest segment cannot be read";
    if (recorded > end.sequence) {
      survey_.damage = "its newest segment is missing, or has lost its start";
    }
    if (vouched_ > end || next_frame_is_damaged(end.sequence)) {
      survey_.damage = "a record fails its checksum, and no loss of power explains that";
    }
    if (catalog.is_complete()) return;
    survey_.damage = "a segment is missing or fails its checksum";
    const Promise promise = catalog.promise();
    const Note note = catalog.note();
    catalog = std::move(before_break_);
    catalog.apply(note);
    catalog.apply(promise);
  }

  const Path& folder_;
  Survey& survey_;
  Gleaning* gleaning_;
  bool skims_;
  Buffer buffer_;
  Catalog before_break_;
  std::string unreadable_;
  std::optional<Remnant> after_newest_;
  std::vector<Remnant> in_spares_;
  Location vouched_;  // The most that was durable, by the intact frames that no run reaches.
};

Survey survey_once(const Path& folder, Gleaning* gleaning, bool skims = false) {
  Survey survey;
  std::vector<SegmentFile> files;
  for (const auto& item : std::filesystem::directory_iterator(folder)) {
    if (const std::optional<uint64_t> number = segment_number(item.path())) {
      files.push_back({.number = *number});
      survey.next_number = std::max(survey.next_number, *number + 1);
    }
  }
  std::optional<uint64_t> salt = read_salt(folder);
  if (!salt && !files.empty()) {
    survey.damage = "its label is missing, cannot be read, or fails its checksum";
    salt = salt_in(folder, files);
    if (!salt) return survey;
  }
  survey.salt = salt ? *salt : write_label(folder, draw_salt());
  // A process that died while it made a spare may not have synced the name.
  sync_directory(folder);
  try {
    Surveyor(folder, survey, gleaning, skims).run(files);
  } catch (const DecodeError& error) {
    return {.damage = error.what()};
  }
  return survey;
}

}  // namespace

Survey survey_log(const Path& folder, const std::optional<Foothold>& checkpoint) {
  Survey survey = survey_once(folder, nullptr);
  if (survey.damage.empty() || !checkpoint) return survey;
  Gleaning gleaning(*checkpoint);
  survey_once(folder, &gleaning);
  gleaning.improve(survey);
  return survey;
}

std::optional<Survey> skim_log(const Path& folder, uint64_t least) try {
  uint64_t bytes = 0;
  for (const auto& item : std::filesystem::directory_iterator(folder)) {
    if (segment_number(item.path())) bytes += item.file_size();
  }
  if (bytes <= least) return std::nullopt;
  Survey survey = survey_once(folder, nullptr, true);
  return survey.damage.empty() ? std::optional(std::move(survey)) : std::nullopt;
} catch (const SystemError& error) {
  if (!is_unreadable(error)) throw;
  return std::nullopt;
}

Survey glean_log(const Path& folder, const Foothold& checkpoint, Frames frames) {
  Gleaning gleaning(checkpoint, frames);
  survey_once(folder, &gleaning);
  return gleaning.from_checkpoint();
}

void void_log(const Path& folder) {
  replace_file(segment_path(folder, 0), {});
  std::filesystem::remove(folder / kLabelFile);
  sync_directory(folder);
  for (const auto& item : std::filesystem::directory_iterator(folder)) {
    if (segment_number(item.path()) != 0) std::filesystem::remove(item.path());
  }
}

bool mend_label(const Path& folder, uint64_t salt) {
  try {
    ::posix_fadvise(open_file(folder / kLabelFile, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
    if (read_salt(folder) == salt) return false;
  } catch (const SystemError& error) {
    if (!shows_damage(error)) throw;
  }
  write_label(folder, salt);
  return true;
}

bool shows_damage(const SystemError& error) {
  return is_unreadable(error) || error.code() == ENOENT;
}

}  // namespace understudy::log
