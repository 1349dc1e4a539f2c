#include "log/disk/frame_writer.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace understudy::log {

FrameWriter::FrameWriter(Path folder, EventLoop& loop) : folder_(std::move(folder)), loop_(loop) {
  if (how_.starts_with("uring")) {
    INVARIANT(io_uring_queue_init(8, &ring_, 0) == 0);
    loop.watch(ring_.ring_fd, EPOLLIN, [this](uint32_t) {
      for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0;) {
        static_cast<Unfinished*>(io_uring_cqe_get_data(done))->result = done->res;
        io_uring_cqe_seen(&ring_, done);
      }
    });
  } else if (how_ == "aio") {
    INVARIANT(io_setup(8, &context_) == 0);
    event_ = Fd(eventfd(0, EFD_CLOEXEC));
    loop.watch(event_.get(), EPOLLIN | EPOLLET, [this](uint32_t) {
      std::array<io_event, 8> done{};
      for (int i = io_getevents(context_, 0, done.size(), done.data(), nullptr); i-- > 0;) {
        static_cast<Unfinished*>(done[i].data)->result = static_cast<int64_t>(done[i].res);
      }
    });
  }
}

FrameWriter::~FrameWriter() {
  if (how_.starts_with("uring")) {
    loop_.forget(ring_.ring_fd);
    io_uring_queue_exit(&ring_);
  } else if (how_ == "aio") {
    loop_.forget(event_.get());
    io_destroy(context_);
  }
}

void FrameWriter::start(PlacedFrame frame) {
  if (!files_.contains(frame.file)) {
    if (writes_.empty()) files_.clear();
    files_[frame.file] = open_segment(segment_path(folder_, frame.file), O_WRONLY | O_DSYNC);
  }
  const int file = files_[frame.file].get();
  const auto offset = static_cast<off_t>(frame.start.offset);
  Unfinished& write = writes_.emplace_back();
  write.frame = std::move(frame);
  for (const SharedBytes& piece : write.frame.pieces) {
    write.pieces.push_back({const_cast<uint8_t*>(piece.data()), piece.size()});
  }
  const int count = static_cast<int>(write.pieces.size());
  if (how_.starts_with("uring")) {
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_writev(request, file, write.pieces.data(), count, offset);
    io_uring_sqe_set_data(request, &write);
    if (how_ == "uring-async") request->flags = IOSQE_ASYNC;
    INVARIANT(io_uring_submit(&ring_) == 1);
  } else if (how_ == "aio") {
    iocb request{};
    iocb* list = &request;
    io_prep_pwritev(list, file, write.pieces.data(), count, offset);
    io_set_eventfd(list, event_.get());
    request.data = &write;
    INVARIANT(io_submit(context_, 1, &list) == 1);
  } else {
    size_t idle = 0;
    while (busy_.at(idle).exchange(true)) ++idle;
    workers_.at(idle).submit([=, this, &write] {
      const ssize_t written = ::pwritev(file, write.pieces.data(), count, offset);
      busy_.at(idle) = false;
      write.result = written < 0 ? -errno : written;
      loop_.post([] {});
    });
  }
}

std::optional<PlacedFrame> FrameWriter::take_durable() {
  if (writes_.empty() || writes_.front().result == 0) return std::nullopt;
  const int64_t result = writes_.front().result;
  if (result != static_cast<int64_t>(writes_.front().frame.size)) {
    throw SystemError(result < 0 ? static_cast<int>(-result) : ENOSPC, "cannot write to disk");
  }
  PlacedFrame frame = std::move(writes_.front().frame);
  writes_.pop_front();
  return frame;
}

}  // namespace understudy::log
