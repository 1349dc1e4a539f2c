// The inside of a Link: a socket, its TLS session, the greeting, and for a dialer the retries.
//
//   closed -> connecting -> securing -> greeting -> up -> closed
//
// The dialer greets with a Hello. The listener answers with a reason for refusal, empty if none.
#pragma once

#include "link/transport/link.h"
#include "link/transport/switchboard.h"
#include "link/transport/wire.h"

namespace understudy::link {

// What a Listener wants to hear of a caller that is not yet admitted.
struct Reception {
  std::function<void(const Hello&, Link)> admit;  // Throws an Error to refuse.
  std::function<void(Ipv4 caller)> wrong_key;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  static std::shared_ptr<Connection> dial(Switchboard& board, Endpoint address, Hello hello);
  static std::shared_ptr<Connection> answer(Switchboard& board, Fd socket, Endpoint caller,
                                            Reception reception);

  Connection(Switchboard& board, Endpoint peer);
  ~Connection();

  // For Link.
  void set_handlers(Handlers handlers);
  bool up() const { return phase_ == Phase::kUp && !dropped_; }
  bool in_handshake() const { return phase_ == Phase::kSecuring || phase_ == Phase::kGreeting; }
  Endpoint peer() const { return peer_; }
  const std::string& failure() const { return failure_; }
  bool refused() const { return !complaint_.empty() && complaint_ == failure_; }
  FrameWriter& begin_message() { return outgoing_; }
  void end_message();
  size_t queued_bytes() const;
  bool socket_is_full() const { return blocked_; }
  size_t window_room() const;
  void pause_reading(bool paused);
  void drop(const std::string& reason);
  void release();

  // For Switchboard. Only flush() calls handlers. check() returns when to check again.
  void keys_changed();
  Instant check(Instant now, bool we_stalled);
  void flush(Instant now);

 private:
  enum class Phase { kClosed, kConnecting, kSecuring, kGreeting, kUp };

  template <class Step>
  void guarded(Step step);
  void attach(Fd socket, Phase phase);
  void connect();
  void keep_as_straggler(Instant now);
  void hear_straggler();
  Fd forget_straggler();
  void finish_connecting();
  void on_ready(uint32_t events);
  void read();
  void deliver(const Message& message);
  void admit(const Hello& hello);
  void hear_verdict(const std::string& refusal);
  void write();
  void update_interest();
  void want_flush();
  void enter(Phase phase);
  Duration ping_interval() const;
  Duration patience() const;
  void close();
  void fail(const std::string& reason, Duration retry_after);
  void fail_for_key();
  void complain(const std::string& reason);

  Switchboard& board_;
  const Endpoint peer_;
  Hello hello_;
  bool dials_ = false;
  bool delivered_ = false;  // A message, since the last ping.
  Reception reception_;
  std::shared_ptr<const Handlers> handlers_;

  Phase phase_ = Phase::kClosed;
  std::shared_ptr<Wire> wire_;
  FrameWriter outgoing_;
  FrameReader incoming_;
  size_t handshake_bytes_ = 0;
  uint32_t interest_ = 0;
  bool paused_ = false;
  bool blocked_ = false;  // The kernel's send queue is full.
  bool flush_wanted_ = false;
  bool admitting_ = false;
  bool released_ = false;
  std::optional<std::string> dropped_;

  Instant heard_;  // Until the link is up: when this phase began.
  Instant spoke_;
  Instant up_since_;
  Instant redial_at_ = kNever;
  Duration round_trip_{};  // Of the last TCP handshake.
  Fd straggler_;
  Instant straggler_since_;
  size_t keys_refused_ = 0;
  std::string failure_;
  std::string complaint_;
};

}  // namespace understudy::link
