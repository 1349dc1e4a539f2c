#include "log/disk/frame_writer.h"

#include <sys/epoll.h>

namespace understudy::log {

FrameWriter::FrameWriter(EventLoop& loop) : loop_(loop) {
  if (const int result = io_uring_queue_init(2, &ring_, IORING_SETUP_COOP_TASKRUN); result < 0) {
    throw Error(
        "cannot use io_uring: {}. Allow io_uring_setup and io_uring_enter in the seccomp profile, "
        "and this user in kernel.io_uring_disabled",
        std::strerror(-result));
  }
  loop_.watch(ring_.ring_fd, EPOLLIN | EPOLLET, [](uint32_t) {});
}

FrameWriter::~FrameWriter() {
  io_uring_cqe* done = nullptr;
  while (in_kernel_ && io_uring_wait_cqe(&ring_, &done) == -EINTR) {
  }
  loop_.forget(ring_.ring_fd);
  io_uring_queue_exit(&ring_);
}

void FrameWriter::start(PlacedFrame frame) {
  INVARIANT(is_idle());
  frame_ = std::move(frame);
  started_ = Clock::now();
  written_ = 0;
  needs_sync_ = frame_->lengthens_file;
  submit_next();
}

void FrameWriter::submit_next() {
  io_uring_sqe* request = io_uring_get_sqe(&ring_);
  if (const ByteView rest = ByteView(frame_->sectors).subspan(written_); !rest.empty()) {
    io_uring_prep_write(request, frame_->descriptor, rest.data(), rest.size(),
                        frame_->start.offset + written_);
  } else {
    io_uring_prep_fsync(request, frame_->descriptor, IORING_FSYNC_DATASYNC);
  }
  // Otherwise the kernel first tries on this thread, where it waits for the file system's journal.
  io_uring_sqe_set_flags(request, IOSQE_ASYNC);
  const int result = io_uring_submit(&ring_);
  if (result < 0) throw SystemError(-result, "cannot start a write to the log");
  in_kernel_ = true;
}

// Returns the error that a request's result stands for, or zero.
int FrameWriter::count_result(int result) {
  if (result < 0) return -result;
  if (is_written()) {
    needs_sync_ = false;
  } else if (result == 0) {
    return EIO;
  }
  written_ += result;
  return 0;
}

std::optional<PlacedFrame> FrameWriter::take_durable() {
  if (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0) {
    error_ = count_result(done->res);
    io_uring_cqe_seen(&ring_, done);
    in_kernel_ = false;
    if (is_written() && !needs_sync_) return std::exchange(frame_, std::nullopt);
    if (error_ == 0) submit_next();
  }
  if (error_ != 0) throw SystemError(error_, "cannot write to disk");
  return std::nullopt;
}

}  // namespace understudy::log
