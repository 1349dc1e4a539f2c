// Preloaded into a replica, this makes each durable write take $SLOW_DISK_MS longer. $SLOW_LOG_MS
// does that to the log's alone.
#include <dlfcn.h>
#include <fcntl.h>
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int delay_ms() {
  static const char* const kDelay = getenv("SLOW_DISK_MS");
  return kDelay != nullptr ? atoi(kDelay) : 0;
}

int log_delay_ms() {
  static const char* const kDelay = getenv("SLOW_LOG_MS");
  return kDelay != nullptr ? atoi(kDelay) : delay_ms();
}

}  // namespace

extern "C" {

// The log submits one write at a time. It is put behind a timer, so that the caller does not wait.
int io_uring_submit(io_uring* ring) {
  static const auto kSubmit =
      reinterpret_cast<int (*)(io_uring*)>(dlsym(RTLD_NEXT, "io_uring_submit"));
  __kernel_timespec delay{log_delay_ms() / 1000, log_delay_ms() % 1000 * 1'000'000LL};
  io_uring_sqe* first = &ring->sq.sqes[(ring->sq.sqe_tail - 1) & *ring->sq.kring_mask];
  *io_uring_get_sqe(ring) = *first;
  io_uring_prep_timeout(first, &delay, 0, IORING_TIMEOUT_ETIME_SUCCESS);
  io_uring_sqe_set_flags(first, IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS);
  return kSubmit(ring);
}

int fdatasync(int fd) {
  usleep(delay_ms() * 1000);
  return syscall(SYS_fdatasync, fd);
}

int fsync(int fd) {
  usleep(delay_ms() * 1000);
  return syscall(SYS_fsync, fd);
}
}
