#include "runtime/process/stopping.h"

#include <sys/wait.h>

#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/net/network.h"
#include "runtime/process/daemons.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/roles.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostNamed = 8;
constexpr size_t kMostRequests = 256;
constexpr SignalSet kReloading = signal_bit(SIGHUP) | signal_bit(SIGUSR1) | signal_bit(SIGUSR2);

bool lives_in(const Process& process, JobId job) {
  return process.job == job && !process.exit_status;
}

bool is_of_command(const Process& process) {
  return lives_in(process, kServer) && !process.daemon;
}

// Many servers give up their save at a second signal.
void signal_stop(int signal, Duration timeout) {
  ServerStop& stop = kernel.stop ? *kernel.stop : kernel.stop.emplace();
  const Duration now = host.clocks.monotonic();
  if (signal != stop.signal || now >= stop.signalled_at + timeout) {
    stop.signal = signal;
    stop.signalled_at = now;
    for (const auto& [pid, process] : kernel.processes) {
      if (!is_of_command(*process)) continue;
      for (const int each : {signal, SIGCONT}) send_from_init(*process, each);
    }
  }
  stop.deadline = now + timeout;
}

// Past its time, a stop may be a slow save, or one that the server has refused and left behind.
// Only a server that has gone on serving, and then failed, has ended by itself.
bool belongs_to_stop(const ServerStop& stop, int32_t status) {
  const bool has_served_on = std::max(network.accepted_at, network.heard_at) >= stop.deadline;
  return !has_served_on || status == 0 || status == W_EXITCODE(0, stop.signal);
}

void first_process_ended(int32_t status) {
  std::optional<ServerStop>& stop = kernel.stop;
  if (stop && belongs_to_stop(*stop, status)) {
    stop->status = status;
    // Sessions that began after the signal would keep the server down for as long as they last.
    for (const auto& [pid, process] : kernel.processes) {
      if (lives_in(*process, kServer) && process->started > stop->deadline &&
          is_session(*process)) {
        send_from_init(*process, stop->signal);
      }
    }
    return;
  }
  if (const Process* successor = status == 0 ? find_successor() : nullptr) {
    kernel.first_process = successor->pid;
    kernel.is_in_background = true;
    return;
  }
  if (const std::string output = fs::last_output(); status != 0 && !output.empty()) {
    notice("the server's last output was: {}", output);
  }
  signal_stop(host.server.stop_signal, host.server.stop_timeout);
  stop->kills = true;
  stop->status = status;
}

}  // namespace

void send_from_init(Process& process, int number) {
  send_signal(process, {.number = number, .code = SI_USER, .pid = kInitPid});
}

bool has_processes(JobId job) {
  return std::ranges::any_of(kernel.processes,
                             [job](const auto& entry) { return lives_in(*entry.second, job); });
}

void signal_processes(JobId job, int number) {
  for (const auto& [pid, process] : kernel.processes) {
    if (!lives_in(*process, job)) continue;
    for (const int each : {number, SIGCONT}) send_from_init(*process, each);
  }
}

std::string name_processes(JobId job) {
  std::vector<std::string> names;
  for (const auto& [pid, process] : kernel.processes) {
    if (!lives_in(*process, job)) continue;
    if (names.size() == kMostNamed) {
      names.emplace_back("and more");
      break;
    }
    names.push_back(fmt::format("{} ({})", process->main_thread().name, pid));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

void stop_server(const Stop& stop) {
  if (!server_alive()) return;
  if (kernel.stop && std::ranges::count(kernel.stop->requests, stop.request) != 0) return;
  signal_stop(stop.signal, stop.timeout);
  kernel.stop->kills = false;
  std::vector<uint64_t>& requests = kernel.stop->requests;
  if (requests.size() == kMostRequests) requests.erase(requests.begin());
  requests.push_back(stop.request);
}

void server_process_ended(Pid pid, int32_t status) {
  const auto first_has_ended = [] { return kernel.stop && kernel.stop->status; };
  if (pid == kernel.first_process && !first_has_ended()) first_process_ended(status);
  daemon_process_ended(pid, status);
  if (!first_has_ended()) return;
  if (!has_processes(kServer)) return end_server(*kernel.stop->status);
  // The rest may need the daemons for their last work.
  const auto goes_first = [](const auto& entry) { return is_of_command(*entry.second); };
  if (std::ranges::any_of(kernel.processes, goes_first)) return;
  if (std::exchange(kernel.stop->reached_daemons, true)) return;
  signal_processes(kServer, SIGTERM);
  kernel.stop->deadline = host.clocks.monotonic() + host.server.stop_timeout;
}

void review_first_process() {
  if (!std::exchange(kernel.has_new_listener, false) || !kernel.is_in_background || kernel.stop)
    return;
  if (const Process* successor = find_successor()) kernel.first_process = successor->pid;
}

std::optional<Duration> server_kill_time() {
  return kernel.stop && kernel.stop->kills ? std::optional(kernel.stop->deadline) : std::nullopt;
}

void kill_server_if_due() {
  if (host.clocks.monotonic() < server_kill_time().value_or(Duration::max())) return;
  kernel.stop->kills = false;
  // This one is given however many came before it.
  host.notices.forget();
  notice(
      "killed {}, which had not ended {} s after the server's first process did; check "
      "`stop_signal` and `stop_timeout`",
      name_processes(kServer), host.server.stop_timeout / 1s);
  signal_processes(kServer, SIGKILL);
}

std::optional<Stopping> describe_stopping() {
  if (!kernel.stop) return std::nullopt;
  return Stopping{kernel.stop->status.has_value(), name_processes(kServer),
                  kernel.stop->signalled_at};
}

void signal_server(int number) {
  if (!server_alive() || number < 1 || number > kLastSignal) return;
  for (const Daemon& daemon : kernel.daemons) {
    if (number != SIGHUP || daemon.report.pid == 0) continue;
    for (Process* handler : find_handlers(*find_process(daemon.report.pid), number)) {
      send_from_init(*handler, number);
    }
  }
  Process* first = find_process(kernel.first_process);
  if (first && !(signal_bit(number) & kReloading)) return send_from_init(*first, number);
  const std::vector<Process*> handlers =
      first ? find_handlers(*first, number) : std::vector<Process*>();
  for (Process* handler : handlers) send_from_init(*handler, number);
  if (!handlers.empty()) return;
  notice("no process of the server handles SIG{}, so it was not sent", sigabbrev_np(number));
}

}  // namespace understudy::runtime
