#include "replica/process/host_watcher.h"

#include <condition_variable>

#include "base/buffer_pool.h"
#include "base/time.h"

namespace understudy::replica {
namespace {

constexpr Duration kInterval = 500ms;

void watch(const std::function<void(HostResources)>& measured, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); })) {
    try {
      measured(HostResources::measure());
    } catch (const std::exception&) {
      // The last figures stand.
    }
  }
}

}  // namespace

HostWatcher::HostWatcher(std::function<void(HostResources)> measured)
    : room_(HostRoom::of(HostResources::measure(), {})) {
  thread_ = std::jthread(
      [measured = std::move(measured)](const std::stop_token& stop) { watch(measured, stop); });
}

void HostWatcher::update(const HostResources& host, const runtime::ServerUse& use,
                         bool is_checkpointing) {
  process_pool().set_sharers(use.processes);
  const HostRoom earlier = std::exchange(room_, HostRoom::of(host, use));
  if (is_checkpointing || use.entry == 0) room_.keep_at_least(earlier);
}

}  // namespace understudy::replica
