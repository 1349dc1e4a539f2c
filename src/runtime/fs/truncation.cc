#include "runtime/fs/truncation.h"

#include "runtime/fs/block_counts.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/reaper.h"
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

// The error, if any.
int lack_of_room_for(const VolumeNode& file, uint64_t shared, uint64_t holes) {
  if (holes > store().quota_at(file.inode(), file.attributes().uid).room().blocks) return EDQUOT;
  return has_room(file, shared, holes) ? 0 : ENOSPC;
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

// Its blocks go to an old version, or to the reaper, or stay to be freed at once.
void set_aside(VolumeNode& file, std::optional<uint64_t> shared, bool keeps_bytes) {
  if (keeps_bytes) return old_versions().keep(file, shared);
  if (reaper().wants(file.inode()))
    reaper().take(store().set_content_aside(file.inode(), host.clocks.real()), shared);
}

Result cut(Thread& thread, VolumeNode& file, uint64_t size) {
  Result result = 0;
  const auto truncate = [&] { result = store().truncate(file.inode(), size, host.clocks.real()); };
  // Once a part has been cut, the call must not fail for the copy of the new last block.
  thread.call.progress > 0 && thread.call.source ? without_limit(truncate) : truncate();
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
  keep_room_for_copies(file, 0);  // A call that has parked begins again.
  const uint64_t added = require_room(file, holes);
  const uint64_t most =
      std::min(std::max(blocks_for(range.length), holes) - holes, file.attributes().blocks);
  const uint64_t shared =
      most > 0 ? require_room_to_replace(thread, file, range, most, added).value_or(most) : 0;
  keep_room(file, range.offset + range.length, added);
  if (shared > 0) keep_room_for_copies(file, std::min(most, shared));
}

Result empty_file(Thread& thread, VolumeNode& file, bool by_saver) {
  const Inode inode = file.inode();
  const Attributes before = file.attributes();
  // Shared blocks stay on the volume's account, so emptying frees nothing that the save could use.
  const std::optional<uint64_t> shared =
      require_room_to_replace(thread, file, {0, kLargestFile}, before.blocks, 0);
  const uint64_t content = blocks_of_content(file);
  // A file that is mostly holes is rather a disk image, and would keep others out of empty room.
  const uint64_t holes = holes_in(file) <= content ? holes_in(file) : 0;
  const int lack = holes == 0 ? 0 : lack_of_room_for(file, shared.value_or(before.blocks), holes);
  const bool is_worth_keeping = old_versions().is_worth_keeping(file);
  const bool may_keep_room = by_saver || file.has_writers();
  const bool keeps_bytes = is_worth_keeping && old_versions().has_room_for(file, may_keep_room);
  if (lack != 0 && is_worth_keeping && !keeps_bytes) fail(lack);

  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({0});
  if (file.is_log()) return 0;
  const int64_t index = store().claim_of(inode).index + index_for_holes(file);
  const Growth growth(file, before.blocks * kBlockSize);
  set_aside(file, shared, keeps_bytes);
  checked(cut(thread, file, 0));
  file.tell_writers_of_emptying();
  old_versions().note_emptied(file);
  if (!by_saver && !file.has_savers()) {
    end_claim(file, false);
  } else if (content > 0) {
    store().add_claim(inode, content + (lack == 0 ? holes : 0), blocks_for(before.size), index);
  }
  return 0;
}

Result set_size(Thread& thread, VolumeNode& file, uint64_t size, bool keeps_room) {
  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({size});
  if (file.is_log()) return 0;
  const Inode inode = file.inode();
  const Attributes before = file.attributes();
  const uint64_t had = blocks_of_content(file);
  keeps_room = keeps_room && size < before.size && file.has_savers() &&
               has_room(file, store().shared_blocks(inode, size, kLargestFile));
  const Growth growth(file, before.blocks * kBlockSize);
  const Result result = cut(thread, file, size);
  if (const uint64_t has = file.attributes().blocks; keeps_room && has < had)
    store().add_claim(inode, had - has, blocks_for(before.size), store().claim_of(inode).index);
  return result;
}

}  // namespace understudy::runtime::fs
