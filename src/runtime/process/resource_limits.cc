#include "runtime/process/resource_limits.h"

#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/process/timers.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostThreads = 131072;

// Zombies count, as on Linux.
uint64_t count_threads_of(uint32_t user) {
  uint64_t count = 0;
  for (const auto& [pid, process] : kernel.processes) {
    count += process->threads.empty() && process->user().real == user;
    for (const auto& [tid, thread] : process->threads)
      count += thread->credentials.uid.real == user;
  }
  return count;
}

bool is_at_own_limit(const Thread& thread) {
  const Credentials& who = thread.credentials;
  const uint64_t limit = thread.process->limits[RLIMIT_NPROC].soft;
  if (who.uid.real == 0 || who.can(CAP_SYS_RESOURCE) || who.can(CAP_SYS_ADMIN)) return false;
  return kernel.threads.size() + kernel.processes.size() >= limit &&
         count_threads_of(who.uid.real) >= limit;
}

}  // namespace

Result allow_clone(const Thread& thread, bool same_process) {
  if (is_at_own_limit(thread)) return -EAGAIN;
  if (kernel.threads.size() >= kMostThreads) {
    notice("the server has reached the limit of {} threads", kMostThreads);
    return -EAGAIN;
  }
  if (!same_process && kernel.processes.size() >= host.limits.processes) {
    notice(
        "the server was refused a process: it has as many as the machines can carry; see "
        "`understudy doctor`");
    return -EAGAIN;
  }
  return may_make_objects() ? 0 : -ENOMEM;
}

void enforce_processor_limit(Process& process) {
  expire_processor_timers(process);
  Limit& limit = process.limits[RLIMIT_CPU];
  const uint64_t seconds = process.busy / 1s;
  if (seconds >= limit.hard) return send_signal(process, {.number = SIGKILL});
  if (seconds < limit.soft) return;
  ++limit.soft;  // It is signalled once a second.
  send_signal(process, {.number = SIGXCPU});
}

bool may_schedule(const Credentials& caller, const Credentials& target) {
  if (caller.can(CAP_SYS_NICE)) return true;
  return (caller.uid.effective == target.uid.real ||
          caller.uid.effective == target.uid.effective) &&
         (target.permitted & ~caller.permitted) == 0;
}

void kill_for_memory(Pid pid) {
  const Process* largest = find_process(pid);
  if (!largest || !largest->memory) return;
  notice("out of memory: process {} of the server, {}, was killed before the machines ran out", pid,
         largest->image.path);
  for (const auto& [other, process] : kernel.processes) {
    if (process->memory == largest->memory) send_signal(*process, {.number = SIGKILL});
  }
}

}  // namespace understudy::runtime
