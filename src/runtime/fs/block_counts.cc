#include "runtime/fs/block_counts.h"

#include "runtime/fs/parking.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime::fs {
namespace {

using volume::blocks_for;
using volume::kBlockSize;
using volume::kLargestFile;

constexpr uint64_t kCountedAtOnce = 32 * kMiB;
constexpr int kHolesAtOnce = 16;
// Looking at a block takes as long as copying so many bytes.
constexpr uint64_t kCostOfCounting = 256;

using Sharings = std::pair<uint64_t, std::optional<volume::SnapshotNumber>>;

Sharings sharings_of(const VolumeNode& file) {
  const volume::History& history = store().history();
  return {file.times_shared(), history.last_within(0, history.next)};
}

struct Progress {
  uint64_t offset = 0;
  uint64_t count = 0;
};

struct Counts : Saved<Counts, Object> {
  static constexpr std::string_view kKind = "counts of blocks";

  void fields(auto& archive) { archive(file, sharings, shared, holes); }

  Ref<VolumeNode> file;
  Sharings sharings;
  Progress shared;
  Progress holes;
};

Counts& counts_of(Thread& thread, VolumeNode& file) {
  thread.call.deadline.reset();
  if (!thread.call.count) thread.call.count = make<Counts>();
  auto& counts = static_cast<Counts&>(*thread.call.count);
  if (counts.file.get() != &file) counts.shared = counts.holes = {};
  counts.file = Ref<VolumeNode>(&file);
  return counts;
}

void let_others_run(Thread& thread) {
  charge_bytes(kCountedAtOnce / kBlockSize * kCostOfCounting);
  checked(yield_call(thread));
}

// Up to its last block.
bool is_dense(Inode file) {
  return store().attributes(file).blocks * kBlockSize == store().end_of_blocks(file);
}

bool has_no_holes(Inode file) {
  return std::cmp_equal(store().seek_hole(file, 0, 1), store().attributes(file).size);
}

// Of the blocks that the bytes [start, end) touch.
uint64_t holes_between(Inode file, uint64_t start, uint64_t end) {
  uint64_t holes = blocks_for(end) - start / kBlockSize;
  for (auto at = store().next_block(file, start); at && *at < end;
       at = store().next_block(file, *at + kBlockSize)) {
    --holes;
  }
  return holes;
}

// The first run of content in [start, end). If there is none, it is empty, and may lie further on.
std::pair<uint64_t, uint64_t> next_run(Filling filling, uint64_t start, uint64_t end) {
  if (filling.source == 0) return {start, end};
  const int64_t data = store().seek_data(filling.source, filling.offset + start, end - start);
  const uint64_t first = data < 0 ? kLargestFile : data - filling.offset;
  if (first >= end) return {first, first};
  return {first,
          std::min(end, store().seek_hole(filling.source, data, end - first) - filling.offset)};
}

}  // namespace

// Other threads may change it meanwhile, but only a snapshot or a clone can raise the count. All
// are then taken to be shared.
uint64_t count_shared(Thread& thread, VolumeNode& file, volume::Extent range, uint64_t enough) {
  Counts& counts = counts_of(thread, file);
  uint64_t& offset = counts.shared.offset;
  uint64_t& count = counts.shared.count;
  const uint64_t blocks = file.attributes().blocks;
  if (offset == 0) counts.sharings = sharings_of(file);
  if (counts.sharings != sharings_of(file)) counts.shared = {kLargestFile, blocks};
  const uint64_t last = range.offset + range.length;
  offset = std::max(offset, range.offset);
  for (int holes = 0; offset < last && count <= enough; ++holes) {
    const bool is_small = blocks * kBlockSize <= kCountedAtOnce;
    const uint64_t end = is_small ? last : std::min(last, offset + kCountedAtOnce);
    file.await_erasure(thread, offset, std::min(end, offset + kCountedAtOnce));
    count += store().shared_blocks(file.inode(), offset, end);
    offset = end == last ? last : store().next_block(file.inode(), end).value_or(last);
    if (offset < last && (offset == end || holes == kHolesAtOnce)) let_others_run(thread);
  }
  return std::exchange(counts.shared, {}).count;
}

uint64_t count_holes(Thread& thread, VolumeNode& file, volume::Extent range, Filling filling) {
  if (is_dense(file.inode()) && (filling.source == 0 || has_no_holes(filling.source))) {
    const uint64_t end = blocks_for(range.offset + range.length);
    return end - std::clamp(file.attributes().blocks, range.offset / kBlockSize, end);
  }
  if (file.attributes().blocks == 0 && range.length == store().attributes(filling.source).size)
    return std::min(store().attributes(filling.source).blocks, blocks_for(range.length));
  auto& [done, count] = counts_of(thread, file).holes;
  while (done < range.length) {
    const uint64_t at = range.offset + done;
    file.await_erasure(thread, at, at + std::min(kCountedAtOnce, range.length - done));
    const uint64_t empty =
        std::max(at, store().next_block(file.inode(), at).value_or(kLargestFile)) - at;
    const uint64_t end =
        std::min(range.length, done + (filling.source == 0 ? empty : 0) + kCountedAtOnce);
    if (filling.source != 0) {
      const auto trace = [&, from = filling.offset + done](const IsAtHand& is_at_hand) {
        return store().trace_sharing(filling.source, from, filling.offset + end, is_at_hand);
      };
      checked(await_traced(thread, trace));
    }
    while (done < end) {
      const auto [first, last] = next_run(filling, done, end);
      if (first < last)
        count += holes_between(file.inode(), range.offset + first, range.offset + last);
      done = last;
    }
    if (done < range.length) let_others_run(thread);
  }
  return count;
}

}  // namespace understudy::runtime::fs
