// Chooses the gateway for a SYN or a datagram, which has no client's packet to follow. Not every
// gateway need have a path to a peer, so each address keeps one for as long as it answers.
#pragma once

#include <algorithm>
#include <map>

#include "tcp/stack.h"

namespace understudy::tcp {

class Ways {
 public:
  explicit Ways(const std::vector<Route>& open) : open_(open) {}

  size_t count() const { return open_.size(); }

  Route take(const IpAddress& peer, Instant now) {
    if (ways_.size() >= kRemembered) ways_.clear();
    Way& way = ways_[peer];
    if (open_.empty()) return way.route;
    const auto present = std::ranges::find(open_, way.route);
    if (present == open_.end()) {
      way = {open_.front()};
    } else if (way.leave_at <= now) {
      way = {present + 1 == open_.end() ? open_.front() : present[1]};
    }
    way.leave_at = std::min(way.leave_at, now + kPatience);
    return way.route;
  }

  void note_answer(const IpAddress& peer) { set(peer, kNever); }
  void note_dead_end(const IpAddress& peer) { set(peer, Instant::min()); }

 private:
  static constexpr size_t kRemembered = 65536;
  static constexpr Duration kPatience = 500ms;

  struct Way {
    Route route = 0;
    Instant leave_at = kNever;
  };

  void set(const IpAddress& peer, Instant leave_at) {
    if (const auto way = ways_.find(peer); way != ways_.end()) way->second.leave_at = leave_at;
  }

  const std::vector<Route>& open_;
  std::map<IpAddress, Way> ways_;
};

}  // namespace understudy::tcp
