#include "replica/process/gateway_links.h"

namespace understudy::replica {

void GatewayLinks::configure(const std::vector<GatewaySetting>& gateways) {
  std::map<Route, Links> next;
  for (const GatewaySetting& gateway : gateways) {
    Links& links = next[gateway.route] = std::move(gateways_[gateway.route]);
    if (!links.data) links.data = make_data_link(gateway.route);
  }
  gateways_ = std::move(next);
}

link::Handlers GatewayLinks::handlers(Route route, std::function<void()> down) {
  return {
      .message =
          [route, this](const link::Message& message) {
            core_.gateway_said(route, message.as<link::ToReplica>(), Clock::now());
          },
      .down = [down = std::move(down)](const std::string&) { down(); },
  };
}

std::unique_ptr<link::Bundle> GatewayLinks::make_data_link(Route route) {
  link::Handlers all = handlers(route, [route, this] { core_.gateway_data_changed(route, false); });
  all.up = [route, this] { core_.gateway_data_changed(route, true); };
  auto data = std::make_unique<link::Bundle>(hub_, std::move(all));
  data->pause_reading(paused_);
  return data;
}

bool GatewayLinks::accept(Route route, link::Purpose purpose, link::Link link) {
  Links& links = gateways_.at(route);
  if (purpose == link::Purpose::kGatewayControl) {
    link.set_handlers(handlers(route, [route, this] { core_.gateway_control_lost(route); }));
    links.control = std::move(link);
    core_.gateway_control_lost(route);
  } else if (purpose == link::Purpose::kGatewayData || purpose == link::Purpose::kStrand) {
    links.data->accept(purpose, std::move(link));
  } else {
    return false;
  }
  return true;
}

void GatewayLinks::send(Route route, const link::Grant& grant) {
  if (knows(route)) gateways_.at(route).control.send(link::ToGateway(grant));
}

void GatewayLinks::send(Route route, const link::Outbound& outbound) {
  if (knows(route)) gateways_.at(route).data->send(link::ToGateway(outbound));
}

void GatewayLinks::send(Route route, const link::Trial& trial) {
  if (knows(route)) gateways_.at(route).data->send(link::ToGateway(trial));
}

size_t GatewayLinks::queued_bytes(Route route) const {
  return gateways_.at(route).data->queued_bytes();
}

void GatewayLinks::pause_intake(bool paused) {
  paused_ = paused;
  for (auto& [route, links] : gateways_) links.data->pause_reading(paused);
}

void GatewayLinks::turn(Instant now) {
  for (auto& [route, links] : gateways_) {
    links.control.set_resting(core_.rests(), now);
    links.data->set_resting(core_.rests(), now);
  }
}

}  // namespace understudy::replica
