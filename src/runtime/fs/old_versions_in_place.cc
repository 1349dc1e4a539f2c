// A program may save a file by overwriting it from its start. A database makes the same calls, and
// copying what they replace takes time, so that is done only near a limit, and only for as long as
// the writes go on in order. See journal/saves-in-place.md.
#include <sys/stat.h>

#include "runtime/fs/growth.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/host/host.h"
#include "runtime/kernel/run_queue.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;

// A limit is near if it leaves less than this, besides the file's own length.
constexpr uint64_t kNear = kGiB;
// A server's threads may carry out so many of a client's writes in another order.
constexpr uint64_t kMostWritesAhead = 64;
constexpr uint64_t kCopiedAtOnce = kMiB;

bool is_near_a_limit(const VolumeNode& file) {
  const Attributes facts = file.attributes();
  const uint64_t room = std::min(reserves().common_room(taken_blocks()),
                                 store().quota_at(file.inode(), facts.uid).room().blocks);
  return room < volume::blocks_for(kNear + facts.size);
}

}  // namespace

Result OldVersions::prepare_write(Thread& thread, const VolumeNode& file,
                                  volume::Extent range) try {
  const Inode inode = file.inode();
  const Save* save = saves_.find(inode);
  // A save that is under way may go back to its header.
  if (range.offset == 0 && (!save || save->is_full() || !saves_.is_under_way(inode)) &&
      file.attributes().size > 0 && !file.mapping() && is_near_a_limit(file) &&
      has_room_to_write(file, 0, 1)) {
    begin_in_place(file);
    save = saves_.find(inode);
  }
  if (!save || !save->copy) return 0;
  thread.call.deadline.reset();
  if (range.offset > save->copy->done + kMostWritesAhead * range.length) {
    abandon_copy(inode);
    return 0;
  }
  const bool fits = has_room_to_write(file, range.offset, range.length);
  return copy_some(thread, file, fits ? range.offset + range.length : save->copy->length);
} catch (const volume::Lost&) {
  abandon_copy(file.inode());
  return 0;
}

void OldVersions::begin_in_place(const VolumeNode& file) {
  const Inode inode = file.inode();
  abandon_copy(inode);
  const Keeping keeping = keeping_of(file, true);
  if (keeping == Keeping::kNothingToKeep) return;
  const Attributes facts = file.attributes();
  std::optional<Save::Copy> copy;
  Version version = as_version(file);
  if (keeping == Keeping::kPossible) {
    without_limit([&] {
      version.inode = checked(store().create_unnamed({.mode = S_IFREG}, host.clocks.real()));
      store().hold(version.inode);
      blocks_.add(version.inode, 0);
    });
    note_written(Portion::of_inode(version.inode));
    version.blocks = facts.blocks;
    version.fingerprint.reset();  // No equal one may give way to it before it is whole.
    add(file, Save::kContent, version);
    copy = {version.inode, 0, facts.size};
  }
  edit(inode, [&](Save& save) {
    save.has_lost |= !copy;
    save.copy = copy;
    save.progress = {
        .expected = facts.size, .is_retry = save.progress.was_refused, .is_in_place = true};
    follow(file, save);
  });
}

// Holes stay holes, and so do blocks that were only allocated.
Result OldVersions::copy_some(Thread& thread, const VolumeNode& file, uint64_t end) {
  const Inode inode = file.inode();
  Save::Copy copy = *saves_.find(inode)->copy;
  end = std::min(volume::blocks_for(end) * kBlockSize, copy.length);
  if (copy.done >= end) return 0;
  const uint64_t stop = std::min(end, copy.done + kCopiedAtOnce);
  if (const Result parked = await_portion(thread, Portion::of_content(inode, copy.done, stop)))
    return parked;
  static Bytes buffer(kCopiedAtOnce);
  const MutableBytes piece = MutableBytes(buffer).first(stop - copy.done);
  file.read(copy.done, piece);
  charge_bytes(piece.size());
  const bool is_blank = std::ranges::all_of(piece, [](uint8_t byte) { return byte == 0; });
  without_limit([&] {
    if (!is_blank) checked(store().write(copy.version, copy.done, piece, host.clocks.real()));
    checked(store().truncate(copy.version, stop, host.clocks.real()));
    blocks_.add(copy.version, 0);
  });
  note_written(Portion::of_content(copy.version, copy.done, stop));
  copy.done = stop;
  if (is_blank && stop < end) {
    const uint64_t next = store().next_block(inode, stop).value_or(end);
    copy.done = std::max(stop, std::min(next, (end - 1) / kBlockSize * kBlockSize));
  }
  const bool is_whole = copy.done == copy.length;
  if (is_whole && store().attributes(copy.version).blocks == 0) {
    abandon_copy(inode);  // It is a new file, whose room was allocated first.
    return 0;
  }
  edit(inode, [&](Save& save) { save.copy = is_whole ? std::nullopt : std::optional(copy); });
  return copy.done < end ? yield_call(thread) : 0;
}

// The file is changed otherwise than a save in place would change it.
void OldVersions::abandon_copy(Inode file) {
  const Save* save = saves_.find(file);
  if (!save || !save->copy) return;
  const Inode version = save->copy->version;
  take_out(file, version, false);
  drop(version);
  if (saves_.find(file)->versions.empty() && !saves_.find(file)->has_lost) forget(file);
}

}  // namespace understudy::runtime::fs
