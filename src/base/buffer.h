// Memory that is written once and then read in place: by the links, the disk and the runtime.
#pragma once

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/error.h"

namespace understudy {

// Starts on a block boundary, and is not zeroed. It is filled from the front, and what has been
// filled can be shared while the rest is still being written. Its memory returns to the process's
// pool when it and all its shares are gone, on whichever thread that happens.
class Buffer {
 public:
  static constexpr size_t kBlockSize = BufferPool::kBlockSize;

  Buffer() = default;
  // The capacity is rounded up to whole blocks, and by at most a quarter beyond that.
  explicit Buffer(size_t capacity);
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    owner_ = std::move(other.owner_);
    memory_ = std::exchange(other.memory_, {});
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  uint8_t* data() const { return memory_.data(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t capacity() const { return memory_.size(); }

  MutableBytes room() const { return memory_.subspan(size_); }
  // Says that the first `count` bytes of room() have been written.
  void fill(size_t count) {
    INVARIANT(count <= room().size());
    size_ += count;
  }
  void append(ByteView bytes) {
    uint8_t* const to = room().data();
    fill(bytes.size());
    std::copy_n(bytes.data(), bytes.size(), to);  // GCC 12's ranges::copy goes byte by byte.
  }

  // Bytes that have been shared must not be written again.
  SharedBytes share() const { return {owner_, memory_.first(size_)}; }
  SharedBytes share(ByteView part) const {
    INVARIANT(data() <= part.data() && part.data() + part.size() <= data() + size_);
    return {owner_, part};
  }

 private:
  std::shared_ptr<const void> owner_;
  MutableBytes memory_;
  size_t size_ = 0;
};

}  // namespace understudy
