// Bulk input that has arrived, and waits for room in the log while small requests go ahead.
//
// A client's window cannot be taken back, so when the log slows down, far more arrives than it
// should hold. That waits here, in the order of its arrival. If the wait lasts, all windows shrink
// to one equal share, which moves the queue back to the clients. journal/one-window.md has the
// figures.
#pragma once

#include <deque>
#include <unordered_map>

#include "tcp/event_queue.h"
#include "tcp/stack.h"

namespace understudy::tcp {

class BulkQueue {
 public:
  explicit BulkQueue(EventQueue& events) : events_(events) {}

  // `uncommitted` is how much of that connection's earlier input is not committed.
  void add(StreamId id, event::Data data, size_t uncommitted, Instant now);
  // As in Stack::admit_bulk().
  void admit(size_t room, size_t window, Instant now);
  // At that connection's end. None of what waits was acknowledged, so it is lost as on the wire.
  void drop(StreamId id) { counts_.erase(id); }

  // How far beyond its committed input a client this far away may be invited to send.
  size_t share(Duration distance) const;
  const WaitingBulk& waiting() const { return waiting_; }

 private:
  struct Piece {
    StreamId id = 0;
    Offset at = 0;
    Bytes bytes;
    Instant since;
  };

  EventQueue& events_;
  std::deque<Piece> pieces_;
  std::unordered_map<StreamId, size_t> counts_;  // Of the pieces of each open connection.
  WaitingBulk waiting_;
  size_t room_ = SIZE_MAX;
  size_t owed_ = 0;  // To the queue, for the small input that has overtaken it.
  std::optional<double> share_;
  Instant admitted_at_;
};

}  // namespace understudy::tcp
