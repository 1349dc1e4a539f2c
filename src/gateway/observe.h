// A gateway's state, for `understudy status` and for monitoring.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/forwarding.h"
#include "gateway/relay.h"
#include "gateway/standing.h"
#include "service/metrics_server.h"

namespace understudy::gateway {

nlohmann::json describe(const std::vector<RelayStatus>& relays, const Standing& standing,
                        const Forwarding& forwarding, const link::Keys& keys);
service::Observation observe(const std::string& gateway, const std::vector<RelayStatus>& relays,
                             const Standing& standing);

}  // namespace understudy::gateway
