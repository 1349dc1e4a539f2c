// One direction of a connection's bytes, addressed by stream offset. Large runs are held by
// reference, and the rest is copied, so that neither bulk nor short messages cost much.
#pragma once

#include <boost/container/small_vector.hpp>

#include "tcp/byte_queue.h"

namespace understudy::tcp {

class StreamBuffer {
 public:
  StreamBuffer() = default;
  explicit StreamBuffer(Offset start) : copies_(start) {}

  Offset front() const { return copies_.front() + (references_ ? references_->dropped : 0); }
  Offset back() const { return copies_.back() + (references_ ? references_->bytes : 0); }
  size_t span() const { return back() - front(); }
  bool has_references() const { return references_ != nullptr; }

  // Copies, and may leave a hole. Holes and references do not mix.
  void put(Offset at, ByteView bytes) {
    INVARIANT(!references_);
    copies_.put(at, bytes);
  }
  void push(ByteView bytes) { copies_.push(bytes); }
  void refer(SharedBytes bytes);
  // Replaces the references with copies. No copy may follow one.
  void copy_references();
  // Stops at the back.
  void drop_before(Offset offset);

  // Shows the bytes of [begin, end), which must have no hole, in pieces. With each comes the
  // reference that it is part of, or null.
  template <class Visitor>
  void visit(Offset begin, Offset end, Visitor&& visitor) const {
    const auto visit_copies = [&](Offset until, uint64_t referred) {
      copies_.visit(begin - referred, until - referred,
                    [&](ByteView piece) { visitor(piece, nullptr); });
      begin = until;
    };
    if (!references_) return visit_copies(end, 0);
    List& list = references_->list;
    for (auto next = first_beyond(list, begin); next != list.end() && begin < end; ++next) {
      if (begin < next->at) visit_copies(std::min(end, next->at), next->referred_before);
      if (begin == end) return;
      const size_t count = std::min(end, next->end()) - begin;
      visitor(ByteView(next->bytes).subspan(begin - next->at, count), &next->bytes);
      begin += count;
    }
    if (begin < end) visit_copies(end, references_->bytes);
  }

  void copy(Offset from, MutableBytes into) const;

  // One stretch without holes, encoded alike however it is held.
  void save(Writer& archive, Offset begin, Offset end) const;
  void load(Reader& archive, Offset begin, Offset end);

  // For a buffer without holes.
  void fields(Writer& archive) const;
  void fields(Reader& archive);

 private:
  static constexpr size_t kSavedPiece = 4 * kKiB;

  struct Reference {
    Offset at = 0;
    uint64_t referred_before = 0;
    SharedBytes bytes;

    Offset end() const { return at + bytes.size(); }
  };
  using List = boost::container::small_vector<Reference, 2>;

  struct References {
    List list;           // In order. Some at the front may have been dropped, and are empty.
    uint64_t bytes = 0;  // Including those that have been dropped.
    uint64_t dropped = 0;
  };

  static List::iterator first_beyond(List& list, Offset offset) {
    return std::partition_point(list.begin(), list.end(),
                                [offset](const Reference& one) { return one.end() <= offset; });
  }
  void drop_references_before(Offset offset);

  ByteQueue copies_;  // Closed up: an offset there leaves out the referred bytes before it.
  std::unique_ptr<References> references_;
};

}  // namespace understudy::tcp
