// Pages are allocated as bytes reach them, and freed as the front passes them.
#include "tcp/byte_queue.h"

#include <bit>

namespace understudy::tcp {

void ByteQueue::put(Offset at, ByteView bytes) {
  INVARIANT(at >= front_);
  while (!bytes.empty()) {
    const size_t index = (at - origin_) / kPageSize;
    const size_t within = (at - origin_) % kPageSize;
    const size_t size = std::min(bytes.size(), kPageSize - within);
    std::copy_n(bytes.data(), size, page_to_write(index, within + size) + within);
    bytes = bytes.subspan(size);
    at += size;
    back_ = std::max(back_, at);
  }
}

uint8_t* ByteQueue::page_to_write(size_t index, size_t used) {
  if (index > 0) {
    if (index > rest_.size()) rest_.resize(index);
    if (!rest_[index - 1]) rest_[index - 1] = std::make_unique_for_overwrite<uint8_t[]>(kPageSize);
    return rest_[index - 1].get();
  }
  if (used > first_size_) {
    const size_t size = std::min(std::bit_ceil(used), kPageSize);
    Page larger = std::make_unique_for_overwrite<uint8_t[]>(size);
    std::copy_n(page(0), first_size_, larger.get());
    first_ = std::move(larger);
    first_size_ = size;
  }
  return first_ ? first_.get() : short_first_.data();
}

void ByteQueue::drop_before(Offset offset) {
  front_ = std::clamp(offset, front_, back_);
  if (front_ == back_) {
    if (first_ || rest_.capacity() > 0) *this = ByteQueue(front_);
    origin_ = front_;
    return;
  }
  const size_t passed = (front_ - origin_) / kPageSize;
  if (passed == 0) return;
  first_ = std::move(rest_[passed - 1]);
  first_size_ = first_ ? kPageSize : kShortPageSize;
  rest_.erase(rest_.begin(), rest_.begin() + passed);
  origin_ += passed * kPageSize;
}

void ByteQueue::renumber(uint64_t distance) {
  for (Offset* offset : {&origin_, &front_, &back_}) *offset += distance;
}

}  // namespace understudy::tcp
