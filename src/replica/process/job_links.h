// The links of `understudy exec`. A caller keeps one to each replica, and talks to whichever last
// said that it serves, so that it follows a failover at once.
#pragma once

#include <map>

#include "link/transport/link.h"
#include "replica/core.h"

namespace understudy::replica {

class JobLinks {
 public:
  explicit JobLinks(Core& core) : core_(core) {}

  void accept(link::Link link);
  // After the core's turn.
  void turn();
  void send(const runtime::FromJob& reply);

 private:
  struct Caller {
    link::Link link;
    runtime::JobId job = runtime::kServer;
  };

  void greet(Caller& caller) const;

  Core& core_;
  std::optional<uint64_t> tenure_;  // The takeover since which it has served without a break.
  uint64_t next_caller_ = 0;
  std::map<uint64_t, Caller> callers_;
};

}  // namespace understudy::replica
