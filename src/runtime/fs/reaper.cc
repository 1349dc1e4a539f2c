#include "runtime/fs/reaper.h"

#include "runtime/fs/parking.h"
#include "runtime/fs/store.h"
#include "volume/dense.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

// About half a millisecond's work.
constexpr uint64_t kShare = 64 * kMiB;
constexpr uint64_t kBytesPerFile = 256 * kKiB;
// If files are removed faster than the disk reads, small ones then wait for it.
constexpr size_t kMostFiles = 16384;

uint64_t blocks_of(Inode file) {
  return volume::with_index(store().attributes(file).blocks);
}

Portion index_of_share(Inode file, uint64_t offset) {
  const uint64_t size = store().attributes(file).size;
  return Portion::of_index(file, offset,
                           std::min(offset + kShare, size > offset ? size : UINT64_MAX));
}

}  // namespace

bool Reaper::wants(Inode file) const {
  if (!store().is_intact(file)) return false;
  const uint64_t blocks = store().attributes(file).blocks;
  if (blocks * kBlockSize > kShare) return true;
  return blocks > 1 && files_.size() < kMostFiles &&
         warm_set().cold_part(index_of_share(file, 0)).count != 0;
}

void Reaper::take(Inode file) {
  store().hold(file);
  store().stop_counting(file);
  files_[file] = 0;
  without_limit([&] { blocks_ += blocks_of(file); });
  want_portion(index_of_share(file, 0));
}

void Reaper::end_entry() {
  if (files_.empty()) return;
  for (uint64_t work = 0; !files_.empty();) {
    auto& [file, offset] = *files_.begin();
    if (!store().is_intact(file)) {
      store().release(file);
      files_.erase(files_.begin());
      continue;
    }
    const Portion index = index_of_share(file, offset);
    if (work >= kShare || warm_set().cold_part(index).count != 0) {
      want_portion(index);  // Which also brings the next entry.
      break;
    }
    work += free_share(file, offset) * kBlockSize + kBytesPerFile;
  }
  if (files_.empty()) blocks_ = 0;
  allow_common_room();
}

uint64_t Reaper::free_share(Inode file, uint64_t& offset) {
  const uint64_t before = blocks_of(file);
  store().punch_hole(file, offset, std::min(kShare, volume::kLargestFile - offset), {});
  const uint64_t left = blocks_of(file);
  blocks_ -= before - left;
  if (left == 0) {
    store().release(file);
    files_.erase(file);
  } else {
    // Looking for the next block may read the disk, so that is done only in a hole.
    offset = left < before ? offset + kShare : store().next_block(file, offset).value();
  }
  return before - left;
}

void Reaper::fields(Reader& reader) {
  reader(files_, blocks_);
  for (const auto& [file, offset] : files_) store().hold(file);
}

Reaper& reaper() {
  static auto* const instance = new Reaper;
  return *instance;
}

}  // namespace understudy::runtime::fs
