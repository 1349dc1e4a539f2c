// The two links that each gateway dials.
#pragma once

#include <map>

#include "link/transport/bundle.h"
#include "replica/core.h"

namespace understudy::replica {

class GatewayLinks {
 public:
  GatewayLinks(link::Hub& hub, Core& core) : hub_(hub), core_(core) {}

  void configure(const std::vector<GatewaySetting>& gateways);
  bool knows(Route route) const { return gateways_.contains(route); }
  // Returns false if gateways have no link for that purpose.
  bool accept(Route route, link::Purpose purpose, link::Link link);

  void send(Route route, const link::Grant& grant);
  void send(Route route, const link::Outbound& outbound);
  void send(Route route, const link::Trial& trial);
  link::Delivery delivery(Route route) const { return gateways_.at(route).data->delivery(); }
  size_t queued_bytes(Route route) const;
  void pause_intake(bool paused);
  void turn(Instant now);

 private:
  struct Links {
    link::Link control;
    std::unique_ptr<link::Bundle> data;
  };

  link::Handlers handlers(Route route, std::function<void()> down);
  std::unique_ptr<link::Bundle> make_data_link(Route route);

  link::Hub& hub_;
  Core& core_;
  std::map<Route, Links> gateways_;
  bool paused_ = false;
};

}  // namespace understudy::replica
