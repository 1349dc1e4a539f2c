#include "runtime/process/daemons.h"

#include "base/files.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/roles.h"
#include "runtime/process/stopping.h"

namespace understudy::runtime {
namespace {

constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 5s;

bool are_wanted() {
  return server_alive() && !(kernel.stop && kernel.stop->status);
}

// By their numbers.
std::vector<Process*> processes_of(uint32_t daemon) {
  std::vector<Process*> living;
  for (const auto& [pid, process] : kernel.processes) {
    if (process->daemon == daemon && !process->exit_status) living.push_back(process.get());
  }
  return living;
}

void start(uint32_t number) {
  Daemon& daemon = kernel.daemons.at(number);
  const Duration now = host.clocks.monotonic();
  // They may hold its sockets and locks.
  if (const std::vector<Process*> left = processes_of(number); !left.empty()) {
    daemon.start_at = now + kShortestPause;
    if (now < daemon.changed_at + host.server.stop_timeout) return;
    for (Process* process : left) send_from_init(*process, SIGKILL);
    return;
  }
  daemon.changed_at = now;
  ++daemon.report.starts;
  kernel.services.erase(number);
  daemon.report.pid = start_command(number).pid;
}

}  // namespace

void start_daemons() {
  kernel.daemons.clear();
  for (const std::vector<std::string>& command : host.server.daemons) {
    kernel.daemons.push_back({{Path(command.at(0)).filename()}});
  }
  start_daemons_if_due();
}

void daemon_process_ended(Pid pid, int32_t status) {
  const auto daemon =
      std::ranges::find(kernel.daemons, pid, [](const Daemon& one) { return one.report.pid; });
  if (daemon == kernel.daemons.end()) return;
  const std::vector<Process*> left = processes_of(daemon - kernel.daemons.begin());
  const Duration now = host.clocks.monotonic();
  const bool was_brief = now - daemon->changed_at < kLongestPause;
  // It has gone into the background, unless what it leaves are the workers of a life of serving.
  if (status == 0 && !left.empty() && !has_left_service(*left.front()) &&
      (was_brief || !left.front()->is_worker)) {
    daemon->report.pid = left.front()->pid;
    left.front()->is_worker = false;
    return;
  }
  daemon->report.pid = 0;
  if (!are_wanted()) return;
  daemon->report.last_exit = status;
  daemon->pause = std::clamp(was_brief ? 2 * daemon->pause : 0ns, kShortestPause, kLongestPause);
  daemon->changed_at = now;
  daemon->start_at = now + daemon->pause;
  for (Process* process : left) {
    for (const int each : {SIGTERM, SIGCONT}) send_from_init(*process, each);
  }
}

std::optional<Duration> next_daemon_start() {
  std::optional<Duration> first;
  for (const Daemon& daemon : kernel.daemons) {
    if (daemon.report.pid == 0) first = std::min(daemon.start_at, first.value_or(Duration::max()));
  }
  return are_wanted() ? first : std::nullopt;
}

void start_daemons_if_due() {
  for (uint32_t number = 0; number < kernel.daemons.size() && are_wanted(); ++number) {
    const Daemon& daemon = kernel.daemons[number];
    if (daemon.report.pid == 0 && daemon.start_at <= host.clocks.monotonic()) start(number);
  }
}

std::vector<DaemonReport> describe_daemons() {
  std::vector<DaemonReport> reports;
  if (are_wanted())
    std::ranges::transform(kernel.daemons, std::back_inserter(reports), &Daemon::report);
  return reports;
}

}  // namespace understudy::runtime
