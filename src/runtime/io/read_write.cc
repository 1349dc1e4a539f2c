// read, write and their relatives, on any kind of file.
#include <sys/uio.h>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/io/transfer.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"

namespace understudy::runtime {
namespace {

using enum Direction;

File& file_to_use(Thread& thread, int fd, Direction direction, File::Offset offset) {
  if (offset && *offset > INT64_MAX) fail(EINVAL);
  File& file = file_for_call(thread, fd);
  if (offset && !file.is_seekable()) fail(ESPIPE);
  if (direction == kIn ? !file.may_read() : !file.may_write()) fail(EBADF);
  return file;
}

Result move_bytes(Thread& thread, File& file, Direction direction, Buffers buffers,
                  File::Offset offset) {
  const size_t size = buffers.size();
  if (offset && *offset + size > INT64_MAX) return -EINVAL;
  if (direction == kIn) {
    guest::await_pages(thread, buffers);
    return transfer(thread, file, kIn, size, {},
                    [&] { return file.read(thread, buffers, offset); });
  }
  if (buffers.is_cut_short() && !file.is_seekable()) return -EFAULT;
  buffers.advance(thread.call.progress);
  guest::await_pages(thread, buffers);
  const bool wants_all = (file.flags() & O_NONBLOCK) == 0 && file.is_pollable();
  return transfer(thread, file, kOut, size, {.wants_all = wants_all},
                  [&] { return file.write(thread, buffers, offset); });
}

Result move_one(Thread& thread, int fd, Direction direction, Address buffer, size_t size,
                File::Offset offset) {
  File& file = file_to_use(thread, fd, direction, offset);
  return move_bytes(thread, file, direction, buffer_at(direction, buffer, size), offset);
}

Result move_many(Thread& thread, int fd, Direction direction, Address iovecs, size_t count,
                 File::Offset offset) {
  File& file = file_to_use(thread, fd, direction, offset);
  return move_bytes(thread, file, direction, buffers_at(direction, iovecs, count), offset);
}

// The log has made every write durable already, so the flags that ask for that are met.
Result move_with_flags(Thread& thread, int fd, Direction direction, Address iovecs, size_t count,
                       int64_t offset, int flags) {
  const int unknown = flags & ~(RWF_HIPRI | RWF_DSYNC | RWF_SYNC);
  if (unknown != 0) return unsupported(EOPNOTSUPP, "preadv2 or pwritev2 flags {:#x}", unknown);
  return move_many(thread, fd, direction, iovecs, count,
                   offset == -1 ? std::nullopt : File::Offset(offset));
}

// Sends one piece, and returns how much of it `out` took.
Result send_piece(Thread& thread, File& out, File& in, uint64_t offset, size_t most) {
  static Bytes scratch(256 * kKiB);
  const size_t size = std::min({most, scratch.size(), std::max<size_t>(out.room(), 1)});
  Buffers space(MutableBytes(scratch).first(size));
  const Result count = in.read(thread, space, offset);
  if (count <= 0) return count;
  Buffers piece(MutableBytes(scratch).first(count));
  const Result sent = out.write(thread, piece, std::nullopt);
  if (sent > 0) thread.call.parks = 0;
  return sent;
}

}  // namespace

Result sys_read(Thread& thread, int fd, Address buffer, size_t size) {
  return move_one(thread, fd, kIn, buffer, size, std::nullopt);
}

Result sys_write(Thread& thread, int fd, Address buffer, size_t size) {
  return move_one(thread, fd, kOut, buffer, size, std::nullopt);
}

Result sys_pread64(Thread& thread, int fd, Address buffer, size_t size, uint64_t offset) {
  return move_one(thread, fd, kIn, buffer, size, offset);
}

Result sys_pwrite64(Thread& thread, int fd, Address buffer, size_t size, uint64_t offset) {
  return move_one(thread, fd, kOut, buffer, size, offset);
}

Result sys_readv(Thread& thread, int fd, Address iovecs, uint32_t count) {
  return move_many(thread, fd, kIn, iovecs, count, std::nullopt);
}

Result sys_writev(Thread& thread, int fd, Address iovecs, uint32_t count) {
  return move_many(thread, fd, kOut, iovecs, count, std::nullopt);
}

Result sys_preadv(Thread& thread, int fd, Address iovecs, uint32_t count, uint64_t offset) {
  return move_many(thread, fd, kIn, iovecs, count, offset);
}

Result sys_pwritev(Thread& thread, int fd, Address iovecs, uint32_t count, uint64_t offset) {
  return move_many(thread, fd, kOut, iovecs, count, offset);
}

Result sys_preadv2(Thread& thread, int fd, Address iovecs, uint32_t count, int64_t offset, uint64_t,
                   int flags) {
  return move_with_flags(thread, fd, kIn, iovecs, count, offset, flags);
}

Result sys_pwritev2(Thread& thread, int fd, Address iovecs, uint32_t count, int64_t offset,
                    uint64_t, int flags) {
  return move_with_flags(thread, fd, kOut, iovecs, count, offset, flags);
}

Result sys_lseek(Thread& thread, int fd, int64_t offset, uint32_t whence) {
  File* const file = find_file(thread, fd);
  if (file == nullptr) return -EBADF;
  return whence > SEEK_HOLE ? -EINVAL : file->seek(thread, offset, static_cast<int>(whence));
}

Result sys_sendfile(Thread& thread, int out_fd, int in_fd, Address offset_at, size_t size) {
  if (!thread.call.source) thread.call.source = Ref<Object>(find_file(thread, in_fd));
  auto* const in = static_cast<File*>(thread.call.source.get());
  if (in == nullptr || !in->may_read()) return -EBADF;
  File& out = file_to_use(thread, out_fd, kOut, std::nullopt);
  if (!in->is_seekable()) return offset_at != 0 ? -ESPIPE : -EINVAL;
  int64_t offset = offset_at != 0 ? guest::read<int64_t>(offset_at) : in->seek(thread, 0, SEEK_CUR);
  if (offset < 0 || size > INT64_MAX || (out.flags() & O_APPEND) != 0) return -EINVAL;

  size = std::min(size, kLongestTransfer);
  const Result result = transfer(thread, out, kOut, size, {.wants_all = true}, [&] {
    const Result sent = send_piece(thread, out, *in, offset, size - thread.call.progress);
    offset += std::max<Result>(sent, 0);
    return sent;
  });
  if (offset_at != 0) {
    guest::write(offset_at, offset);
  } else {
    in->seek(thread, offset, SEEK_SET);
  }
  return result == -EISDIR ? -EINVAL : result;
}

}  // namespace understudy::runtime
