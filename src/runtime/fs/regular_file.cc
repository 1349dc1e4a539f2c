#include "runtime/fs/regular_file.h"

#include <linux/fs.h>
#include <sys/ioctl.h>

#include "runtime/fs/closures.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/neighbours.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/traffic.h"
#include "runtime/fs/truncation.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

// Stands in for a part of a buffer that lies in a mapped file, which may even be this one.
MutableBytes stand_in(size_t size) {
  static Bytes bytes(256 * kKiB);
  return MutableBytes(bytes).first(std::min(size, bytes.size()));
}

Result search(Thread& thread, VolumeNode& file, uint64_t offset, bool for_data) {
  constexpr uint64_t kSearchedBytesPerWork = 8 * kKiB;
  const auto look = [&](uint64_t from, uint64_t most) -> int64_t {
    if (for_data) return store().seek_data(file.inode(), from, most);
    const uint64_t size = file.attributes().size;
    return from < size ? store().seek_hole(file.inode(), from, most) : size;
  };
  thread.call.deadline.reset();
  // Another thread may have given the descriptor to another file.
  const uint64_t from = thread.call.source.get() == &file ? thread.call.progress : offset;
  const int64_t found = look(from, kSearchedAtOnce);
  if (found < 0 || found - from < kSearchedAtOnce || look(found, 1) == found) return found;
  thread.call.source = Ref<Object>(&file);
  thread.call.progress = found;
  charge_work(kSearchedAtOnce / kSearchedBytesPerWork);
  return yield_call(thread);
}

}  // namespace

RegularFile::~RegularFile() {
  if (is_writer_) VolumeNode::from(node())->remove_writer(*this);
}

void RegularFile::count_as_writer(int flags) {
  is_saver_ = (flags & (O_APPEND | O_TRUNC)) != O_APPEND;
  is_sure_ = (flags & O_TRUNC) != 0;
  is_writer_ = true;
  restored();
  old_versions().follow_writers(*VolumeNode::from(node()));
}

void RegularFile::restored() {
  if (is_writer_) VolumeNode::from(node())->add_writer(*this);
}

void RegularFile::follow_emptying(Pid emptier, bool leaves_header) {
  is_sure_ = is_unused();
  if (leaves_header) return;
  is_saver_ = !(flags() & O_APPEND) && position() == 0 && (user_ == 0 || user_ == emptier);
}

Result RegularFile::empty(Thread& thread) {
  VolumeNode& file = *VolumeNode::from(node());
  const bool is_sure = is_unused() || old_versions().serves_handles();
  const Result result = empty_file(thread, file,
                                   !is_writer_ ? Emptier::kNoWriter
                                   : is_sure   ? Emptier::kSaver
                                               : Emptier::kUser);
  is_saver_ |= result == 0;
  old_versions().follow_writers(file);
  return result;
}

Result RegularFile::await_content(Thread& thread, uint64_t start, uint64_t length) {
  const VolumeNode* file = VolumeNode::from(node());
  if (!file) return 0;
  if (const Result parked = file->await_attributes(thread)) return parked;
  const uint64_t size = file->attributes().size;
  const uint64_t end = std::min(start + length, size);
  if (start >= end) return 0;
  const Result parked = await_portion(thread, Portion::of_content(file->inode(), start, end));
  if (parked != 0 && start == 0) neighbours().notice_wait(thread, file->inode());
  read_ahead_.notice(file->inode(), start, end, size);
  return parked;
}

Result RegularFile::read(Thread& thread, Buffers& into, Offset offset) {
  require_open(thread, node());
  user_ = thread.process->pid;
  const uint64_t start = offset.value_or(position());
  if (const Result parked = await_content(thread, start, into.size())) return parked;
  uint64_t total = 0;
  for (bool nears_a_loss = false; !into.empty();) {
    const bool is_paged = guest::is_paged(into.front());
    MutableBytes piece = is_paged ? stand_in(into.front().size()) : into.front();
    if (nears_a_loss)
      piece = piece.first(
          std::min(piece.size(), volume::kBlockSize - (start + total) % volume::kBlockSize));
    size_t count = 0;
    try {
      count = node().read(start + total, piece);
    } catch (const volume::Lost&) {
      if (!std::exchange(nears_a_loss, true)) continue;
      notice("a part of {} is damaged on every replica, and reading it fails with EIO; {}",
             node().path(),
             volume::tag_of(node().key().inode) != 0 && VolumeNode::from(node())
                 ? "drop that snapshot"
                 : "replace or delete that file");
      if (total == 0) return -EIO;
    }
    if (is_paged) std::memcpy(into.front().data(), piece.data(), count);
    into.advance(count);
    total += count;
    if (count < piece.size()) break;
  }
  if (!offset) set_position(start + total);
  if (total > 0) announce(named_node(), IN_ACCESS);
  count_traffic(thread, node(), total);
  return total;
}

Result RegularFile::write(Thread& thread, Buffers& from, Offset offset) {
  if (from.empty()) return 0;
  auto& file = static_cast<VolumeNode&>(node());  // No other kind is opened for writing.
  if (const Result parked = file.await_attributes(thread)) return parked;
  require_open(thread, file);
  user_ = thread.process->pid;
  const uint64_t start = flags() & O_APPEND ? file.attributes().size : offset.value_or(position());
  const uint64_t room = require_size_within_limit(thread, start + 1) - start;
  const uint64_t end = start + std::min(from.size(), room);
  if (const Result parked = file.await_change(thread, start, end)) return parked;
  // Many servers take a short write for a full disk.
  if (reaper().may_free_room() && !has_room_to_write(file, start, end - start) &&
      store().lack_of_room(file.inode()) == -ENOSPC) {
    if (const Result parked = reaper().refuse_or_park(thread); is_blocked(parked)) return parked;
  }
  if (const Result parked = old_versions().prepare_write(thread, file, {start, end - start}))
    return parked;
  drop_privileges_for_write(thread.credentials, file);
  const bool may_save = overwrite_.follow(file, start, end - start);
  std::optional<Growth> growth;
  if (may_save && store().may_share_blocks(file.inode()))
    growth.emplace(file, end - start).allow_copies();

  uint64_t total = 0;
  while (!from.empty() && total < room) {
    MutableBytes piece = from.front().first(std::min(from.front().size(), room - total));
    if (guest::is_paged(piece)) {
      piece = stand_in(piece.size());
      std::memcpy(piece.data(), from.front().data(), piece.size());
    }
    const Result count = file.write(start + total, piece);
    if (count < 0 && total == 0) return count;
    if (count < 0) break;
    from.advance(count);
    total += count;
    if (static_cast<size_t>(count) < piece.size()) break;
  }
  if (!offset) set_position(start + total);
  announce(named_node(), IN_MODIFY);
  count_traffic(thread, node(), total);
  return total;
}

Result RegularFile::seek(Thread& thread, int64_t offset, int whence) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) return OpenFile::seek(thread, offset, whence);
  require_open(thread, node());
  const uint64_t size = node().attributes().size;
  if (offset < 0 || static_cast<uint64_t>(offset) >= size) return -ENXIO;
  Result found = whence == SEEK_DATA ? offset : size;
  if (VolumeNode* file = VolumeNode::from(node()))
    found = search(thread, *file, offset, whence == SEEK_DATA);
  if (found >= 0) set_position(found);
  return found;
}

Result RegularFile::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  if (request == FICLONE || request == FICLONERANGE)
    return clone_file(thread, *this, request, argument);
  if (request != FIONREAD) return File::ioctl(thread, request, argument);
  guest::write(argument, static_cast<int32_t>(node().attributes().size - position()));
  return 0;
}

uint64_t require_size_within_limit(Thread& thread, uint64_t size) {
  const uint64_t limit = thread.process->limits[RLIMIT_FSIZE].soft;
  if (size > limit) send_signal(thread, {.number = SIGXFSZ});
  const uint64_t largest = std::min(limit, volume::kLargestFile);
  if (size > largest) fail(EFBIG);
  return largest;
}

}  // namespace understudy::runtime::fs
