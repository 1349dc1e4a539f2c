// A gateway's state, for `understudy status` and for monitoring.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/relay.h"
#include "gateway/standing.h"
#include "service/metrics_server.h"

namespace understudy::gateway {

struct HostFaults {
  std::string forwarding_gap;
  bool keeps_clients_out = false;               // That gap does.
  std::map<std::string, std::string> unrouted;  // Why, for each group that lacks a route.
};

nlohmann::json describe(const std::vector<RelayStatus>& relays, const Standing& standing,
                        const HostFaults& host, const link::Keys& keys);
service::Observation observe(const std::string& gateway, const std::vector<RelayStatus>& relays,
                             const Standing& standing);

}  // namespace understudy::gateway
