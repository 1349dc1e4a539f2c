#include "replica/process/host_watcher.h"

#include "base/buffer_pool.h"

namespace understudy::replica {

HostWatcher::HostWatcher(std::function<void(HostResources)> measured)
    : room_(HostRoom::of(HostResources::measure(), {})),
      lookout_([measured = std::move(measured)] { measured(HostResources::measure()); }) {}

void HostWatcher::update(const HostResources& host, const runtime::ServerUse& use,
                         bool is_checkpointing) {
  process_pool().set_sharers(use.processes);
  const HostRoom earlier = std::exchange(room_, HostRoom::of(host, use));
  if (is_checkpointing || use.entry == 0) room_.keep_at_least(earlier);
}

}  // namespace understudy::replica
