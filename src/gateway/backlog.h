// Re-delivery: holds clients' packets from their arrival until a primary has settled them.
//
//   small -+-> sent -> settled
//   bulk  -+
//
// A flow with little waiting goes ahead of those with much, and no flow is ever reordered.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "gateway/flow.h"
#include "gateway/packet_queue.h"

namespace understudy::gateway {

class Backlog {
 public:
  // Counts of batches. Those that expired count as settled.
  struct Progress {
    uint64_t begun = 0;
    uint64_t sent = 0;
    uint64_t settled = 0;
  };

  explicit Backlog(size_t memory_limit);
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;

  void set_memory_limit(size_t memory_limit) { memory_limit_ = memory_limit; }
  // All that it keeps alive, with the unused parts of blocks.
  size_t memory() const;
  // Of the packets alone.
  size_t bytes() const { return bytes_; }
  Progress progress() const;

  // Room for any packet, until the next call that changes the backlog. Bulk that is read into it
  // stays there.
  MutableBytes room();
  // Returns false if there is no room. Bulk flows run out of room first.
  bool add(ByteView packet, Flow flow, bool is_syn, Instant now);
  // The next batch to send, with a new serial, or null. It is kept until it is settled.
  const Batch* take();
  void settle(uint64_t serial, const std::function<void(const tcp::Segment&)>& for_each_syn);
  // Everything is to be sent again, marked as re-delivered.
  void rewind();

  // Sequence numbers wrap, so a packet that is old enough, by the clock or by the group's log,
  // could pass for a new one.
  void note_log_bytes(uint64_t log_bytes);
  void note_horizon(uint64_t horizon);
  // Packets that wait on the host may be from before any news, so those keep the earlier age.
  void note_unread(bool some_wait);
  void expire(Instant now);
  void discard_syns();
  // For a group that was formed anew.
  void start_over();

 private:
  // Where a flow's latest packet waits.
  struct Mark {
    uint64_t batch = 0;
    uint32_t small_bytes = 0;
    bool bulk = false;
  };

  PacketQueue& next_queue();
  void drop_first_sent();
  std::array<std::deque<Batch>*, 3> all() { return {&sent_, &small_.batches(), &bulk_.batches()}; }

  size_t memory_limit_;
  size_t pinned_ = 0;
  size_t bytes_ = 0;
  GroupAge latest_;
  GroupAge age_;  // Of the next packet.
  bool unread_ = false;
  PacketQueue small_;
  PacketQueue bulk_;
  std::vector<Mark> marks_;
  std::deque<Batch> sent_;
  size_t resent_ = 0;  // How many of `sent_` have gone since the last rewind.
  uint64_t serial_ = 0;
};

}  // namespace understudy::gateway
