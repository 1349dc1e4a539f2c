#include "runtime/fs/truncation.h"

#include "runtime/fs/block_counts.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"
#include "volume/dense.h"

namespace understudy::runtime::fs {
namespace {

using Keeping = OldVersions::Keeping;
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

// What was allocated beyond the end is no part of it, unless a save did so from its earmark.
uint64_t blocks_of_content(const VolumeNode& file) {
  const Attributes facts = file.attributes();
  const volume::Earmark earmark = store().earmark_of(file.inode());
  return std::min(facts.blocks, std::max(blocks_for(facts.size), earmark.whole - earmark.left));
}

// A document's runs of zeros may be holes, and its next version have none.
uint64_t holes_in(const VolumeNode& file) {
  const uint64_t covered = blocks_of_content(file) + store().earmark_of(file.inode()).left;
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

// How many of the range's blocks are shared, unless there is room for `most` and `holes` anyway.
std::optional<uint64_t> count_shared_if_tight(Thread& thread, VolumeNode& file,
                                              volume::Extent range, uint64_t most, uint64_t holes) {
  if (!store().may_share_blocks(file.inode())) return 0;
  if (is_in_common_room(volume::with_index(most + holes))) return std::nullopt;
  return count_shared(thread, file, range, room_for(file));
}

// For new blocks in place of the range's shared ones, up to `most`, and of so many holes. Returns
// how many are shared, if it had to find out.
std::optional<uint64_t> require_room_to_replace(Thread& thread, VolumeNode& file,
                                                volume::Extent range, uint64_t most,
                                                uint64_t holes) {
  const std::optional<uint64_t> shared = count_shared_if_tight(thread, file, range, most, holes);
  if (!has_room(file, std::min(shared.value_or(most), most), holes)) fail(ENOSPC);
  return shared;
}

// It is left with `header`. It can keep its room only if it `fits`: there is room to replace its
// `shared` blocks.
void begin_save(Thread& thread, VolumeNode& file, Emptier emptier, std::optional<uint64_t> shared,
                ByteView header, bool fits) {
  const bool by_writer = emptier != Emptier::kNoWriter;
  const Inode inode = file.inode();
  const Attributes before = file.attributes();
  const uint64_t content = blocks_of_content(file);
  // A file that is mostly holes is rather a disk image, and would keep others out of empty room.
  const uint64_t holes = holes_in(file) <= content ? holes_in(file) : 0;
  const int lack = holes == 0 ? 0 : lack_of_room_for(file, shared.value_or(before.blocks), holes);
  const Keeping keeping =
      old_versions().keeping_of(file, fits && (by_writer || file.has_writers()));
  if (lack != 0 && keeping == Keeping::kNoRoom && header.empty() && emptier != Emptier::kUser)
    fail(lack);

  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({header.size()});
  if (file.is_log()) return;
  const int64_t index = store().earmark_of(inode).index + index_for_holes(file);
  const uint64_t left = !header.empty() && store().next_block(inode, 0) == 0 ? 1 : 0;
  const Growth growth(file, before.blocks * kBlockSize);
  set_aside(file, shared, keeping == Keeping::kPossible);
  if (left > 0) {
    without_limit([&] { checked(store().write(inode, 0, header, host.clocks.real())); });
    note_written(Portion::of_content(inode, 0, header.size()));
  }
  checked(cut(thread, file, header.size()));
  file.tell_writers_of_emptying(thread.process->pid, !header.empty());
  old_versions().note_emptied(file, keeping, header);
  if (!fits || (!by_writer && !file.has_savers())) {
    end_earmark(file, false);
  } else if (content > left) {
    store().add_earmark(inode, content - left + (lack == 0 ? holes : 0), blocks_for(before.size),
                        index);
  }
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

Result empty_file(Thread& thread, VolumeNode& file, Emptier emptier) try {
  // Shared blocks stay on the volume's account, so emptying frees nothing that the save could use.
  const uint64_t blocks = file.attributes().blocks;
  const auto shared = count_shared_if_tight(thread, file, {0, kLargestFile}, blocks, 0);
  const bool fits = has_room(file, std::min(shared.value_or(blocks), blocks));
  if (!fits && emptier != Emptier::kUser) fail(ENOSPC);
  // The count stops once it is too high.
  begin_save(thread, file, emptier, fits ? shared : std::nullopt, {}, fits);
  return 0;
} catch (const CallEnded& ended) {
  // Samba has removed the file's streams by now.
  if (ended.result == -ENOSPC || ended.result == -EDQUOT)
    old_versions().rescue(file.inode(), OldVersions::Refused::kEmptying);
  throw;
}

// Unlike an emptying, this may also be the end of a save in place, so it is never refused.
bool cut_to_header(Thread& thread, VolumeNode& file, uint64_t size) {
  const Attributes before = file.attributes();
  if (size > kBlockSize || size >= before.size || !store().is_intact(file.inode(), 0, size))
    return false;
  checked(await_portion(thread, Portion::of_content(file.inode(), 0, size)));
  const std::optional<uint64_t> shared =
      count_shared_if_tight(thread, file, {0, kLargestFile}, before.blocks, 0);
  if (!has_room(file, std::min(shared.value_or(before.blocks), before.blocks))) return false;
  Bytes header(size);
  file.read(0, header);
  begin_save(thread, file, Emptier::kNoWriter, shared, header, true);
  return true;
}

Result set_size(Thread& thread, VolumeNode& file, uint64_t size) {
  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({size});
  if (file.is_log()) return 0;
  const Growth growth(file, file.attributes().blocks * kBlockSize);
  const Result result = cut(thread, file, size);
  if (result == 0) old_versions().note_change(file.inode(), 0, {size});
  return result;
}

}  // namespace understudy::runtime::fs
