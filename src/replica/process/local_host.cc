#include "replica/process/local_host.h"

#include <sys/random.h>

#include "base/buffer_pool.h"
#include "base/report.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::replica {

LocalHost::LocalHost(EventLoop& loop, Core& core, const LocalRuntime& runtime,
                     const Membership& membership, Path state)
    : loop_(loop),
      core_(core),
      runtime_(runtime),
      membership_(membership),
      state_(std::move(state)),
      watcher_([this](HostResources host) {
        loop_.post([=, this] {
          process_pool().set_sharers(runtime_.server_use().processes);
          watcher_.update(host, runtime_.server_use(), runtime_.is_checkpointing());
        });
      }) {
  readers_.front().worker.emplace();
}

LocalHost::Fetcher& LocalHost::least_busy(std::span<Fetcher> fetchers) {
  Fetcher& least = *std::ranges::min_element(fetchers, {}, &Fetcher::open_requests);
  try {
    if (!least.worker) least.worker.emplace();
    return least;
  } catch (const std::system_error&) {
    // The server may have taken the machine's last thread, and must not end the replica by that.
    return fetchers.front().worker ? fetchers.front() : readers_.front();
  }
}

uint64_t LocalHost::free_memory() const {
  const HostResources host = HostResources::measure();
  return host.free_memory + host.free_swap;
}

void LocalHost::ask_host(const runtime::HostRequest& request) {
  const runtime::HostPolicy policy = host_policy(membership_, state_);
  Fetcher* fetcher = waits_for_network(request) ? &least_busy(resolvers_) : &least_busy(readers_);
  ++fetcher->open_requests;
  fetcher->worker->submit([=, this, life = runtime_.life()] {
    runtime::HostAnswer answer{request.id, runtime::answer_host_request(request.request, policy)};
    loop_.post([this, fetcher, life, answer = std::move(answer)]() mutable {
      --fetcher->open_requests;
      // In another life of the runtime, the same number may stand for another question.
      if (life == runtime_.life()) core_.host_answered(std::move(answer));
    });
  });
}

bool LocalHost::waits_for_network(const runtime::HostRequest& request) const {
  return runtime::waits_for_network(request.request);
}

ServerSpec LocalHost::describe_server() {
  ServerSpec server = config::resolve_server(membership_.group());
  if (membership_.group().server.memory_may_grow) server.memory_limit = 0;
  return server;
}

uint64_t LocalHost::random() {
  uint64_t number = 0;
  must(getrandom(&number, sizeof number, 0), "cannot draw a random number");
  return number;
}

Duration LocalHost::real_time() const {
  return std::chrono::system_clock::now().time_since_epoch();
}

void LocalHost::report(Severity severity, const std::string& message) {
  constexpr std::array kLevels{"info", "warning", "error"};
  report_line(kLevels.at(static_cast<size_t>(severity)), message);
}

}  // namespace understudy::replica
