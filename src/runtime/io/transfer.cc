#include "runtime/io/transfer.h"

#include <sys/uio.h>

#include "runtime/kernel/guest.h"

namespace understudy::runtime {
namespace {

void add_piece(Buffers& buffers, Direction direction, Address address, size_t size) {
  if (size > INT64_MAX) fail(EINVAL);
  size = std::min(size, kLongestTransfer - buffers.size());
  if (buffers.is_cut_short()) return;
  const MutableBytes piece =
      guest::reachable(address, size, direction == Direction::kIn ? PROT_WRITE : PROT_READ);
  buffers.add(piece);
  if (piece.size() == size) return;
  if (buffers.empty()) fail(EFAULT);
  buffers.cut_short();
}

}  // namespace

Buffers buffer_at(Direction direction, Address address, size_t size) {
  Buffers buffers;
  add_piece(buffers, direction, address, size);
  return buffers;
}

Buffers buffers_at(Direction direction, Address iovecs, size_t count) {
  if (count > UIO_MAXIOV) fail(EINVAL);
  Buffers buffers;
  for (size_t i = 0; i < count; ++i) {
    const auto piece = guest::read<iovec>(iovecs + i * sizeof(iovec));
    add_piece(buffers, direction, reinterpret_cast<Address>(piece.iov_base), piece.iov_len);
  }
  return buffers;
}

Result wait_for(Thread& thread, File& file, Direction direction) {
  if (thread.call.progress > 0 && signal_pending(thread)) return -EINTR;
  // A call keeps the deadline that it first had, or the lack of one.
  const std::optional<Duration> timeout =
      thread.call.awaits_for_ever ? std::nullopt : file.timeout(static_cast<uint32_t>(direction));
  if (timed_out(thread, timeout)) {
    const bool has_arrived = direction == Direction::kIn && file.hides_input();
    if (!has_arrived || !wait_longer(thread, timeout.value_or(0ns))) return -EAGAIN;
  }
  thread.call.awaits_file = true;
  thread.call.awaits_for_ever = !thread.call.deadline;
  return block_on(thread, direction == Direction::kIn ? file.readers() : file.writers(),
                  thread.call.deadline ? kBlockedNoRestart : kBlocked);
}

void raise_broken_pipe(Thread& thread) {
  send_signal(thread, {.number = SIGPIPE,
                       .code = SI_USER,
                       .pid = thread.process->pid,
                       .uid = thread.credentials.uid.real});
}

}  // namespace understudy::runtime
