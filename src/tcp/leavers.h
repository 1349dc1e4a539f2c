// Clients whose close has arrived, and may still be hidden from the server.
//
// Closes wait for their turn, so the server can count more clients than it has. If each newcomer
// waits for one of those closes, that count never rises meanwhile, and no limit on clients is met
// that Linux would not have met. A close on the newcomer's own port goes first, since each port may
// have a server of its own, and there one from its own address, for limits on each host.
// journal/bugs/reconnecting-pool-is-refused.md has the reasons.
#pragma once

#include <set>

#include "tcp/streams.h"

namespace understudy::tcp {

class Leavers {
 public:
  void add(const Flow& flow, StreamId id) { all_.insert(key_of(flow, id)); }
  void remove(const Flow& flow, StreamId id) { all_.erase(key_of(flow, id)); }

  // Gives each at most once, and drops those that are no longer worth waiting for.
  std::optional<StreamId> take_for(const Flow& newcomer, auto&& is_worth_waiting_for) {
    while (!all_.empty()) {
      const StreamId id = all_.extract(closest_to(newcomer)).value().id;
      if (is_worth_waiting_for(id)) return id;
    }
    return std::nullopt;
  }

  void fields(auto& archive) { archive(all_); }

 private:
  struct Key {
    uint16_t port = 0;
    IpAddress client;
    StreamId id = 0;

    auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  static Key key_of(const Flow& flow, StreamId id) {
    return {flow.local.port, flow.peer.address, id};
  }

  // If any has the newcomer's port, so has one of its two neighbours in the order.
  std::set<Key>::iterator closest_to(const Flow& newcomer) const {
    const auto next = all_.lower_bound(key_of(newcomer, 0));
    const bool has_its_port = next != all_.end() && next->port == newcomer.local.port;
    return has_its_port || next == all_.begin() ? next : std::prev(next);
  }

  std::set<Key> all_;
};

}  // namespace understudy::tcp
