// The other process's Buffers, mapped read-only. They stay readable after it has died.
#pragma once

#include <atomic>

#include "base/bytes.h"
#include "base/fd.h"

namespace understudy::runtime {

// For any thread.
class PeerPool {
 public:
  explicit PeerPool(Fd file);
  PeerPool(const PeerPool&) = delete;
  ~PeerPool();

  int fd() const { return file_.get(); }
  // Throws DecodeError unless the pool has such bytes.
  ByteView at(uint64_t offset, uint64_t size);

 private:
  Fd file_;
  uint8_t* start_;
  std::atomic<uint64_t> known_size_ = 0;
};

}  // namespace understudy::runtime
