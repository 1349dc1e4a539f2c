#include "runtime/fs/truncation.h"

#include "runtime/fs/block_counts.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/saves.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/run_queue.h"
#include "volume/dense.h"

namespace understudy::runtime::fs {
namespace {

using volume::blocks_for;
using volume::kBlockSize;
using volume::kLargestFile;

bool is_in_common_room(uint64_t blocks) {
  return blocks <= reserves().common_room(taken_blocks());
}

uint64_t room_for(const VolumeNode& file) {
  return room_at(file, file.attributes().uid) / kBlockSize;
}

// For new blocks in place of so many shared ones, and of holes.
bool has_room(const VolumeNode& file, uint64_t shared, uint64_t holes = 0) {
  const uint64_t blocks =
      volume::with_index_among(shared, file.attributes().blocks) + volume::with_index(holes);
  return is_in_common_room(blocks) || blocks <= room_for(file);
}

// What was allocated beyond the end is no part of it, unless a save did so from its claim.
uint64_t blocks_of_content(const VolumeNode& file) {
  const Attributes facts = file.attributes();
  const volume::Claim claim = store().claim_of(file.inode());
  return std::min(facts.blocks, std::max(blocks_for(facts.size), claim.whole - claim.left));
}

// A document's runs of zeros may be holes, and its next version have none.
uint64_t holes_in(const VolumeNode& file) {
  const uint64_t covered = blocks_of_content(file) + store().claim_of(file.inode()).left;
  return std::max(blocks_for(file.attributes().size), covered) - covered;
}

// Those for which room is claimed.
struct Holes {
  uint64_t held = 0;
  uint64_t lent = 0;
};

// A file that is mostly holes will hardly be filled, so their room is lent from the start, and
// must leave some for other saves. One that is too large ever to be filled, or has no content to
// lose, must still be emptied.
Holes holes_to_fill(const VolumeNode& file) {
  const Attributes facts = file.attributes();
  const volume::Quota quota = store().quota_at(file.inode(), facts.uid);
  const uint64_t holes = holes_in(file);
  if (holes <= blocks_of_content(file)) {
    if (holes > quota.room().blocks) fail(EDQUOT);
    return {.held = holes};
  }
  const VolumeUse use = server_use();
  const uint64_t blocks = blocks_for(facts.size);
  if (facts.blocks == 0 || facts.size > use.limit + use.used ||
      blocks - std::min(blocks, quota.used.blocks) > quota.limit.blocks)
    return {};
  if (holes > quota.room().blocks) fail(EDQUOT);
  const uint64_t share = store().most_lent() / 2;
  const uint64_t lent = std::min(holes, share - std::min(share, store().usage().lent / kBlockSize));
  if (!has_room(file, 0, holes - lent)) fail(ENOSPC);
  return {.lent = lent};
}

// Where there is room for the most that it can be, the disk need not be read.
int64_t index_for_holes(const VolumeNode& file) {
  const Attributes facts = file.attributes();
  const uint64_t most = volume::most_index_for_holes(facts.blocks, blocks_for(facts.size));
  if (most == 0 ||
      (!store().is_counted(file.inode()) && is_in_common_room(2 * (facts.blocks + most))))
    return most;
  return store().index_for_holes(file.inode());
}

Result cut(Thread& thread, VolumeNode& file, uint64_t size, bool keeps_room,
           std::optional<uint64_t> shared = std::nullopt, uint64_t holes = 0) {
  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({size});
  if (file.is_log()) return 0;
  const Inode inode = file.inode();
  const Attributes before = file.attributes();
  const uint64_t had = blocks_of_content(file) + holes;
  const int64_t index = size == 0 ? store().claim_of(inode).index + index_for_holes(file) : 0;
  const Growth growth(file, before.blocks * kBlockSize);
  if (size == 0 && reaper().wants(inode))
    reaper().take(store().set_content_aside(inode, host.clocks.real()), shared);
  Result result = 0;
  const auto truncate = [&] { result = store().truncate(inode, size, host.clocks.real()); };
  // Once a part has been cut, the call must not fail for the copy of the new last block.
  thread.call.progress > 0 && thread.call.source ? without_limit(truncate) : truncate();
  if (const uint64_t has = file.attributes().blocks; keeps_room && has < had) {
    store().add_claim(inode, had - has, blocks_for(before.size),
                      size == 0 ? index : store().claim_of(inode).index);
    saves().begin(file, had);
  }
  if (file.mapping()) file.mapping()->follow_size();
  return announce_unless_failed(result, file, IN_MODIFY);
}

// For new blocks in place of the range's shared ones, up to `most`, and of so many holes. Returns
// how many are shared, if it had to find out.
std::optional<uint64_t> require_room_to_replace(Thread& thread, VolumeNode& file,
                                                volume::Extent range, uint64_t most,
                                                uint64_t holes) {
  std::optional<uint64_t> shared;
  if (!store().may_share_blocks(file.inode())) {
    shared = 0;
  } else if (!is_in_common_room(volume::with_index(most + holes))) {
    shared = count_shared(thread, file, range, room_for(file));
  }
  if (!has_room(file, std::min(shared.value_or(most), most), holes)) fail(ENOSPC);
  return shared;
}

}  // namespace

void keep_room_to_rewrite(Thread& thread, VolumeNode& file, volume::Extent range, uint64_t holes) {
  const uint64_t added = require_room(file, holes);
  const uint64_t most =
      std::min(std::max(blocks_for(range.length), holes) - holes, file.attributes().blocks);
  const uint64_t shared =
      most > 0 ? require_room_to_replace(thread, file, range, most, added).value_or(most) : 0;
  keep_room(file, range.offset + range.length, added);
  if (shared > 0) keep_room_for_copies(file, std::min(most, shared));
}

Result empty_file(Thread& thread, VolumeNode& file) {
  const Holes holes = holes_to_fill(file);
  const std::optional<uint64_t> shared = require_room_to_replace(
      thread, file, {0, kLargestFile}, file.attributes().blocks, holes.held);
  store().take_from_quotas(file.inode(), holes.held + holes.lent);
  const Result result = cut(thread, file, 0, true, shared, holes.held);
  if (result == 0 && holes.lent > 0) saves().lend_for_holes(file, holes.lent);
  return result;
}

Result set_size(Thread& thread, VolumeNode& file, uint64_t size) {
  if (size > file.attributes().size || !file.has_writers()) return cut(thread, file, size, false);
  const uint64_t shared = store().shared_blocks(file.inode(), size, kLargestFile);
  return cut(thread, file, size, has_room(file, shared));
}

}  // namespace understudy::runtime::fs
