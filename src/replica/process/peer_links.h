// The two links to each peer. Of two replicas, the one in the lower slot dials.
#pragma once

#include <array>

#include "link/transport/bundle.h"
#include "link/transport/kernel_probe.h"
#include "replica/core.h"
#include "replica/process/membership.h"

namespace understudy::replica {

class PeerLinks {
 public:
  PeerLinks(link::Hub& hub, Core& core);

  // Drops the links to a peer whose name or address has changed.
  void configure(const Membership& membership);
  // Returns false if peers have no link for that purpose.
  bool accept(Slot peer, link::Purpose purpose, link::Link link);
  void probe(Slot peer) { probe_.start(peers_.at(peer).node.address); }
  void clear(Slot peer) { peers_.at(peer).data->abort("its backlog is skipped"); }
  void send(Slot peer, log::Channel channel, const PeerMessage& message);
  // Fits the data links to their paths. Call it after the core's turn.
  void turn(Instant now);

 private:
  struct Peer {
    config::Node node;
    link::Link control;
    std::optional<link::Bundle> data;
  };

  link::Handlers handlers(Slot peer, log::Channel channel);
  void replace_control(Slot peer, link::Link link);

  link::Hub& hub_;
  Core& core_;
  std::array<Peer, kReplicas> peers_;
  link::KernelProbe probe_{hub_, [this] { core_.probe_answered(Clock::now()); }};
  Slot slot_ = 0;
  std::optional<Slot> leader_;
  size_t intake_ = 0;  // Bytes of log received in this period.
  size_t last_intake_ = 0;
  Instant period_end_;
};

}  // namespace understudy::replica
