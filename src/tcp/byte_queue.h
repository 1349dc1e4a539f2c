// A stretch of a stream, addressed by stream offset. It may have holes, and allocates nothing
// for them or while it is short, so idle connections and scattered segments are
// both cheap.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/vector.hpp>
#include <memory>

#include "base/bytes.h"
#include "base/codec.h"

namespace understudy::tcp {

// A position in one direction of a connection. The first byte is at 0, and a FIN takes one place.
using Offset = uint64_t;

class ByteQueue {
 public:
  ByteQueue() = default;
  explicit ByteQueue(Offset start) : origin_(start), front_(start), back_(start) {}

  Offset front() const { return front_; }
  Offset back() const { return back_; }

  void put(Offset at, ByteView bytes);
  void push(ByteView bytes) { put(back_, bytes); }
  // Stops at the back.
  void drop_before(Offset offset);
  // Adds this to every offset.
  void renumber(uint64_t distance);

  // Shows the bytes of [begin, end), which must have no hole, in pieces.
  template <class Visitor>
  void visit(Offset begin, Offset end, Visitor&& visitor) const {
    INVARIANT(begin == end || (front_ <= begin && begin < end && end <= back_));
    while (begin < end) {
      const size_t within = (begin - origin_) % kPageSize;
      const size_t size = std::min(end - begin, kPageSize - within);
      visitor(ByteView(page((begin - origin_) / kPageSize) + within, size));
      begin += size;
    }
  }

 private:
  // Large, so that bulk data needs few allocations. With malloc's header it fills a size class.
  static constexpr size_t kPageSize = 14 * kKiB - 16;
  static constexpr uint16_t kShortPageSize = 110;
  using Page = std::unique_ptr<uint8_t[]>;
  using Pages = boost::container::vector<
      Page, void, boost::container::vector_options_t<boost::container::stored_size<uint32_t>>>;

  const uint8_t* page(size_t index) const {
    if (index > 0) return rest_[index - 1].get();
    return first_ ? first_.get() : short_first_.data();
  }
  uint8_t* page_to_write(size_t index, size_t used);

  Offset origin_ = 0;  // Of the first page.
  Offset front_ = 0;
  Offset back_ = 0;
  // Most queues hold one short message, so the first page is only as large as it has to be.
  Page first_;
  Pages rest_;
  uint16_t first_size_ = kShortPageSize;
  std::array<uint8_t, kShortPageSize> short_first_{};  // Stands in while `first_` is null.
};

}  // namespace understudy::tcp
