// Calls on a file's content, other than reading and writing.
#include "runtime/fs/calls.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime::fs {
namespace {

constexpr size_t kMostCopiedAtOnce = kMiB;

Result resize(Thread& thread, VolumeNode& file, uint64_t size) {
  if (size > file.attributes().size) require_size_within_limit(thread, size);
  if (size > 0 && size < file.attributes().size) file.await_erasure(thread, size, UINT64_MAX);
  drop_privileges_for_write(thread.credentials, file);
  file.digest_change({size});
  return file.truncate(size);
}

OpenFile& regular_file_at(Thread& thread, int descriptor) {
  OpenFile& file = open_file_at(thread, descriptor, EINVAL);
  if (!file.node().is_regular()) fail(file.node().is_directory() ? EISDIR : EINVAL);
  return file;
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

// Where copy_file_range starts in one of its files.
uint64_t start_of_copy(const OpenFile& file, Address offset) {
  if (offset == 0) return file.position();
  guest::writable(offset, sizeof(int64_t));
  const auto start = guest::read<int64_t>(offset);
  if (start < 0) fail(EINVAL);
  return start;
}

void end_copy(Thread& thread, OpenFile& file, Address offset, uint64_t end) {
  if (offset == 0) {
    file.seek(thread, end, SEEK_SET);
  } else {
    guest::write(offset, end);
  }
}

}  // namespace

Result sys_truncate(Thread& thread, Address path, int64_t size) {
  if (size < 0) return -EINVAL;
  const Place place = resolve_existing(thread, AT_FDCWD, path, {});
  if (!place.node->is_regular()) return place.node->is_directory() ? -EISDIR : -EINVAL;
  require_writable(place);
  require_access(thread.credentials, *place.node, W_OK);
  require_not_running(*place.node);
  return resize(thread, *writable_node(thread, place), size);
}

Result sys_ftruncate(Thread& thread, int descriptor, int64_t size) {
  if (size < 0) return -EINVAL;
  const OpenFile& file = open_file_at(thread, descriptor, EINVAL);
  VolumeNode* node = VolumeNode::from(file.node());
  if (!node || !node->is_regular() || !file.may_write()) return -EINVAL;
  return resize(thread, *node, size);
}

Result sys_fallocate(Thread& thread, int descriptor, int mode, int64_t offset, int64_t length) {
  const OpenFile& file = open_file_at(thread, descriptor, ESPIPE);
  if (offset < 0 || length <= 0) return -EINVAL;
  const bool keep_size = mode & FALLOC_FL_KEEP_SIZE;
  const int action = mode & ~FALLOC_FL_KEEP_SIZE;
  const bool punches = action == FALLOC_FL_PUNCH_HOLE && keep_size;
  if (action != 0 && action != FALLOC_FL_ZERO_RANGE && !punches) return -EOPNOTSUPP;
  if (!file.may_write()) return -EBADF;
  VolumeNode* node = VolumeNode::from(file.node());
  if (!node) return -ENODEV;
  const uint64_t end = static_cast<uint64_t>(offset) + length;
  if (end > volume::kLargestFile) return -EFBIG;
  if (!keep_size && end > node->attributes().size) require_size_within_limit(thread, end);
  node->await_erasure(thread, offset, end);

  drop_privileges_for_write(thread.credentials, *node);
  node->digest_change({static_cast<uint64_t>(mode), static_cast<uint64_t>(offset), end});
  const Result result = punches       ? node->punch_hole(offset, length)
                        : action == 0 ? node->allocate(offset, length, keep_size)
                                      : node->zero_range(offset, length, keep_size);
  return announce_unless_failed(result, *node, IN_MODIFY);
}

Result sys_copy_file_range(Thread& thread, int from, Address from_offset, int to, Address to_offset,
                           size_t size, uint32_t flags) {
  OpenFile& source = regular_file_at(thread, from);
  OpenFile& target = regular_file_at(thread, to);
  if (flags != 0) return -EINVAL;
  if (!source.may_read() || !target.may_write() || (target.flags() & O_APPEND)) return -EBADF;
  // Their size is given as zero, so nothing would be copied.
  if (source.node().key().device == Device::kMadeUp) return -EXDEV;
  const uint64_t read_start = start_of_copy(source, from_offset);
  const uint64_t write_start = start_of_copy(target, to_offset);
  const uint64_t source_size = source.node().attributes().size;
  size = std::min(size, source_size - std::min(source_size, read_start));
  if (&source.node() == &target.node() && read_start < write_start + size &&
      write_start < read_start + size) {
    return -EINVAL;
  }

  Bytes chunk(std::min(size, kMostCopiedAtOnce));
  Buffers into(chunk);
  chunk.resize(checked(source.read(thread, into, read_start)));
  Buffers copied(chunk);
  const Result count = checked(target.write(thread, copied, write_start));
  end_copy(thread, source, from_offset, read_start + count);
  end_copy(thread, target, to_offset, write_start + count);
  charge_bytes(count);
  return count;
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
