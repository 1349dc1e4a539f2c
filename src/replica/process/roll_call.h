// Finds out who is at a seat's address. While a replica has no link to a peer, it calls there, and
// the two ends tell each other who they are and what they know of the seats.
#pragma once

#include <list>

#include "link/transport/link.h"
#include "replica/core.h"
#include "replica/process/membership.h"

namespace understudy::replica {

class RollCall {
 public:
  RollCall(link::Hub& hub, Core& core, const Membership& membership)
      : hub_(hub), core_(core), membership_(membership) {}

  void accept(link::Link link);
  // Calls the peers that are `missing` or contested, and tells all who listen of any change.
  void turn(const std::array<bool, kReplicas>& missing);
  // Whether the one that answers there has said that it would not link with this replica.
  bool is_turned_away_by(Slot peer) const;

 private:
  struct Call {
    Seat seat;
    link::Dialer link;
    std::optional<Introduction> answer;
  };

  struct Caller {
    link::Link link;
    std::optional<Introduction> said;
  };

  void call(Slot peer, const Seat& seat);
  bool is_contested(Slot peer) const;

  link::Hub& hub_;
  Core& core_;
  const Membership& membership_;
  std::array<std::optional<Call>, kReplicas> calls_;
  std::list<Caller> callers_;
  Introduction told_;
};

}  // namespace understudy::replica
