// A socket that has been secured, as its loop sees it. It decides whether the loop or a lane works
// each direction, and in either case delivers the messages on the loop, in order.
#pragma once

#include "link/transport/greeting.h"
#include "link/transport/receiver.h"
#include "link/transport/sender.h"
#include "link/transport/switchboard.h"

namespace understudy::link {

class Wire : public std::enable_shared_from_this<Wire> {
 public:
  // It is called inside EventLoop::wait(), and may close the wire or pass it on.
  class Owner {
   public:
    // If it throws DecodeError, the wire ends.
    virtual void hear(const Message& message) = 0;
    // The owner must let go of the wire.
    virtual void wire_ended(const std::string& reason) = 0;

   protected:
    ~Owner() = default;
  };

  struct Closer {
    void operator()(Wire* wire) const { wire->close(); }
  };
  // The wire outlives this for as long as it is in the middle of a call.
  using Handle = std::unique_ptr<Wire, Closer>;

  static Handle open(Switchboard& board, Fd socket, const Sessions& sessions);
  Wire(Switchboard& board, Fd socket, const Sessions& sessions);

  void set_owner(Owner& owner) { owner_ = &owner; }
  int fd() const { return socket_->get(); }
  const Key& key() const { return key_; }
  Instant heard_at() const { return receiver_->heard_at(); }
  Instant spoke_at() const { return spoke_at_; }

  // Write into this, and then call queued().
  FrameWriter& frames() { return frames_; }
  void queued();
  size_t queued_bytes() const { return frames_.size() + sender_->queued_bytes(); }
  bool socket_is_full() const { return sender_->socket_is_full(); }
  void pause_reading(bool paused);

  // For Switchboard.
  void flush(Instant now);
  // One attempt to write what is queued, before closing.
  void say_last_words();

 private:
  void close();
  void on_ready(uint32_t events);
  void read();
  void collect();
  bool deliver(const Message& message);
  void end(const std::string& reason);
  void want_flush();
  void update_interest();

  Switchboard& board_;
  const std::shared_ptr<const Fd> socket_;
  const Key key_;
  const bool may_lend_;
  std::shared_ptr<Wire> while_open_;
  Owner* owner_ = nullptr;
  uint32_t interest_ = 0;

  const std::shared_ptr<Sender> sender_;
  FrameWriter frames_;
  BulkMeter sent_;
  Instant spoke_at_ = Clock::now();
  bool flush_wanted_ = false;
  bool queue_was_long_ = false;  // Since the last flush.
  bool waits_for_room_ = false;

  std::shared_ptr<Receiver> receiver_;
  bool receiver_is_lent_ = false;
  bool paused_ = false;
};

}  // namespace understudy::link
