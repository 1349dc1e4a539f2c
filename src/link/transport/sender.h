// The outgoing direction of a socket: it encrypts frames from where they lie, and sends them.
//
// The loop does that itself, or lends the sender to a lane, which keeps it until its queue is
// empty. Whatever is queued meanwhile is the lane's to send.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "base/event_loop.h"
#include "base/pieces.h"
#include "link/transport/lanes.h"
#include "link/transport/tls.h"

namespace understudy::link {

// A queue of this length may be holding back whoever fills it.
inline constexpr size_t kLongQueue = 64 * kKiB;

class Sender : public Lanes::Job {
 public:
  enum class Outcome {
    kEmpty,
    kMore,  // It stopped so that others get a turn.
    kFull,  // The kernel takes no more for now.
    kDead,
  };

  Sender(std::shared_ptr<const Fd> socket, std::shared_ptr<Tls> tls, EventLoop& loop);

  // Takes the frames, and leaves `frames` empty. Returns whether a lane has the sender. If
  // `awaited`, a lane wakes the loop when half of the queue has gone.
  bool queue(Pieces& frames, bool awaited);
  size_t queued_bytes() const { return queued_bytes_; }
  bool socket_is_full() const { return socket_is_full_; }

  // These two are for when no lane has it.
  Outcome send_some(size_t most_bytes);
  void mark_lent();

  // The loop is not woken again. Returns whether a lane still has the sender.
  bool close();

 private:
  bool take_turn() override;
  void wake_if_awaited();
  bool take_batch();
  bool encrypt_some();
  bool encrypt_gathered();
  Outcome send_encrypted();
  Outcome die();

  const std::shared_ptr<const Fd> socket_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> socket_is_full_ = false;

  std::mutex mutex_;
  EventLoop* loop_;
  std::deque<Pieces> queue_;
  Pieces spare_;
  bool lent_ = false;
  std::optional<size_t> wake_at_bytes_;

  // These belong to whichever thread has the sender.
  const std::shared_ptr<Tls> tls_;
  Pieces batch_;
  std::vector<ByteView> runs_;  // What is left of the batch, last first.
  Bytes gathered_;              // Short runs, which share a record.
  size_t encrypted_worth_ = 0;  // In bytes of frames.
  size_t sent_ = 0;             // Of the session's output.
};

}  // namespace understudy::link
