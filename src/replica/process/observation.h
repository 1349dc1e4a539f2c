// A replica's status, as JSON for the command line and as metrics.
#pragma once

#include <nlohmann/json.hpp>

#include "service/metrics_server.h"

namespace understudy::replica {

class Process;

nlohmann::json status_json(Process& process);
service::Observation observe(Process& process);

}  // namespace understudy::replica
