#include "log/disk/scrub.h"

#include <fcntl.h>

#include "base/report.h"

namespace understudy::log {
namespace {

constexpr uint64_t kStep = 256 * kKiB;

}  // namespace

std::optional<Segment> Scrub::next_segment() {
  if (pass_ends_with_ == 0) {
    pass_ends_with_ = log_.newest();
    reached_ = {last_damaged_ + 1, 0};
  }
  for (;; reached_ = {reached_.sequence + 1, 0}) {
    const auto next = log_.segment_from(reached_.sequence);
    if (!next || next->first > pass_ends_with_) break;
    reached_ = std::max(reached_, Location{next->first, 0});
    if (reached_.offset < next->second.end) return next->second;
  }
  pass_ends_with_ = 0;
  return std::nullopt;
}

// Of the next few frames, checked as recovery would. Zero if the first is damaged.
uint64_t Scrub::sound_bytes(const Segment& segment) const try {
  const Fd file = open_segment(segment_path(log_.folder(), segment.file.number), O_RDONLY);
  const auto load = [&](uint64_t size) {
    const SharedBytes read =
        read_blocks(file, reached_.offset, std::min(size, segment.end - reached_.offset));
    return read.share(ByteView(read).first(read.size() / kBlockSize * kBlockSize));
  };
  SharedBytes content = load(kStep);
  const uint64_t first_size = header_starting(content).size();
  if (first_size > content.size()) content = load(first_size);
  for (uint64_t sound = 0;;) {
    const auto frame = frame_starting(ByteView(content).subspan(sound),
                                      {log_.salt(), segment.file.number, reached_.offset + sound});
    if (!frame || frame->header.sequence != reached_.sequence) return sound;
    sound = frame->end() - reached_.offset;
  }
} catch (const SystemError& error) {
  if (!shows_damage(error)) throw;
  return 0;
}

uint64_t Scrub::advance() {
  while (const std::optional<Segment> segment = next_segment()) {
    const uint64_t sound = sound_bytes(*segment);
    reached_.offset += sound;
    if (sound > 0) return sound;
    if (!log_.is_live(reached_.sequence)) continue;
    report_warning(
        "the log is damaged at byte {} of {}; a checkpoint will replace it. Check this disk",
        reached_.offset, segment_path(log_.folder(), segment->file.number).string());
    last_damaged_ = reached_.sequence;
    log_.condemn_through(last_damaged_);
    reached_ = {last_damaged_ + 1, 0};
    ++flaws_.left;
  }
  if (mend_label(log_.folder(), log_.salt())) {
    report_warning("mended the damaged label in {}; check this disk", log_.folder().string());
    ++flaws_.mended;
  }
  return 0;
}

Flaws Scrub::flaws() {
  if (!log_.is_live(last_damaged_)) flaws_.mended += std::exchange(flaws_.left, 0);
  return flaws_;
}

}  // namespace understudy::log
