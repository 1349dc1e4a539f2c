#include "replica/process/local_host.h"

#include <sys/random.h>

#include <fstream>

#include "base/report.h"
#include "replica/process/new_folders.h"
#include "runtime/driver/host_fetch.h"
#include "runtime/driver/host_recheck.h"

namespace understudy::replica {
namespace {

// A look takes a few system calls, and perhaps a question to a directory of users.
constexpr Duration kBetweenLooksForServer = 5s;

}  // namespace

LocalHost::LocalHost(EventLoop& loop, Core& core, const LocalRuntime& runtime,
                     const Membership& membership, Path state)
    : loop_(loop),
      core_(core),
      runtime_(runtime),
      membership_(membership),
      state_(std::move(state)),
      watcher_(loop, runtime) {
  fetchers_.emplace_back();
  runtime::watch_mounts();
}

LocalHost::Fetcher& LocalHost::least_busy() {
  Fetcher& least = *std::ranges::min_element(fetchers_, {}, &Fetcher::open_requests);
  if (least.open_requests == 0 || fetchers_.size() == runtime::kMostProcesses) return least;
  try {
    return fetchers_.emplace_back();
  } catch (const std::system_error&) {
    // The server may have taken the machine's last thread, and must not end the replica by that.
    return least;
  }
}

void LocalHost::turn() {
  watcher_.set_resting(core_.rests());
  const Instant now = Clock::now();
  lookups_.give_up_old(now);
  if (now < next_look_) return;
  look_for_server();
  look_at_new_folders();
}

void LocalHost::follow_served_folders() {
  if (runtime_.files().served_folders() != served_) look_at_new_folders();
}

void LocalHost::look_at_new_folders() {
  served_ = runtime_.files().served_folders();
  if (served_) new_folders_ = find_new_folders(*served_, membership_.group().server.data);
}

void LocalHost::look_for_server() {
  next_look_ = kNever;
  Fetcher* fetcher = &least_busy();
  ++fetcher->open_requests;
  fetcher->worker.submit([this, fetcher, group = membership_.group()] {
    std::string obstacle;
    try {
      config::resolve_server(group);
    } catch (const std::exception& error) {
      obstacle = error.what();
    }
    loop_.post([=, this] {
      --fetcher->open_requests;
      server_obstacle_ = obstacle;
      next_look_ = Clock::now() + kBetweenLooksForServer;
    });
  });
}

uint64_t LocalHost::free_memory() const {
  const HostResources host = HostResources::measure();
  return host.free_memory + host.free_swap;
}

void LocalHost::ask_host(const runtime::HostRequest& request) {
  const auto take = [this, id = request.id, life = runtime_.life()](Bytes answer) {
    // In another life of the runtime, the same number may stand for another question.
    if (life == runtime_.life()) core_.host_answered({id, std::move(answer)});
  };
  if (lookups_.ask(request.request, runtime_.version(), take)) return;
  runtime::HostPolicy policy = host_policy(membership_, state_);
  policy.version = runtime_.version();
  for (const config::Node& node : membership_.group().replicas) policy.seats.push_back(node.name);
  Fetcher* fetcher = &least_busy();
  ++fetcher->open_requests;
  fetcher->worker.submit([=, this] {
    loop_.post([=, answer = runtime::answer_host_request(request.request, policy)]() mutable {
      --fetcher->open_requests;
      take(std::move(answer));
    });
  });
}

bool LocalHost::waits_for_network(const runtime::HostRequest& request) const {
  return runtime::waits_for_network(request.request, runtime_.version());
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

// A kernel that keeps no such count never seems crowded.
Duration LocalHost::time_waited() const {
  int64_t worked = 0;
  int64_t waited = 0;
  std::ifstream("/proc/thread-self/schedstat") >> worked >> waited;
  return Duration(waited);
}

void LocalHost::report(Severity severity, const std::string& message) {
  constexpr std::array kLevels{"info", "warning", "error"};
  report_line(kLevels.at(static_cast<size_t>(severity)), message);
}

}  // namespace understudy::replica
