// What `status` and the metrics say of a server that runs.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace understudy::runtime {

struct DaemonReport {
  std::string name;
  int32_t pid = 0;  // Zero while it is down.
  uint64_t starts = 0;
  std::optional<int32_t> last_exit;  // As from wait(2).
};

struct ServerReport {
  std::vector<DaemonReport> daemons;
  std::vector<std::string> replaced;  // The first few mapped host files that have since changed.
  uint64_t refused_calls = 0;
};

}  // namespace understudy::runtime
