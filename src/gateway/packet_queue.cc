#include "gateway/packet_queue.h"

#include <cstring>

namespace understudy::gateway {
namespace {

using Length = uint32_t;  // As in base/packet_batch.h.

// Nothing overtakes a batch that has begun to leave.
constexpr size_t kLargestBatch = 128 * kKiB;
// A batch expires as a whole.
constexpr Duration kLongestBatch = 1s;

}  // namespace

MutableBytes PacketQueue::room_for(size_t packet_size) {
  INVARIANT(sizeof(Length) + packet_size <= block_size_);
  if (block_.room().size() < sizeof(Length) + packet_size) {
    block_ = Buffer(block_size_);
    charge_ = std::make_shared<const Charge>(pinned_, block_.capacity());
  }
  return block_.room().subspan(sizeof(Length), packet_size);
}

void PacketQueue::push(ByteView packet, GroupAge age, Instant now) {
  const Length length = packet.size();
  uint8_t* const place = room_for(length).data();
  if (place != packet.data()) std::memcpy(place, packet.data(), length);
  const MutableBytes frame = block_.room().first(sizeof length + length);
  std::memcpy(frame.data(), &length, sizeof length);
  block_.fill(frame.size());

  const bool joins = !empty() && batches_.back().charge == charge_ &&
                     !batches_.back().redelivered && batches_.back().age.horizon == age.horizon &&
                     now - batches_.back().first_arrival < kLongestBatch &&
                     batches_.back().packets.size() + frame.size() <= kLargestBatch;
  if (!joins) batches_.push_back({.charge = charge_, .first_arrival = now, .age = age});
  Batch& batch = batches_.back();
  INVARIANT(!joins || batch.packets.end() == frame.data());
  const size_t earlier = batch.packets.size();
  batch.packets = block_.share({frame.data() - earlier, earlier + frame.size()});
  batch.last_arrival = now;
}

Batch PacketQueue::pop() {
  INVARIANT(!empty());
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  ++departed_;
  return batch;
}

}  // namespace understudy::gateway
