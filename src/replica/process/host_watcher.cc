#include "replica/process/host_watcher.h"

#include "base/buffer_pool.h"

namespace understudy::replica {
namespace {

// A process cannot fork or map while its page tables are being walked.
constexpr int kRestPerWeighing = 10;

struct Weighing {
  HostResources host;
  runtime::Weight weight;
};

// Whether the server grows or shrinks meanwhile, none of its memory passes for another program's.
std::optional<Weighing> weigh_beside_host(pid_t runtime, uint64_t tolerance) try {
  const HostResources before = HostResources::measure();
  const runtime::Weight weight = runtime::weigh(runtime, tolerance);
  const HostResources after = HostResources::measure();
  return Weighing{before.free_memory > after.free_memory ? before : after, weight};
} catch (const std::exception&) {
  return std::nullopt;  // The runtime has ended.
}

}  // namespace

HostWatcher::HostWatcher(EventLoop& loop, const LocalRuntime& runtime)
    : loop_(loop),
      runtime_(runtime),
      lookout_([this] { loop_.post([this, host = HostResources::measure()] { update(host); }); }) {}

void HostWatcher::update(const HostResources& host) {
  const runtime::ServerUse use = runtime_.server_use();
  process_pool().set_sharers(use.processes);
  account_.estimated(host, use, runtime_.is_checkpointing());
  if (account_.needs_weighing() && Clock::now() >= next_weighing_) weigh(runtime_.pid().value());
}

void HostWatcher::weigh(pid_t runtime) {
  next_weighing_ = Instant::max();
  weigher_.submit([this, runtime, tolerance = account_.tolerance()] {
    const Duration start = thread_cpu_time();
    const std::optional<Weighing> result = weigh_beside_host(runtime, tolerance);
    loop_.post([=, this, took = thread_cpu_time() - start] {
      next_weighing_ = Clock::now() + took * kRestPerWeighing;
      if (result && runtime_.pid() == runtime && !runtime_.is_checkpointing()) {
        account_.weighed(result->host, runtime_.server_use(), result->weight);
      }
    });
  });
}

}  // namespace understudy::replica
