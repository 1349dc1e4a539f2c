// A replica's links to its peers, its gateways and those who run jobs through it.
#pragma once

#include "replica/process/gateway_links.h"
#include "replica/process/job_links.h"
#include "replica/process/peer_links.h"

namespace understudy::replica {

class ReplicaLinks final : public Links {
 public:
  // It does not touch `core` before configure().
  ReplicaLinks(link::Hub& hub, Core& core, const Membership& membership)
      : membership_(membership), peers_(hub, core, membership), gateways_(hub, core), jobs_(core) {}

  // Call it whenever the membership has changed.
  void configure();
  // Throws if neither the seats nor the configuration list the sender in that role.
  void accept(const link::Hello& hello, link::Link link);
  // After the core's turn.
  void turn(Instant now);
  const PeerLinks& peers() const { return peers_; }

  void send_to_peer(Slot peer, log::Channel channel, const PeerMessage& message) override {
    peers_.send(peer, channel, message);
  }
  void probe(Slot peer) override { peers_.probe(peer); }
  void clear_data_link(Slot peer) override { peers_.clear(peer); }
  void send_grant(Route gateway, const link::Grant& grant) override {
    gateways_.send(gateway, grant);
  }
  void send_outbound(Route gateway, const link::Outbound& outbound) override {
    gateways_.send(gateway, outbound);
  }
  size_t queued_for(Route gateway) const override { return gateways_.queued_bytes(gateway); }
  link::Delivery delivery_to(Route gateway) const override { return gateways_.delivery(gateway); }
  void send_trial(Route gateway, const link::Trial& trial) override {
    gateways_.send(gateway, trial);
  }
  void pause_intake(bool paused) override { gateways_.pause_intake(paused); }
  void send_to_caller(const runtime::FromJob& reply) override { jobs_.send(reply); }

 private:
  const Membership& membership_;
  PeerLinks peers_;
  GatewayLinks gateways_;
  JobLinks jobs_;
};

}  // namespace understudy::replica
