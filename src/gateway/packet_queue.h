// Packets in order, packed into blocks of memory from which they leave in batches, uncopied.
#pragma once

#include <deque>
#include <memory>

#include "base/buffer.h"
#include "base/time.h"

namespace understudy::gateway {

// Counts some memory towards a total, for as long as it lasts.
class Charge {
 public:
  Charge(size_t& total, size_t bytes) : total_(total), bytes_(bytes) { total_ += bytes_; }
  ~Charge() { total_ -= bytes_; }
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;

 private:
  size_t& total_;
  const size_t bytes_;
};

// How far the group had come, as far as the gateway has heard. Zero if it has not.
struct GroupAge {
  uint64_t log_bytes = 0;
  uint64_t horizon = 0;  // See tcp::Horizon.
};

struct Batch {
  SharedBytes packets;
  std::shared_ptr<const Charge> charge;  // For all the memory that `packets` keeps alive.
  Instant first_arrival;
  Instant last_arrival;
  GroupAge age;         // When it began. Its packets share the horizon.
  uint64_t serial = 0;  // Of its latest sending.
  bool redelivered = false;
  bool has_syn = false;
};

class PacketQueue {
 public:
  // Each block is charged to `pinned` until the queue has moved on and its last batch is gone.
  PacketQueue(size_t block_size, size_t& pinned) : block_size_(block_size), pinned_(pinned) {}

  size_t block_size() const { return block_size_; }
  // Where a packet can be put so that push() need not copy it.
  MutableBytes room_for(size_t packet_size);
  void push(ByteView packet, GroupAge age, Instant now);
  Batch pop();

  bool empty() const { return batches_.empty(); }
  std::deque<Batch>& batches() { return batches_; }
  const std::deque<Batch>& batches() const { return batches_; }
  // Batches are numbered from 1.
  uint64_t last_number() const { return departed_ + batches_.size(); }
  bool holds(uint64_t number) const { return number > departed_; }

 private:
  const size_t block_size_;
  size_t& pinned_;
  Buffer block_;
  std::shared_ptr<const Charge> charge_;
  std::deque<Batch> batches_;
  uint64_t departed_ = 0;
};

}  // namespace understudy::gateway
