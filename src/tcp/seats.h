// Room for connections whose server reads a message only once it is whole, and so needs more than a
// small floor. They borrow by the byte while they can. That might leave none able to finish, so
// there are also a few seats, each good for a full floor.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "tcp/streams.h"

namespace understudy::tcp {

class Seats {
 public:
  size_t lent() const { return lent_; }
  bool has(StreamId id) const { return seated_.contains(id); }

  void ask(StreamId id) {
    if (asking_.insert(id).second) line_.push_back(id);
  }
  void leave(StreamId id) {
    repay(id);
    seated_.erase(id);
    if (asking_.erase(id) > 0) std::erase(line_, id);
  }

  // `widen` returns that one's new buffer, or zero if it no longer needs one.
  void fill(size_t seats, const auto& may_lend, const auto& widen) {
    for (; !line_.empty(); line_.pop_front()) {
      const bool lends = may_lend();
      if (!lends && seated_.size() >= seats) return;
      const StreamId id = line_.front();
      asking_.erase(id);
      const size_t buffer = widen(id);
      if (buffer == 0) continue;
      repay(id);
      if (lends) {
        lent_ += advances_[id] = buffer;
      } else {
        seated_.insert(id);
      }
    }
  }

  void fields(auto& archive) { archive(lent_, advances_, seated_, asking_, line_); }

 private:
  void repay(StreamId id) {
    if (const auto advance = advances_.extract(id)) lent_ -= advance.mapped();
  }

  size_t lent_ = 0;
  std::map<StreamId, size_t> advances_;
  std::set<StreamId> seated_;
  std::set<StreamId> asking_;
  std::deque<StreamId> line_;
};

}  // namespace understudy::tcp
