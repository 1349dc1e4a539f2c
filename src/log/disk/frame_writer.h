// Makes frames durable, with no wait on the caller's thread.
#pragma once

#include <libaio.h>
#include <liburing.h>

#include <deque>

#include "base/event_loop.h"
#include "base/worker.h"
#include "log/disk/segment_log.h"

namespace understudy::log {

class FrameWriter {
 public:
  // The end of each write wakes `loop`.
  FrameWriter(Path folder, EventLoop& loop);
  ~FrameWriter();

  size_t unfinished() const { return writes_.size(); }
  void start(PlacedFrame frame);
  // The oldest, if it is durable. Throws if its write has failed.
  std::optional<PlacedFrame> take_durable();

 private:
  struct Unfinished {
    PlacedFrame frame;
    std::vector<iovec> pieces;
    std::atomic<int64_t> result = 0;
  };

  const std::string how_ = getenv("LOG_SUBMIT") ? getenv("LOG_SUBMIT") : "thread";
  const Path folder_;
  EventLoop& loop_;
  std::map<uint64_t, Fd> files_;
  std::deque<Unfinished> writes_;
  io_uring ring_{};
  io_context_t context_{};
  Fd event_;
  std::array<std::atomic<bool>, 4> busy_{};
  std::array<Worker, 4> workers_;
};

}  // namespace understudy::log
