// Records of any size from one process to another. They lie in a chain of the writer's Buffers,
// which the reader maps, so the queue is never full and no record is split. Neither end waits.
#pragma once

#include <atomic>
#include <deque>

#include "base/buffer.h"
#include "runtime/channel/peer_pool.h"

namespace understudy::runtime {

// In memory that both ends can write to.
struct Queue {
  alignas(64) std::atomic<uint64_t> records_written = 0;
  std::atomic<uint64_t> first_segment = 0;  // Its offset in the writer's pool.
  alignas(64) std::atomic<uint64_t> segments_read = 0;
};

class QueueWriter {
 public:
  explicit QueueWriter(Queue& queue) : queue_(queue) {}

  void write(ByteView record);
  // Returns whether the reader has been given anything new.
  bool publish();

 private:
  void start_segment(size_t size);

  Queue& queue_;
  std::deque<Buffer> segments_;
  uint64_t segments_freed_ = 0;
  uint64_t written_ = 0;
  uint64_t published_ = 0;
};

class QueueReader {
 public:
  QueueReader(Queue& queue, PeerPool& pool) : queue_(queue), pool_(pool) {}

  bool empty() const { return queue_.records_written == read_; }
  // The record lasts until the next call. Throws DecodeError if the queue has been overwritten.
  ByteView read();

 private:
  uint64_t read_word();

  Queue& queue_;
  PeerPool& pool_;
  uint64_t read_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace understudy::runtime
