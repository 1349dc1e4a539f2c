// The inside of a Hub: which connections have output, and when one next needs attention.
#pragma once

#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "base/event_loop.h"
#include "link/transport/keys.h"
#include "link/transport/writer_pool.h"

namespace understudy::link {

class Bundle;
class Connection;

class Switchboard {
 public:
  Switchboard(EventLoop& loop, Keys keys, bool use_writers);

  EventLoop& loop() { return loop_; }
  const Keys& keys() const { return keys_; }
  // All connections read into this, and decrypt it at once.
  MutableBytes wire_buffer() { return wire_buffer_; }
  // Started on first use. Null if they are not wanted, or the host has too few cores.
  WriterPool* writers();

  void add(Connection& connection) { connections_.insert(&connection); }
  void remove(Connection& connection) { connections_.erase(&connection); }
  void flush_later(std::weak_ptr<Connection> connection);
  void check_by(Instant when);
  // A sender that was held back by a long queue gets another turn.
  void queue_shrank(size_t from, size_t to);
  void deal_soon(Bundle& bundle);
  void stop_dealing(Bundle& bundle) { dealers_.erase(&bundle); }

  void set_keys(Keys keys);
  void flush(Instant now);
  Instant deadline() const;

 private:
  void check_all(Instant now);
  void deal(Instant now);

  EventLoop& loop_;
  Keys keys_;
  const bool use_writers_;
  Bytes wire_buffer_;
  std::unordered_set<Connection*> connections_;
  std::vector<std::weak_ptr<Connection>> unflushed_;
  std::vector<std::weak_ptr<Connection>> flushing_;
  Instant next_check_ = kNever;
  std::unordered_set<Bundle*> dealers_;  // Those that hold messages.
  Instant next_deal_ = kNever;
  bool another_turn_ = false;
  std::optional<WriterPool> writers_;
};

}  // namespace understudy::link
