// The inside of a Hub: what the links of one loop share, and which of them need attention when.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "base/event_loop.h"
#include "link/transport/keys.h"
#include "link/transport/lanes.h"

namespace understudy::link {

class Alarm;
class Bundle;
class Connection;
class Wire;

class Switchboard {
 public:
  Switchboard(EventLoop& loop, Keys keys);

  EventLoop& loop() { return loop_; }
  const Keys& keys() const { return keys_; }
  const Keys& admitted_keys() const { return admitted_keys_; }  // Also those of mirrors.
  bool has_key(const Key& key) const;
  // The loop reads any socket into this, and decrypts it at once.
  MutableBytes scratch() { return scratch_; }
  // Either may be null.
  Lanes* sending_lanes();
  Lanes* receiving_lanes();
  // When this process last came back from being stopped. Silence until then may be its own doing.
  Instant stalled_until() const { return stalled_until_; }

  void add(Connection& connection) { connections_.insert(&connection); }
  void remove(Connection& connection) { connections_.erase(&connection); }
  void flush_later(std::weak_ptr<Wire> wire) { unflushed_.push_back(std::move(wire)); }
  // For a sender that was held back by a long queue.
  void take_another_turn() { another_turn_ = true; }
  void deal_soon(Bundle& bundle);
  void stop_dealing(Bundle& bundle) { dealers_.erase(&bundle); }

  void set_keys(Keys keys, const Keys& mirrors);
  void flush(Instant now);
  Instant deadline() const;

 private:
  friend Alarm;
  using Alarms = std::multimap<Instant, Alarm*>;

  void ring_alarms(Instant now);
  void deal(Instant now);

  EventLoop& loop_;
  Keys keys_;
  Keys admitted_keys_ = keys_;
  Bytes scratch_;
  std::shared_ptr<Lanes> sending_lanes_;
  std::shared_ptr<Lanes> receiving_lanes_;
  std::unordered_set<Connection*> connections_;
  std::vector<std::weak_ptr<Wire>> unflushed_;
  std::vector<std::weak_ptr<Wire>> flushing_;
  Alarms alarms_;
  Instant stalled_until_;
  std::unordered_set<Bundle*> dealers_;  // Those that hold messages.
  Instant next_deal_ = kNever;
  bool another_turn_ = false;
};

// Rings once, inside a later flush(). What it calls may destroy it.
class Alarm {
 public:
  Alarm(Switchboard& board, std::function<void(Instant now)> ring);
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() { cancel(); }

  // The time must be in the future, or it may pass for a stall.
  void set(Instant when);
  void set_for_next_flush() { move_to(Instant()); }
  void cancel();

 private:
  friend Switchboard;
  void move_to(Instant when);

  Switchboard::Alarms& alarms_;
  const std::function<void(Instant now)> ring_;
  std::optional<Switchboard::Alarms::iterator> place_;
};

}  // namespace understudy::link
