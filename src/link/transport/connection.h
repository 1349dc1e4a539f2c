// The inside of a Link. While it is up it has a Wire, which it pings and watches for silence. A
// Dialer's also has a Caller, which brings it a new wire whenever it has none.
#pragma once

#include "base/rest.h"
#include "link/transport/caller.h"
#include "link/transport/link.h"

namespace understudy::link {

class Connection final : private Wire::Owner {
 public:
  static std::shared_ptr<Connection> dial(Switchboard& board, Endpoint address, Hello hello);
  // Offers the caller to `accept`, and tells it the verdict.
  static void answer(Switchboard& board, Endpoint caller, const Hello& hello,
                     uint32_t newest_version, Wire::Handle wire, const Listener::Accept& accept);

  Connection(Switchboard& board, Endpoint peer, Purpose purpose);
  ~Connection();

  void set_handlers(Handlers handlers);
  // Null unless it is up.
  Wire* wire() const { return wire_.get(); }
  Endpoint peer() const { return peer_; }
  bool is_mirrors() const { return is_mirrors_; }
  uint32_t version() const { return version_; }
  const std::string& failure() const { return caller_ ? caller_->failure() : failure_; }
  bool refused() const { return caller_ && caller_->refused(); }
  void pause_reading(bool paused);
  void set_resting(bool rests, Instant now);
  void drop(const std::string& reason);
  void keys_changed();

 private:
  void attach(Wire::Handle wire);
  void hear(const Message& message) override;
  void wire_ended(const std::string& reason) override;
  void check(Instant now);
  void ping();

  Switchboard& board_;
  const Endpoint peer_;
  const Purpose purpose_;
  std::shared_ptr<const Handlers> handlers_;
  std::optional<Caller> caller_;
  Wire::Handle wire_;
  uint32_t version_ = kOldestProtocolVersion;  // Of the last wire.
  Alarm alarm_;
  std::string failure_;

  Duration patience_{};
  Rest rest_;
  Instant listening_since_;
  Instant pinged_at_;
  bool is_mirrors_ = false;
  bool paused_ = false;
  bool delivered_ = false;  // A message, since the last ping.
};

}  // namespace understudy::link
