// What all calls that move bytes share: finding the buffers, and waiting for the file.
#pragma once

#include "runtime/host/host.h"
#include "runtime/kernel/file.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {

// Linux moves no more in one call.
inline constexpr size_t kLongestTransfer = 0x7ffff000;

enum class Direction : uint32_t { kIn = kReadable, kOut = kWritable };

// They end at the first byte that cannot be reached, and fail with EFAULT if that leaves none.
Buffers buffer_at(Direction direction, Address address, size_t size);
Buffers buffers_at(Direction direction, Address iovecs, size_t count);

// As on Linux, a call that waits goes on waiting if O_NONBLOCK is set meanwhile: for a socket to
// the end, and for any other file until it has moved something.
inline bool is_blocking(const Thread& thread, File& file) {
  return (file.flags() & O_NONBLOCK) == 0 ||
         (thread.call.awaits_file && (thread.call.progress == 0 || file.as_socket()));
}

// What a call does when `file` has returned -EAGAIN.
Result wait_for(Thread& thread, File& file, Direction direction);

void raise_broken_pipe(Thread& thread);

struct Persistence {
  bool may_block = true;   // As far as the call's own flags go.
  bool wants_all = false;  // Rather than whatever comes first.
};

// Calls `attempt` to move up to `size` bytes, of which `thread.call.progress` were moved before
// the call last blocked.
template <class Attempt>
Result transfer(Thread& thread, File& file, Direction direction, size_t size,
                Persistence persistence, Attempt&& attempt) {
  uint64_t& done = thread.call.progress;
  if (direction == Direction::kIn) file.note_reader(thread);
  Result result = 0;
  while ((result = attempt()) > 0) {
    charge_bytes(result);
    host.clocks.part_readings();
    done += result;
    if (!persistence.wants_all || done >= size) break;
  }
  if (result == -EAGAIN && persistence.may_block && is_blocking(thread, file))
    result = wait_for(thread, file, direction);
  return done == 0 || is_blocked(result) ? result : static_cast<Result>(done);
}

}  // namespace understudy::runtime
