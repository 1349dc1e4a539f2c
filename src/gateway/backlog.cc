#include "gateway/backlog.h"

#include <algorithm>
#include <utility>

#include "base/packet_batch.h"

namespace understudy::gateway {
namespace {

constexpr size_t kSmallFlowBytes = 8 * kKiB;
constexpr size_t kSmallBlock = 64 * kKiB;
// It is left once the largest packet might not fit, so it is at least three quarters full.
constexpr size_t kBulkBlock = 256 * kKiB;
constexpr size_t kMarks = 4096;
constexpr Duration kLongestOvertaking = 50ms;
constexpr Duration kOldestTime = 2min;
constexpr uint64_t kOldestLogBytes = kGiB;

}  // namespace

Backlog::Backlog(size_t memory_limit)
    : memory_limit_(memory_limit),
      small_(kSmallBlock, pinned_),
      bulk_(kBulkBlock, pinned_),
      marks_(kMarks) {}

size_t Backlog::memory() const {
  return pinned_ +
         sizeof(Batch) * (sent_.size() + small_.batches().size() + bulk_.batches().size());
}

Backlog::Progress Backlog::progress() const {
  const uint64_t begun = small_.last_number() + bulk_.last_number();
  const uint64_t sent = begun - small_.batches().size() - bulk_.batches().size();
  return {begun, sent, sent - sent_.size()};
}

MutableBytes Backlog::room() {
  return bulk_.room_for(kMaxPacketSize);
}

bool Backlog::add(ByteView packet, Flow flow, bool is_syn, Instant now) {
  Mark mark = marks_[flow % kMarks];
  if (!(mark.bulk ? bulk_ : small_).holds(mark.batch)) mark = {};
  mark.bulk = mark.bulk || mark.small_bytes + packet.size() > kSmallFlowBytes;
  PacketQueue& queue = mark.bulk ? bulk_ : small_;
  // Either this packet or the next room() may begin a block.
  const size_t limit = mark.bulk ? memory_limit_ - memory_limit_ / 8 : memory_limit_;
  if (memory() + queue.block_size() + sizeof(Batch) > limit) return false;

  queue.push(packet, age_, now);
  queue.batches().back().has_syn |= is_syn;
  bytes_ += sizeof(uint32_t) + packet.size();
  mark.batch = queue.last_number();
  if (!mark.bulk) mark.small_bytes += packet.size();
  marks_[flow % kMarks] = mark;
  return true;
}

// Bulk goes first only when all of it arrived before any of the small, which keeps flows in order.
PacketQueue& Backlog::next_queue() {
  if (small_.empty()) return bulk_;
  if (bulk_.empty()) return small_;
  const Duration overtaken =
      small_.batches().front().first_arrival - bulk_.batches().front().last_arrival;
  return overtaken > kLongestOvertaking ? bulk_ : small_;
}

const Batch* Backlog::take() {
  INVARIANT(resent_ <= sent_.size() && bytes_ <= pinned_);
  if (resent_ == sent_.size()) {
    PacketQueue& queue = next_queue();
    if (queue.empty()) return nullptr;
    sent_.push_back(queue.pop());
  }
  Batch& batch = sent_[resent_++];
  batch.serial = ++serial_;
  return &batch;
}

void Backlog::drop_first_sent() {
  bytes_ -= sent_.front().packets.size();
  sent_.pop_front();
  if (resent_ > 0) --resent_;
}

void Backlog::settle(uint64_t serial,
                     const std::function<void(const tcp::Segment&)>& for_each_syn) {
  for (; resent_ > 0 && sent_.front().serial <= serial; drop_first_sent()) {
    if (!sent_.front().has_syn) continue;
    for_each_packet(sent_.front().packets, [&](ByteView packet) {
      const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
      if (segment && segment->opens()) for_each_syn(*segment);
    });
  }
}

void Backlog::rewind() {
  resent_ = 0;
  for (std::deque<Batch>* batches : all()) {
    for (Batch& batch : *batches) batch.redelivered = true;
  }
}

// What came before the first news has no horizon either, which makes the primary wary of it.
void Backlog::note_log_bytes(uint64_t log_bytes) {
  if (log_bytes <= latest_.log_bytes) return;
  const bool is_first = std::exchange(latest_.log_bytes, log_bytes) == 0;
  if (is_first || !unread_) age_.log_bytes = log_bytes;
  if (!is_first) return;
  for (std::deque<Batch>* batches : all()) {
    for (Batch& batch : *batches) batch.age.log_bytes = log_bytes;
  }
}

void Backlog::note_horizon(uint64_t horizon) {
  latest_.horizon = horizon;
  if (!unread_) age_.horizon = horizon;
}

void Backlog::note_unread(bool some_wait) {
  unread_ = some_wait;
  if (!unread_) age_ = latest_;
}

void Backlog::expire(Instant now) {
  const auto is_old = [&](const Batch& batch) {
    return now - batch.first_arrival > kOldestTime ||
           latest_.log_bytes > batch.age.log_bytes + kOldestLogBytes;
  };
  for (PacketQueue* queue : {&small_, &bulk_}) {
    while (!queue->empty() && is_old(queue->batches().front())) {
      bytes_ -= queue->pop().packets.size();
    }
  }
  // These are in the order of sending, so an old one may lie behind younger ones, which go too.
  const auto last_old = std::find_if(sent_.rbegin(), sent_.rend(), is_old);
  for (auto count = sent_.rend() - last_old; count > 0; --count) drop_first_sent();
}

void Backlog::start_over() {
  expire(kNever);
  INVARIANT(bytes_ == 0);
  age_ = latest_ = {};
}

// Every batch is copied, so that no block is kept for the little that is left in it.
void Backlog::discard_syns() {
  for (std::deque<Batch>* batches : all()) {
    for (Batch& batch : *batches) {
      Bytes kept;
      for_each_packet(batch.packets, [&](ByteView packet) {
        const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
        if (!segment || !segment->opens()) append_packet(kept, packet);
      });
      kept.shrink_to_fit();
      bytes_ -= batch.packets.size() - kept.size();
      batch.charge = std::make_shared<const Charge>(pinned_, kept.size());
      batch.packets = SharedBytes(std::move(kept));
    }
  }
}

}  // namespace understudy::gateway
