// Writes a group's packets to its TUN device, behind the fence.
//
// Each write runs the rest of the host's network stack, so it is the gateway's dearest step. A few
// packets are written at once, on the caller's thread. More are split by flow into lanes, which a
// pool of threads serves in turns; a lane is served by one thread at a time, so flows keep their
// order.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "base/position.h"
#include "base/time.h"
#include "gateway/tun.h"
#include "link/transport/writer_pool.h"

namespace understudy::gateway {

// One thread owns it, through a shared_ptr.
class Egress : public std::enable_shared_from_this<Egress> {
 public:
  // `drained` is called from another thread, when full() may have become false.
  Egress(Tun tun, link::WriterPool& pool, std::function<void()> drained);

  const Tun& tun() const { return tun_; }

  // Once this returns, no packet passed under another epoch will be written.
  void set_fence(Epoch epoch, Instant lease_end);
  // Each packet is written only if, at that moment, the epoch is the same and the lease holds.
  void pass(ByteView packets);
  // Wakes the pool, if it has work. Call it once for each turn of the loop.
  void end_turn();
  bool full() const;
  // Once this returns, nothing is written and `drained` is not called.
  void close();

 private:
  struct Chunk {
    Epoch epoch = 0;
    Bytes packets;
  };

  struct Lane {
    Bytes gathering;  // The owner's alone.
    std::mutex mutex;
    std::deque<Chunk> chunks;
    bool scheduled = false;
  };

  void write_fenced(Epoch epoch, ByteView packets);
  void queue_gathered(Lane& lane);
  bool serve(Lane& lane);

  const Tun tun_;
  link::WriterPool& pool_;
  const std::function<void()> drained_;

  std::atomic<Epoch> epoch_ = 0;
  std::atomic<Instant> lease_end_ = Instant::min();
  std::shared_mutex writing_;  // Shared by each thread between its check and its write.

  std::vector<Lane> lanes_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::vector<std::function<bool()>> unsubmitted_;
  size_t turn_cost_ = 0;
};

}  // namespace understudy::gateway
