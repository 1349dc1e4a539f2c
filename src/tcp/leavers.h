// Clients whose close has arrived, and may still be hidden from the server.
//
// Closes wait for their turn, so the server can count more clients than it has. If each newcomer
// waits for one of those closes, that count never rises meanwhile, and no limit on clients is met
// that Linux would not have met. A close from the newcomer's own address goes first, which does the
// same for limits on each host. journal/bugs/reconnecting-pool-is-refused.md has the reasons.
#pragma once

#include <set>

#include "tcp/streams.h"

namespace understudy::tcp {

class Leavers {
 public:
  void add(const IpAddress& address, StreamId id) { all_.emplace(address, id); }
  void remove(const IpAddress& address, StreamId id) { all_.erase({address, id}); }

  // Gives each at most once, and drops those that are no longer worth waiting for.
  std::optional<StreamId> take_for(const IpAddress& newcomer, auto&& is_worth_waiting_for) {
    while (!all_.empty()) {
      const auto own = all_.lower_bound({newcomer, 0});
      const StreamId id = all_.extract(own != all_.end() ? own : all_.begin()).value().second;
      if (is_worth_waiting_for(id)) return id;
    }
    return std::nullopt;
  }

  void fields(auto& archive) { archive(all_); }

 private:
  std::set<std::pair<IpAddress, StreamId>> all_;
};

}  // namespace understudy::tcp
