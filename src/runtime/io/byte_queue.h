// Bytes that are appended at one end and taken from the other.
#pragma once

#include <utility>

#include "runtime/kernel/buffers.h"

namespace understudy::runtime {

class ByteQueue {
 public:
  ByteQueue() = default;
  explicit ByteQueue(Bytes bytes) : bytes_(std::move(bytes)) {}

  size_t size() const { return bytes_.size() - taken_; }
  bool empty() const { return size() == 0; }
  ByteView view() const { return ByteView(bytes_).subspan(taken_); }

  size_t push(Buffers& from, size_t most) { return from.append_to(bytes_, most); }
  void push(ByteView bytes) { append(bytes_, bytes); }

  // Moves the rest down only once it is the smaller part, so each byte is moved once on average.
  void pop(size_t count) {
    taken_ += count;
    if (taken_ < size()) return;
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(std::exchange(taken_, 0)));
  }

  void fields(auto& archive) { archive(bytes_, taken_); }

 private:
  Bytes bytes_;
  size_t taken_ = 0;
};

}  // namespace understudy::runtime
