#include "runtime/process/lifecycle.h"

#include <sys/wait.h>

#include "runtime/channel/attachments.h"
#include "runtime/channel/cpu_profile.h"
#include "runtime/fs/fs.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/closing.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/counting.h"
#include "runtime/memory/use_meter.h"
#include "runtime/process/calls.h"
#include "runtime/process/futex.h"
#include "runtime/process/jobs.h"
#include "runtime/process/signal_delivery.h"
#include "runtime/process/stopping.h"
#include "runtime/process/succession.h"
#include "runtime/process/timers.h"

namespace understudy::runtime {
namespace {

constexpr Pid kLastPid = 4 * 1024 * 1024 - 1;
constexpr uint64_t kStackLimit = 8 * kMiB;

// cpuid traps in the carriers, so it is asked before there are any.
const CpuProfile kHostCpu = host_cpu_profile();

void drop_thread(Process& process, Pid tid) {
  if (tid == process.pid) process.last_credentials = process.credentials();
  remove_from_scheduler(std::move(process.threads.extract(tid).mapped()));
}

// Leaves a zombie. It does not touch the process's memory.
void release_resources(Process& process) {
  while (!process.threads.empty()) drop_thread(process, process.threads.begin()->first);
  process.descriptors.close_all(process.pid);
  process.descriptors = {};
  process.fs = {};
  process.memory.reset();
  tell_use_meter_of(process);
  kernel.stopped.erase(process.pid);
  process.signals = {};
  delete_timers(process.pid);
}

void reap(Process& process) {
  if (Process* parent = find_process(process.parent)) parent->children.erase(process.pid);
  forget_process(process);
}

void tell_of_parents_death(Process& child, const Process& parent) {
  if (child.parent_death_signal == 0) return;
  send_signal(child, {.number = child.parent_death_signal, .code = SI_USER, .pid = parent.pid});
}

void orphan_children(Process& process) {
  for (const Pid pid : std::exchange(process.children, {})) {
    Process& child = *find_process(pid);
    child.parent = kInitPid;
    if (child.exit_status) {
      reap(child);
    } else {
      tell_of_parents_death(child, process);
    }
  }
}

std::set<Pid> stopped_groups_with_a_parent() {
  std::set<Pid> groups;
  for (const Pid pid : kernel.stopped) groups.insert(find_process(pid)->group);
  std::erase_if(groups, is_orphaned);
  return groups;
}

// Nobody is left who would continue them.
void hang_up_if_orphaned(const std::set<Pid>& groups) {
  for (const Pid group : groups) {
    if (!is_orphaned(group)) continue;
    for (const auto& [pid, process] : kernel.processes) {
      if (process->group != group) continue;
      for (const int number : {SIGHUP, SIGCONT}) send_signal(*process, {.number = number});
    }
  }
}

// A group or session keeps its number after its leader has gone.
bool is_in_use(Pid pid) {
  return find_thread(pid) || find_process(pid) || kernel.groups.contains(pid) ||
         kernel.session_sizes.contains(pid);
}

void report_exit(Process& process) {
  Process* parent = find_process(process.parent);
  if (!parent) return reap(process);
  SignalInfo info = describe_child(process, *process.exit_status);
  info.number = process.exit_signal;
  const SignalAction& action = parent->actions[SIGCHLD];
  if (info.number != 0 && parent->actions[info.number].handler != kIgnore) {
    send_signal(*parent, process.parent_thread, info);
  }
  parent->child_changed.wake_all();
  if (info.number == SIGCHLD && (action.handler == kIgnore || (action.flags & SA_NOCLDWAIT))) {
    reap(process);
  }
}

std::optional<int32_t> wanted_change(const Process& child, int options) {
  if (child.exit_status) return options & WEXITED ? child.exit_status : std::nullopt;
  if (!child.unreported_change) return {};
  const int needed = WIFCONTINUED(*child.unreported_change) ? WCONTINUED : WSTOPPED;
  return options & needed ? child.unreported_change : std::nullopt;
}

struct Report {
  int32_t status = 0;
  SignalInfo info{.code = 0};
};

// Returns the child's pid and fills in the report, or returns zero under WNOHANG.
Result wait_for_child(Thread& thread, idtype_t type, int64_t id, int options, Report& report) {
  Process& process = *thread.process;
  if (type == P_PGID && id == 0) id = process.group;
  const auto is_meant = [&](Pid pid) {
    if ((type == P_PID && pid != id) || !process.children.contains(pid)) return false;
    const Process& child = *find_process(pid);
    return (type != P_PGID || child.group == id) &&
           ((options & __WALL) || (child.exit_signal != SIGCHLD) == bool(options & __WCLONE));
  };
  const bool has_few_children = process.children.size() < kernel.unreported.size();
  for (const Pid pid : has_few_children ? process.children : kernel.unreported) {
    if (!is_meant(pid)) continue;
    Process& child = *find_process(pid);
    const std::optional<int32_t> change = wanted_change(child, options);
    if (!change) continue;
    report = {*change, describe_child(child, *change)};
    if (options & WNOWAIT) return pid;
    child.unreported_change.reset();
    kernel.unreported.erase(pid);
    if (child.exit_status) reap(child);
    return pid;
  }
  const bool any = type == P_PID ? is_meant(static_cast<Pid>(id))
                                 : std::ranges::any_of(process.children, is_meant);
  if (!any) return -ECHILD;
  return options & WNOHANG ? 0 : block_on(thread, process.child_changed);
}

Credentials credentials_for(const ServerSpec& server) {
  const uint64_t capabilities = server.uid == 0 ? kAllCapabilities : 0;
  return {.uid = {server.uid, server.uid, server.uid, server.uid},
          .gid = {server.gid, server.gid, server.gid, server.gid},
          .groups = server.groups,
          .effective = capabilities,
          .permitted = capabilities};
}

}  // namespace

Pid new_pid() {
  do {
    kernel.last_pid = kernel.last_pid == kLastPid ? kInitPid + 1 : kernel.last_pid + 1;
  } while (is_in_use(kernel.last_pid));
  return kernel.last_pid;
}

uint32_t new_space_id() {
  do {
    kernel.last_space = kernel.last_space % kLastSpaceId + 1;
  } while (AddressSpace::all().contains(kernel.last_space));
  return kernel.last_space;
}

Thread& add_thread(Process& process, Pid tid) {
  Thread& thread = *(process.threads[tid] = std::make_unique<Thread>());
  thread.process = &process;
  thread.tid = tid;
  add_to_scheduler(thread);
  return thread;
}

void check_processor() {
  if (!server_alive() && kernel.processes.empty()) return;
  if (const std::optional<std::string> why = why_cannot_run(kHostCpu, kernel.cpu)) {
    throw LocalFailure(Failed::Cause::kUnfit,
                       *why + ": run `understudy restart` while all three replicas are up");
  }
}

void start_server(const Start& start) {
  kernel.cpu = start.cpu;
  kernel.services.clear();
  kernel.first_process = start_command().pid;
  check_processor();
}

Process& start_command(std::optional<uint32_t> daemon) {
  const Pid pid = new_pid();
  start_process(pid, kServer, host.server,
                {fs::standard_stream(STDIN_FILENO), fs::standard_stream(STDOUT_FILENO),
                 fs::standard_stream(STDERR_FILENO)});
  Process& process = *find_process(pid);
  process.daemon = daemon;
  return process;
}

void start_process(Pid pid, JobId job, const ServerSpec& spec,
                   const std::array<Ref<File>, 3>& streams) {
  Process& process = *(kernel.processes[pid] = std::make_unique<Process>());
  process.pid = pid;
  process.parent = kInitPid;
  join_group(process, pid, pid);
  process.job = job;
  process.lineage = ++kernel.last_lineage;
  process.fs.first_directory = spec.directory;
  process.started = host.clocks.monotonic();
  process.limits[RLIMIT_NOFILE] = {spec.open_files, spec.open_files};
  process.limits[RLIMIT_STACK].soft = kStackLimit;
  process.limits[RLIMIT_CORE].soft = 0;
  if (spec.ignore_sigpipe) process.actions[SIGPIPE].handler = kIgnore;
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    process.descriptors.put(descriptor, streams.at(descriptor), false);
  }
  Thread& thread = add_thread(process, pid);
  thread.credentials = credentials_for(spec);
  thread.in_call = true;  // With no memory, which dispatch() takes for the first exec.
}

void remove_processes(JobId job) {
  const Closing closing;
  const SignalBatch signals;
  std::vector<Process*> removed;
  for (const auto& [pid, process] : kernel.processes) {
    if (process->job != job) continue;
    if (process->memory) {
      process->memory->carrier().call([&threads = process->threads] {
        for (const auto& [tid, thread] : threads) release_futexes(*thread);
      });
    }
    release_resources(*process);
    removed.push_back(process.get());
  }
  for (Process* process : removed) forget_process(*process);
}

void end_server(int32_t status) {
  if (!server_alive()) return;
  remove_processes(kServer);
  kernel.first_process = 0;
  kernel.is_in_background = false;
  kernel.stop.reset();
  kernel.succession = {};
  kernel.exit_status = status;
  fs::flush_logs();
}

void exit_thread(Thread& thread) {
  Process& process = *thread.process;
  release_futexes(thread);
  drop_thread(process, thread.tid);
  for (const Pid pid : process.children) {
    Process& child = *find_process(pid);
    if (child.parent_thread != thread.tid) continue;
    child.parent_thread = process.main_thread().tid;
    tell_of_parents_death(child, process);
  }
  retarget_signals(process);
}

void exit_process(Process& process, int32_t status) {
  const Closing closing;
  const SignalBatch signals;
  note_end_for_succession(process, status);
  reconsider_counting_points(process, status);
  const std::set<Pid> stopped_groups = stopped_groups_with_a_parent();
  for (const auto& [tid, thread] : process.threads) release_futexes(*thread);
  release_resources(process);
  release_parent(process);
  orphan_children(process);
  process.exit_status = status;
  kernel.unreported.insert(process.pid);
  hang_up_if_orphaned(stopped_groups);
  const Pid pid = process.pid;
  const JobId job = process.job;
  report_exit(process);
  job == kServer ? server_process_ended(pid, status) : job_process_ended(job, pid, status);
}

void release_parent(Process& process) {
  Process* parent = find_process(process.parent);
  if (std::exchange(process.holds_parent, false) && parent) parent->child_changed.wake_all();
}

Result sys_exit_group(Thread& thread, int status) {
  exit_process(*thread.process, W_EXITCODE(status & 0xff, 0));
  return status;
}

Result sys_exit(Thread& thread, int status) {
  if (thread.process->threads.size() == 1) return sys_exit_group(thread, status);
  exit_thread(thread);
  return 0;
}

Result sys_wait4(Thread& thread, Pid pid, Address status_address, int options, Address usage) {
  if (options & ~(WNOHANG | WUNTRACED | WCONTINUED | __WALL | __WCLONE | __WNOTHREAD)) {
    return -EINVAL;
  }
  const idtype_t type = pid > 0 ? P_PID : pid == -1 ? P_ALL : P_PGID;
  Report report;
  const Result child =
      wait_for_child(thread, type, std::abs(int64_t{pid}), options | WEXITED, report);
  if (child <= 0) return child;
  guest::write_if_asked(status_address, report.status);
  guest::write_if_asked(usage, rusage{});
  return child;
}

Result sys_waitid(Thread& thread, int type, Pid id, Address info, int options, Address usage) {
  if (type < P_ALL || type > P_PGID || !(options & (WEXITED | WSTOPPED | WCONTINUED))) {
    return -EINVAL;
  }
  Report report;
  const Result child = wait_for_child(thread, static_cast<idtype_t>(type), id, options, report);
  if (child < 0) return child;
  if (info != 0) write_signal_info(info, report.info);
  guest::write_if_asked(usage, rusage{});
  return 0;
}

}  // namespace understudy::runtime
