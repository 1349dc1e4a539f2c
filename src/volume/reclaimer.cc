#include "volume/reclaimer.h"

#include <algorithm>

namespace understudy::volume {
namespace {

constexpr uint64_t kStretchBytes = Space::kStretchBlocks * kBlockSize;
// Less is not worth returning.
constexpr uint64_t kLeastSpare = 16 * kMiB;
// Times what was written in the remembered ticks: a minute's worth, the longest that a busy server
// goes between checkpoints.
constexpr uint64_t kHeadroomFactor = 12;
// The server's reads and writes of the file wait for a punch, and the log's wait for the device.
constexpr size_t kPunchesPerTick = 4;
constexpr size_t kStretchesPerTick = 256;

}  // namespace

bool Reclaimer::tick(BlockFile& file, Space& space) {
  if (auto latest = space.last_committed(); latest != cut_) {
    cut_ = std::move(latest);
    used_bytes_ = cut_->reserved().count() * kBlockSize;
    passes_left_ = stretch_ == 0 ? 1 : 2;
  }
  if (spare_bytes(file) < kLeastSpare) {
    return std::ranges::any_of(written_,
                               [&](uint64_t then) { return then != file.bytes_written(); });
  }
  DiskFile& disk = file.disk_file();
  if (stretch_ == 0) stretch_ = (disk.size() + kStretchBytes - 1) / kStretchBytes;
  size_t punches_left = kPunchesPerTick;
  for (size_t i = 0; i < kStretchesPerTick && punches_left > 0 && stretch_ > 0; ++i) {
    bool is_done = true;  // A stretch that is in use again is passed over.
    space.with_stretch(*cut_, stretch_ - 1, [&] { is_done = punch_free_runs(disk, punches_left); });
    if (is_done) {
      --stretch_;
    } else if (punches_left > 0) {
      stretch_ = 0;
    }
  }
  if (stretch_ == 0) --passes_left_;
  return true;
}

uint64_t Reclaimer::spare_bytes(BlockFile& file) {
  const uint64_t written = file.bytes_written();
  const uint64_t lately = written - std::exchange(written_.at(ticks_++ % written_.size()), written);
  // A server that has just started has yet to show what it needs.
  if (passes_left_ == 0 || ticks_ < written_.size()) return 0;
  const uint64_t allocated = file.disk_file().allocated();
  return allocated - std::min(allocated, used_bytes_ + kHeadroomFactor * lately);
}

// False if it ran out of punches, or the file system refused one.
bool Reclaimer::punch_free_runs(DiskFile& file, size_t& punches_left) const {
  const uint64_t limit = uint64_t{stretch_} * Space::kStretchBlocks;
  const uint64_t after_header = std::max<uint64_t>(limit - Space::kStretchBlocks, 1);
  for (uint64_t first = after_header, end = 0; first < limit; first = end + 1) {
    for (end = first; end < limit && !cut_->reserved().test(end);) ++end;
    const uint64_t offset = first * kBlockSize;
    const uint64_t length = (end - first) * kBlockSize;
    if (length == 0 || file.is_hole(offset, length)) continue;
    if (punches_left == 0 || !file.punch_hole(offset, length)) return false;
    --punches_left;
  }
  return true;
}

}  // namespace understudy::volume
