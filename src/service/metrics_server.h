// A node's HTTP endpoints for monitoring:
//   /metrics   Prometheus text
//   /health    200 while the node's loop is turning, unless another node should have its work
//   /alone     200 while a gateway hears no majority and no other gateway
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
  // Each is the reason, or empty. An unhealthy node is not ready either.
  std::string unhealthy;
  std::string not_ready;
  bool alone = false;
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
