#include "runtime/fs/reaper.h"

#include <sys/stat.h>

#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/store.h"
#include "runtime/host/host.h"
#include "runtime/kernel/thread.h"
#include "volume/dense.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

// About half a millisecond's work.
constexpr uint64_t kShare = 64 * kMiB;
constexpr uint64_t kBytesPerFile = 256 * kKiB;
// If files are removed faster than the disk reads, small ones then wait for it.
constexpr size_t kMostFiles = 16384;
// Blocks that others may need are looked at one by one, which takes so many times as long.
constexpr uint64_t kCostOfSharing = 16;
// Removing clones frees next to nothing, and others may go on doing so.
constexpr Duration kLongestVainWait = 1s;
constexpr size_t kVersionsInAnEntry = 256;

uint64_t blocks_of(Inode file) {
  return volume::with_index(store().attributes(file).blocks);
}

uint64_t cost_of(Inode file) {
  return store().is_plain(file) && !store().is_as_in_snapshot(file) ? 1 : kCostOfSharing;
}

uint64_t end_of_share(Inode file, uint64_t offset) {
  return std::min(offset + kShare / cost_of(file), volume::kLargestFile);
}

bool trace_share(Inode file, uint64_t offset, const IsAtHand& is_at_hand) try {
  const volume::Attributes facts = store().attributes(file);
  if (S_ISDIR(facts.mode)) return is_at_hand(Portion::of_index(file, 0, 1));
  if (facts.size <= kBlockSize && facts.blocks <= 1) return true;
  const uint64_t end =
      std::min(end_of_share(file, offset), facts.size > offset ? facts.size : UINT64_MAX);
  return store().trace_change(file, offset, end, is_at_hand);
} catch (const volume::Lost&) {
  return true;
}

bool is_ready_to_sort(Inode version) try {
  return store().trace_inode(version, is_warm_or_wanted);
} catch (const volume::Lost&) {
  return true;
}

}  // namespace

bool Reaper::wants(Inode file) const {
  if (!store().is_intact(file)) return false;
  const uint64_t blocks = store().attributes(file).blocks;
  if (blocks * kBlockSize * cost_of(file) > kShare) return true;
  const auto is_warm = [](const Portion& portion) {
    return warm_set().cold_part(portion).count == 0;
  };
  return blocks > 1 && files_.size() < kMostFiles && !trace_share(file, 0, is_warm);
}

void Reaper::take(Inode file, std::optional<uint64_t> shared) {
  store().hold(file);
  store().set_earmark(file, std::nullopt);
  store().stop_counting(file);
  if (store().is_plain(file)) shared = 0;
  const uint64_t blocks = store().attributes(file).blocks;
  const uint64_t promised =
      shared ? blocks_of(file) - volume::with_index_among(*shared, blocks) : 0;
  files_[file] = {.promised = promised};
  without_limit([&] { blocks_ += promised; });
  trace_share(file, 0, is_warm_or_wanted);
}

bool Reaper::has_work() const {
  return !files_.empty() || !store().history().unsorted.empty();
}

bool Reaper::may_free_room() const {
  return has_work() || old_versions().blocks().may_free_room();
}

void Reaper::end_entry() {
  if (!files_.empty()) free_files();
  sort_versions();
  waiters_.wake_all();
}

Result Reaper::refuse_or_park(Thread& thread) {
  CallState& call = thread.call;
  if (call.fewest_taken == 0 || taken_blocks() < call.fewest_taken) {
    call.fewest_taken = taken_blocks();
    call.room_grew = host.clocks.monotonic();
  }
  old_versions().blocks().count_anew();
  const bool has_hope =
      may_free_room() && host.clocks.monotonic() - call.room_grew < kLongestVainWait;
  return has_hope ? block_on(thread, waiters_, kBlockedNoSignals) : -ENOSPC;
}

bool Reaper::hurry() {
  if (!has_work()) return false;
  if (uint64_t work = 0; !files_.empty()) {
    free_next(work);
    allow_common_room();
  } else if (const std::optional<Inode> unseen = store().sort_version()) {
    take(*unseen);
  }
  return true;
}

void Reaper::free_files() {
  for (uint64_t work = 0; !files_.empty(); free_next(work)) {
    const auto& [file, doomed] = *files_.begin();
    if (work >= kShare) {
      want_portion(Portion::of_inode(file));  // Which brings the next entry.
      break;
    }
    if (store().is_intact(file) && !trace_share(file, doomed.offset, is_warm_or_wanted)) break;
  }
  allow_common_room();
}

// Takes what dropped snapshots held. Freeing brings further entries for as long as there are files.
void Reaper::sort_versions() {
  const std::vector<Inode>& unsorted = store().history().unsorted;
  if (files_.size() >= kVersionsInAnEntry) return;
  for (size_t step = 0; step < kVersionsInAnEntry && !unsorted.empty(); ++step) {
    const Inode next = unsorted.back();
    if (!is_ready_to_sort(next)) return;
    if (step == 0) want_portion(Portion::of_inode(next));  // For the next entry.
    if (const std::optional<Inode> unseen = store().sort_version()) take(*unseen);
  }
}

void Reaper::free_next(uint64_t& work) {
  auto& [file, doomed] = *files_.begin();
  const uint64_t before = store().usage().bytes;
  if (store().is_intact(file) && free_share(file, doomed, work)) {
    const uint64_t freed = (before - std::min(before, store().usage().bytes)) / kBlockSize;
    const uint64_t given = std::min(freed, doomed.promised);
    doomed.promised -= given;
    blocks_ -= given;
    return;
  }
  blocks_ -= doomed.promised;
  store().release(file);
  files_.erase(files_.begin());
}

// Returns whether there is another.
bool Reaper::free_share(Inode file, Doomed& doomed, uint64_t& work) {
  work += kBytesPerFile;
  if (!S_ISREG(store().mode_of(file))) return false;
  const uint64_t before = blocks_of(file);
  const uint64_t end = end_of_share(file, doomed.offset);
  const uint64_t cost = cost_of(file);
  store().punch_hole(file, doomed.offset, end - doomed.offset, {});
  const uint64_t left = blocks_of(file);
  // Looking for the next block may read the disk, so that is done only in a hole.
  const std::optional<uint64_t> next =
      left > 0 && left < before && end < volume::kLargestFile ? end : store().next_block(file, end);
  // A version's count leaves out the holes that it marks.
  work += next && left == 0 ? kShare : (before - left) * kBlockSize * cost;
  doomed.offset = next.value_or(0);
  return next.has_value();
}

void Reaper::fields(Reader& reader) {
  reader(files_, blocks_, waiters_);
  for (const auto& [file, doomed] : files_) store().hold(file);
}

Reaper& reaper() {
  static auto* const instance = new Reaper;
  return *instance;
}

}  // namespace understudy::runtime::fs
