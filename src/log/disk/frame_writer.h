// Makes one frame at a time durable, through io_uring. The caller's thread never enters the file
// system, so it goes on however slow, full or frozen the disk is.
#pragma once

#include <liburing.h>

#include "base/event_loop.h"
#include "base/worker.h"
#include "log/disk/segment_log.h"

namespace understudy::log {

class FrameWriter {
 public:
  // The end of a write wakes `loop`.
  explicit FrameWriter(EventLoop& loop);
  FrameWriter(const FrameWriter&) = delete;
  FrameWriter& operator=(const FrameWriter&) = delete;
  // Waits until the kernel has done with the frame's memory.
  ~FrameWriter();

  bool is_idle() const { return !frame_; }
  // Of the latest write.
  Instant started() const { return started_; }
  void start(PlacedFrame frame);
  // Throws if the write has failed, and then for ever after.
  std::optional<PlacedFrame> take_durable();
  // Call take_durable() by then too, since a kernel that had no room for the write wakes nobody.
  Instant deadline() const { return deadline_; }

 private:
  bool is_written() const { return written_ == frame_->size; }
  bool is_durable() const { return is_written() && !needs_sync_; }
  void prepare_next();
  void submit_next();
  void note_error(int error);
  void note_result(int result);

  EventLoop& loop_;
  io_uring ring_{};
  std::optional<PlacedFrame> frame_;
  Instant started_;
  uint64_t written_ = 0;
  // Before Linux 6.1.64, ext4 stores a file's new size only after the sync that O_DSYNC asks for.
  bool needs_sync_ = false;
  bool in_kernel_ = false;
  Instant refused_since_ = kNever;
  Instant deadline_ = kNever;
  int error_ = 0;
  SharedBytes sectors_;
  std::atomic<bool> aside_ = false;
  bool done_ = false;
  Worker worker_;
};

}  // namespace understudy::log
