#include "tcp/bulk_queue.h"

#include <cmath>

#include "tcp/budget.h"

namespace understudy::tcp {
namespace {

// A few requests with a block each. Gateways draw the line here too.
constexpr size_t kSmall = 8 * kKiB;
// Small input alone may fill the log's window. Bulk then still gets one byte for so many.
constexpr size_t kSmallPerBulk = 4;
// Equal shares cost the busiest clients most, so a shorter wait is simply borne by all. It must
// stay well below their least retransmission timeout, of 200 ms.
constexpr std::chrono::duration<double> kBearable = 100ms;
// Of all clients' windows, one part waits here, one for its commit, and one for the commit of the
// new edge.
constexpr size_t kParts = 3;

}  // namespace

void BulkQueue::add(StreamId id, event::Data data, size_t uncommitted, Instant now) {
  const size_t size = data.bytes.size();
  const bool overtakes = !pieces_.empty() && uncommitted + size <= kSmall && !counts_.contains(id);
  if (overtakes) owed_ += size / kSmallPerBulk;
  if (overtakes || (pieces_.empty() && (room_ > 0 || uncommitted + size <= kSmall))) {
    room_ -= std::min(room_, size);
    return events_.add_data(id, data, now);
  }
  pieces_.push_back({id, data.at, copy_of(data.bytes), now});
  ++counts_[id];
  ++waiting_.arrived;
  waiting_.bytes += size;
}

void BulkQueue::admit(size_t room, size_t window, Instant now) {
  for (room_ = room; !pieces_.empty(); pieces_.pop_front(), ++waiting_.left) {
    const Piece& piece = pieces_.front();
    const size_t size = piece.bytes.size();
    if (const auto count = counts_.find(piece.id); count != counts_.end()) {
      if (room_ == 0 && owed_ < size) break;
      room_ -= std::min(room_, size);
      owed_ -= std::min(owed_, size);
      events_.add_data(piece.id, {piece.at, piece.bytes}, now);
      if (--count->second == 0) counts_.erase(count);
    }
    waiting_.bytes -= size;
  }
  INVARIANT(pieces_.empty() == counts_.empty() && pieces_.empty() == (waiting_.bytes == 0));
  const bool is_long = !pieces_.empty() && now - pieces_.front().since > kBearable;

  // Few may be waiting at this moment, so the share falls at once but rises only step by step.
  const Duration elapsed = now - std::exchange(admitted_at_, now);
  if (share_) *share_ *= std::exp2(std::min(elapsed / kBearable, 1.));
  if (share_ > kLargestBuffer) share_.reset();
  if (is_long || (share_ && !counts_.empty())) {
    const size_t equal = std::max(kParts * window / counts_.size(), kLeastFloor);
    share_ = std::min<double>(share_.value_or(kLargestBuffer), static_cast<double>(equal));
  }
  waiting_.is_shared = share_.has_value();
}

// A window goes round in about the bearable wait, and in the client's own round trip.
size_t BulkQueue::share(Duration distance) const {
  return share_ ? static_cast<size_t>(*share_ * (1 + distance / kBearable)) : kLargestBuffer;
}

}  // namespace understudy::tcp
