// A node's HTTP endpoints for monitoring:
//   /metrics   Prometheus text
//   /health    200 while the node's loop is turning
//   /ready     200 while the node can do its job, and otherwise 503 with the reason
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/event_loop.h"
#include "service/histogram.h"

namespace understudy::service {

class Metrics {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string_view>>;

  // Names get the prefix "understudy_". A counter's name ends in "_total".
  void gauge(std::string_view name, std::string_view help, const Labels& labels, double value);
  void counter(std::string_view name, std::string_view help, const Labels& labels, double value);
  // In seconds, with the label "stage".
  void histograms(std::string_view name, std::string_view help, const Labels& labels,
                  const StageHistograms& stages);

  std::string text() const;

 private:
  std::string& family(std::string_view type, std::string_view name, std::string_view help);

  std::map<std::string, std::string> families_;
};

struct Observation {
  Metrics metrics;
  std::string not_ready;  // The reason, or empty.
};

// Serves from its own threads, but calls `observe` inside the loop's wait().
class MetricsServer {
 public:
  MetricsServer(EventLoop& loop, Endpoint address, std::function<Observation()> observe);
  ~MetricsServer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::service
