// Moves bytes between a Caller and a socket of this host.
#pragma once

#include "base/event_loop.h"
#include "check/caller.h"

namespace understudy::check {

class Relay {
 public:
  // The socket must not block. `on_ready` may destroy the relay.
  Relay(EventLoop& loop, Fd socket, std::function<void()> on_ready);
  Relay(const Relay&) = delete;
  ~Relay() { loop_.forget(socket_.get()); }

  int socket() const { return socket_.get(); }
  bool was_reset() const { return was_reset_; }

  // Each returns how many bytes it moved.
  size_t read_for(Caller& caller);
  size_t write_from(Caller& caller);
  // After write_from().
  void pass_end(const Caller& caller);

 private:
  EventLoop& loop_;
  Fd socket_;
  bool readable_ = false;
  bool sent_end_ = false;
  bool was_reset_ = false;
};

}  // namespace understudy::check
