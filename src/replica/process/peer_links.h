// The two links to the holder of each other seat. Of two replicas, the one in the lower slot dials.
#pragma once

#include <array>

#include "link/transport/bundle.h"
#include "link/transport/kernel_probe.h"
#include "replica/process/roll_call.h"

namespace understudy::replica {

class PeerLinks {
 public:
  PeerLinks(link::Hub& hub, Core& core, const Membership& membership);

  // Returns false if no peer in that place makes such a call. Throws if the caller is in the place
  // of a holder that is linked.
  bool accept(const link::Hello& hello, link::Link& link);
  void probe(Slot peer) { probe_.start(peers_.at(peer).seat.place.address); }
  void clear(Slot peer) { peers_.at(peer).data->abort("its backlog is skipped"); }
  void send(Slot peer, log::Channel channel, const PeerMessage& message);
  // Follows the seats, and fits the data links to their paths. Call it after the core's turn.
  void turn(Instant now);
  // Only the two backups find out, each about the other.
  bool is_narrow(Slot peer, Instant now) const {
    return peers_.at(peer).data->loses_full_packets(now);
  }

 private:
  struct Peer {
    Seat seat;  // Under which the links were made.
    std::optional<uint64_t> severances;
    link::Link control;
    std::optional<link::Bundle> data;
    bool is_dialled = false;
    bool is_heard = false;  // On the present control link.
  };

  link::Handlers handlers(Slot peer, log::Channel channel);
  void link_came_up(Slot peer, log::Channel channel);
  void replace_control(Slot peer, link::Link link);
  bool is_outdated(Slot peer) const;
  void hang_up(Slot peer);
  void follow_seat(Slot peer);

  link::Hub& hub_;
  Core& core_;
  const Membership& membership_;
  RollCall roll_call_{hub_, core_, membership_};
  std::array<Peer, kReplicas> peers_;
  link::KernelProbe probe_{hub_, [this] { core_.probe_answered(Clock::now()); }};
  std::optional<Slot> leader_;
  size_t intake_ = 0;  // Bytes of log received in this period.
  size_t last_intake_ = 0;
  Instant period_end_;
};

}  // namespace understudy::replica
