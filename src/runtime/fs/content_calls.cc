// Calls on a file's content, other than reading and writing.
#include "runtime/fs/block_counts.h"
#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/store.h"
#include "runtime/fs/truncation.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime::fs {
namespace {

// A call that adds or frees more than this does so in shares, of half a millisecond each. Other
// threads run in between, and see how far it has come.
constexpr uint64_t kShare = 64 * kMiB;
// Asking whether a range is cold takes time for its holes too.
constexpr uint64_t kMostAwaited = 16 * kGiB;
constexpr uint64_t kIndexedBytesPerWork = 8 * kKiB;

bool is_large(const VolumeNode& file) {
  return store().attributes(file.inode()).blocks * volume::kBlockSize > kShare;
}

// The call then goes on with that file, whatever has become of its name or descriptor.
Result after_others(Thread& thread, VolumeNode& file) {
  charge_work(kShare / kIndexedBytesPerWork);
  thread.call.source = Ref<Object>(&file);
  return yield_call(thread);
}

VolumeNode* unfinished_file(Thread& thread) {
  if (thread.call.source) thread.call.deadline.reset();
  auto* file = dynamic_cast<VolumeNode*>(thread.call.source.get());
  if (file) require_open(thread, *file);
  return file;
}

// As fallocate(2), for the next share of a range that has been checked.
Result change_range(Thread& thread, VolumeNode& file, int mode, uint64_t offset, uint64_t end) {
  const bool keep_size = mode & FALLOC_FL_KEEP_SIZE;
  const bool punches = mode & FALLOC_FL_PUNCH_HOLE;
  const uint64_t start = std::max(offset, thread.call.progress);
  const bool is_last = end - start <= kShare || (punches && !is_large(file));
  const uint64_t stop = is_last ? end : (start / kShare + 1) * kShare;
  file.await_erasure(thread, start, std::min(stop, start + kMostAwaited));
  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({static_cast<uint64_t>(mode), start, stop});
  const uint64_t length = stop - start;
  Result result = 0;
  const auto change = [&] {
    result = punches                         ? file.punch_hole(start, length)
             : (mode & FALLOC_FL_ZERO_RANGE) ? file.zero_range(start, length, keep_size)
                                             : file.allocate(start, length, keep_size);
  };
  // Once a part has gone, the call must not fail for the copy of its last block.
  punches&& start > offset ? without_limit(change) : change();
  if ((mode & FALLOC_FL_ZERO_RANGE) && is_last && start > offset) keep_room_for_copies(file, 0);
  const uint64_t next =
      punches && !is_last ? store().next_block(file.inode(), stop).value_or(end) : stop;
  if (result < 0 || next >= end) return announce_unless_failed(result, file, IN_MODIFY);
  thread.call.progress = next;
  return after_others(thread, file);
}

// A length of zero reaches to the end.
void will_need(const OpenFile& file, uint64_t offset, uint64_t length) {
  const VolumeNode* node = VolumeNode::from(file.node());
  if (!node || !node->is_regular()) return;
  const uint64_t size = node->attributes().size;
  if (offset >= size) return;
  read_content_ahead(node->inode(), offset,
                     length == 0 ? size : offset + std::min(length, size - offset));
}

Result resize(Thread& thread, VolumeNode& file, uint64_t size) {
  thread.call.deadline.reset();
  if (size == 0) return empty_file(thread, file, Emptier::kNoWriter);
  if (!thread.call.source && cut_to_header(thread, file, size)) return 0;
  const uint64_t before = file.attributes().size;
  if (size > before) require_size_within_limit(thread, size);
  uint64_t end = size <= before && is_large(file) ? store().end_of_blocks(file.inode()) : 0;
  // Another thread may keep writing at the old end.
  if (thread.call.source) end = std::min(end, thread.call.progress);
  const uint64_t next = end > size + kShare ? end - kShare : size;
  if (next < before) file.await_erasure(thread, next, next + kMostAwaited);
  if (next == size) return set_size(thread, file, size);
  checked(next < before ? set_size(thread, file, next) : file.punch_hole(next, kShare));
  thread.call.progress = next;
  return after_others(thread, file);
}

}  // namespace

Result sys_truncate(Thread& thread, Address path, int64_t size) {
  if (size < 0) return -EINVAL;
  if (VolumeNode* file = unfinished_file(thread)) return resize(thread, *file, size);
  const Place place = resolve_existing(thread, AT_FDCWD, path, {});
  if (!place.node->is_regular()) return place.node->is_directory() ? -EISDIR : -EINVAL;
  require_writable(place);
  require_access(thread.credentials, *place.node, W_OK);
  require_not_running(*place.node);
  return resize(thread, *writable_node(thread, place), size);
}

Result sys_ftruncate(Thread& thread, int descriptor, int64_t size) {
  if (size < 0) return -EINVAL;
  if (VolumeNode* node = unfinished_file(thread)) return resize(thread, *node, size);
  OpenFile& file = open_file_at(thread, descriptor, EINVAL);
  VolumeNode* node = VolumeNode::from(file.node());
  if (!node || !node->is_regular() || !file.may_write()) return -EINVAL;
  auto* emptier = size == 0 ? dynamic_cast<RegularFile*>(&file) : nullptr;
  if (!emptier) return resize(thread, *node, size);
  thread.call.deadline.reset();
  return emptier->empty(thread);
}

Result sys_fallocate(Thread& thread, int descriptor, int mode, int64_t offset, int64_t length) {
  const uint64_t end = static_cast<uint64_t>(offset) + length;
  if (VolumeNode* node = unfinished_file(thread))
    return change_range(thread, *node, mode, offset, end);
  const OpenFile& file = open_file_at(thread, descriptor, ESPIPE);
  if (offset < 0 || length <= 0) return -EINVAL;
  const bool keep_size = mode & FALLOC_FL_KEEP_SIZE;
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  const bool punches = action == FALLOC_FL_PUNCH_HOLE && keep_size;
  if (action != 0 && action != FALLOC_FL_ZERO_RANGE && !punches) return -EOPNOTSUPP;
  if (!file.may_write()) return -EBADF;
  VolumeNode* node = VolumeNode::from(file.node());
  if (!node) return -ENODEV;
  if (end > volume::kLargestFile) return -EFBIG;
  if (!keep_size && end > node->attributes().size) require_size_within_limit(thread, end);
  if (!punches && end - offset > kShare && !node->is_log()) {
    const uint64_t first = offset - offset % volume::kBlockSize;
    const uint64_t holes = count_holes(thread, *node, {first, end - first});
    if (action == FALLOC_FL_ZERO_RANGE) {
      keep_room_to_rewrite(thread, *node, {first, end - first}, holes);
    } else {
      keep_room(*node, end, require_room(*node, holes));
    }
  }
  return change_range(thread, *node, mode, offset, end);
}

Result sys_fsync(Thread& thread, int descriptor) {
  const Node& node = open_file_at(thread, descriptor, EINVAL).node();
  return node.key().device == Device::kMadeUp ? -EINVAL : 0;
}

Result sys_syncfs(Thread& thread, int descriptor) {
  return find_file(thread, descriptor) ? 0 : -EBADF;
}

Result sys_sync_file_range(Thread& thread, int descriptor, int64_t offset, int64_t length,
                           uint32_t flags) {
  constexpr uint32_t kKnown =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  open_file_at(thread, descriptor, ESPIPE);
  return offset < 0 || length < 0 || (flags & ~kKnown) ? -EINVAL : 0;
}

Result sys_fadvise64(Thread& thread, int descriptor, int64_t offset, int64_t length, int advice) {
  const OpenFile& file = open_file_at(thread, descriptor, ESPIPE);
  if (length < 0 || advice < POSIX_FADV_NORMAL || advice > POSIX_FADV_NOREUSE) return -EINVAL;
  if (advice == POSIX_FADV_WILLNEED) will_need(file, offset, length);
  return 0;
}

Result sys_readahead(Thread& thread, int descriptor, int64_t offset, size_t length) {
  const OpenFile& file = open_file_at(thread, descriptor, EINVAL);
  if (!file.may_read()) return -EBADF;
  will_need(file, offset, length);
  return file.node().is_regular() ? 0 : -EINVAL;
}

}  // namespace understudy::runtime::fs
