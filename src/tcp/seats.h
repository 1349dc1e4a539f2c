// Places for connections whose server reads a message only once it is whole, and so needs more than
// a small floor. A few at a time may hold a full one. If all shared the room, none might finish.
#pragma once

#include <deque>
#include <set>

#include "tcp/streams.h"

namespace understudy::tcp {

class Seats {
 public:
  void ask(StreamId id) {
    if (!seated_.contains(id) && asking_.insert(id).second) line_.push_back(id);
  }
  void leave(StreamId id) {
    seated_.erase(id);
    if (asking_.erase(id) > 0) std::erase(line_, id);
  }

  // `offer` returns whether that one still wants its seat.
  void fill(size_t seats, const auto& offer) {
    for (; !line_.empty() && seated_.size() < seats; line_.pop_front()) {
      asking_.erase(line_.front());
      if (offer(line_.front())) seated_.insert(line_.front());
    }
  }

  void fields(auto& archive) { archive(seated_, asking_, line_); }

 private:
  std::set<StreamId> seated_;
  std::set<StreamId> asking_;
  std::deque<StreamId> line_;
};

}  // namespace understudy::tcp
