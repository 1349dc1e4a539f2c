// Makes the measurements for a replica's account of what its machine can give the server.
#pragma once

#include "base/worker.h"
#include "replica/policy/memory_account.h"
#include "replica/process/local_runtime.h"
#include "replica/process/lookout.h"

namespace understudy::replica {

class HostWatcher {
 public:
  HostWatcher(EventLoop& loop, const LocalRuntime& runtime);

  void set_resting(bool rests) { lookout_.set_resting(rests); }
  const MemoryAccount& account() const { return account_; }

 private:
  void update(const HostResources& host);
  void weigh(pid_t runtime);

  EventLoop& loop_;
  const LocalRuntime& runtime_;
  MemoryAccount account_{HostResources::measure()};
  Instant next_weighing_;  // The latest possible while one is under way.
  Worker weigher_;
  Lookout lookout_;
};

}  // namespace understudy::replica
