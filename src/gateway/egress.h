// Writes a group's packets to its TUN device, behind the fence, from where the link decrypted them.
//
// Each write runs the rest of the host's network stack, so it is the gateway's dearest step. A few
// packets may be written at once, on the caller's thread. Others are split by flow into the pool's
// lanes, so flows keep their order.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "base/position.h"
#include "base/time.h"
#include "gateway/tun.h"
#include "gateway/writer_pool.h"

namespace understudy::gateway {

// One thread owns it, through a shared_ptr.
class Egress : public std::enable_shared_from_this<Egress> {
 public:
  // `drained` is called from another thread, when full() may have become false or a packet has
  // missed its lease.
  Egress(Tun tun, WriterPool& pool, std::function<void()> drained);

  const Tun& tun() const { return tun_; }

  // Once this returns, no packet passed under another epoch will be written.
  void set_fence(Epoch epoch, Instant lease_end);
  // Each packet is written only if, at that moment, the epoch is the same and the lease holds.
  // Returns whether the caller's thread did it.
  bool pass(const SharedBytes& packets, bool caller_has_time);
  // Those of the present epoch that were not written, because the lease had ended.
  Bytes take_lapsed();
  bool has_lapsed() const { return has_lapsed_; }
  // Whether too much is queued here, or `elsewhere` on its way here.
  bool full(size_t elsewhere = 0) const;
  // Once this returns, nothing is written and `drained` is not called.
  void close() { set_fence(0, Instant::min()); }

 private:
  class Queued;

  void write_fenced(Epoch epoch, ByteView packet);
  void hand_to_pool(const SharedBytes& packets);

  const Tun tun_;
  WriterPool& pool_;
  const std::function<void()> drained_;
  std::vector<std::shared_ptr<WriterPool::Lane>> lanes_;

  std::atomic<Epoch> epoch_ = 0;
  std::atomic<Instant> lease_end_ = Instant::min();
  std::shared_mutex writing_;  // Shared by each of the pool's threads between check and write.
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> has_lapsed_ = false;
  std::mutex lapsing_;
  Bytes lapsed_;
};

}  // namespace understudy::gateway
