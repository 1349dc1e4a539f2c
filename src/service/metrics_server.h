// A node's HTTP endpoints for monitoring:
//   /metrics   Prometheus text
//   /health    200 while the node's loop is turning
//   /ready     200 while the node can do its job, and otherwise 503 with the reason
#pragma once

#include <functional>
#include <memory>

#include "base/endpoint.h"
#include "base/event_loop.h"
#include "service/metrics.h"

namespace understudy::service {

struct Observation {
  Metrics metrics;
  std::string not_ready;  // The reason, or empty.
};

// Serves from its own thread, but calls `observe` inside the loop's wait(). Callers need no key, so
// each gets a few KiB and a few seconds, and none can keep another waiting.
class MetricsServer {
 public:
  MetricsServer(EventLoop& loop, Endpoint address, std::function<Observation()> observe);
  ~MetricsServer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::service
