// For how long a replica has missed each peer and gateway. A machine replaces a peer by that, and
// the replica itself retires a gateway. Only time in which the group has a leader counts, so
// nobody is given up for an outage that all shared.
#pragma once

#include "replica/core.h"
#include "replica/process/history.h"
#include "replica/process/membership.h"

namespace understudy::replica {

class Absences {
 public:
  struct Peer {
    Duration missing{};
    bool is_drained = false;  // As it last said.
  };

  Absences(const Core& core, Membership& membership, History& history, const Host& host);

  // These two return whether they have changed the membership's retired gateways.
  bool turn(Instant now);
  bool hear_call(const link::Hello& hello);

  const Peer& peer(Slot slot) const { return peers_.at(slot); }

 private:
  struct Gateway {
    Duration missing{};
    bool has_called = false;
  };

  void remember_drained(const Seats& seats);
  void count_peers(Duration step, Instant now);
  void count_gateways(Duration step, Instant now);
  bool retire_gateways();

  const Core& core_;
  Membership& membership_;
  History& history_;
  const Host& host_;
  Instant counted_at_ = Instant::min();
  std::optional<Seats> seats_;
  nlohmann::json drained_ = nlohmann::json::array();  // The address of each such peer, as stored.
  std::array<Peer, kReplicas> peers_;
  std::map<std::string, Gateway> gateways_;
};

}  // namespace understudy::replica
