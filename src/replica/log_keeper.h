// Starts the log's reads and writes, and tells the primary of the digests that they have stored.
#pragma once

#include "replica/commit/reporter.h"
#include "replica/group/view.h"
#include "replica/policy/write_timing.h"
#include "replica/server/lifecycle.h"

namespace understudy::replica {

class LogKeeper {
 public:
  LogKeeper(log::Node& node, Reporter& reporter, const GatewayRoster& gateways,
            const ServerLifecycle& server, const Environment& environment)
      : node_(node),
        reporter_(reporter),
        gateways_(gateways),
        server_(server),
        environment_(environment) {}

  void turn(Instant now);
  Instant deadline() const { return std::min(write_timing_.deadline(), follow_up_at()); }
  void seal(Instant now);

 private:
  void write_log(Instant now);
  Instant follow_up_at() const;

  log::Node& node_;
  Reporter& reporter_;
  const GatewayRoster& gateways_;
  const ServerLifecycle& server_;
  Environment environment_;
  WriteTiming write_timing_;
  Instant entries_written_at_ = kNever;  // Unless a later write shows that they were whole.
};

}  // namespace understudy::replica
