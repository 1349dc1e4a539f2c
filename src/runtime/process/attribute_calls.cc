// The calls on a process's numbers, limits and settings.
#include <asm/prctl.h>
#include <linux/securebits.h>
#include <sys/prctl.h>

#include "runtime/carrier/layout.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/process/calls.h"
#include "runtime/process/resource_limits.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kMostOpenFiles = 1024 * 1024;
constexpr size_t kNameSize = 16;
constexpr Result kTimerSlack = 50'000;

Process& named_process(Thread& thread, Pid pid) {
  const Thread* member = pid == 0 ? &thread : find_thread(pid);
  Process* process = member ? member->process : find_process(pid);
  if (!process) fail(ESRCH);
  return *process;
}

bool group_exists(Pid group, std::optional<Pid> session) {
  const auto found = kernel.groups.find(group);
  return found != kernel.groups.end() && (!session || found->second.session == *session);
}

// The server starts as a session's leader, as under systemd. One that was written to be started by
// a shell asks to become that, and is not refused.
bool was_started_as_leader(const Process& process) {
  const Pid first =
      process.daemon ? kernel.daemons.at(*process.daemon).report.pid : kernel.first_process;
  return (process.pid == first || process.pid == kernel.succession.first_process) &&
         process.session == process.pid;
}

Process& process_for_priority(Thread& thread, int which, Pid who) {
  if (which != PRIO_PROCESS) fail(-unsupported(EINVAL, "priorities of groups and users"));
  return named_process(thread, who);
}

Result set_flag(bool& flag, uint64_t value) {
  if (value > 1) return -EINVAL;
  flag = value;
  return 0;
}

Result set_name(Thread& thread, Address address) {
  std::string name;
  for (char letter = 0; name.size() < kNameSize - 1 && (letter = guest::read<char>(address++));) {
    name += letter;
  }
  thread.name = std::move(name);
  return 0;
}

Result get_name(const Thread& thread, Address address) {
  std::array<char, kNameSize> name{};
  thread.name.copy(name.data(), name.size() - 1);
  guest::write(address, name);
  return 0;
}

Result drop_from_bounding_set(Credentials& credentials, uint64_t capability) {
  if (!credentials.can(CAP_SETPCAP)) return -EPERM;
  if (capability > CAP_LAST_CAP) return -EINVAL;
  credentials.bounding &= ~(uint64_t{1} << capability);
  return 0;
}

bool owns(const Credentials& caller, const Process& process) {
  if (process.threads.empty()) return false;
  const Credentials& target = process.credentials();
  const auto are_all = [](const Credentials::Ids& ids, uint32_t id) {
    return ids.real == id && ids.effective == id && ids.saved == id;
  };
  return are_all(target.uid, caller.uid.real) && are_all(target.gid, caller.gid.real);
}

}  // namespace

Result sys_getpid(Thread& thread) {
  return thread.process->pid;
}

Result sys_gettid(Thread& thread) {
  return thread.tid;
}

Result sys_getppid(Thread& thread) {
  return thread.process->parent;
}

Result sys_getpgrp(Thread& thread) {
  return thread.process->group;
}

Result sys_getpgid(Thread& thread, Pid pid) {
  return named_process(thread, pid).group;
}

Result sys_getsid(Thread& thread, Pid pid) {
  return named_process(thread, pid).session;
}

Result sys_setpgid(Thread& thread, Pid pid, Pid group) {
  if (group < 0) return -EINVAL;
  Process& process = named_process(thread, pid);
  if (&process != thread.process && process.parent != thread.process->pid) return -ESRCH;
  if (&process != thread.process && process.session == thread.process->session &&
      process.has_executed) {
    return -EACCES;
  }
  if (group == 0) group = process.pid;
  if (group == process.pid && was_started_as_leader(process)) return 0;
  if (process.session != thread.process->session || process.session == process.pid ||
      (group != process.pid && !group_exists(group, process.session))) {
    return -EPERM;
  }
  join_group(process, group, process.session);
  return 0;
}

Result sys_setsid(Thread& thread) {
  Process& process = *thread.process;
  if (group_exists(process.pid, {}) && !was_started_as_leader(process)) return -EPERM;
  join_group(process, process.pid, process.pid);
  return process.pid;
}

Result sys_prlimit64(Thread& thread, Pid pid, uint32_t resource, Address wanted, Address old) {
  if (resource >= RLIM_NLIMITS) return -EINVAL;
  Process& process = named_process(thread, pid);
  const bool privileged = thread.credentials.can(CAP_SYS_RESOURCE);
  if (&process != thread.process && !privileged && !owns(thread.credentials, process))
    return -EPERM;
  const Limit previous = process.limits[resource];
  if (wanted != 0) {
    const auto limit = guest::read<Limit>(wanted);
    if (limit.soft > limit.hard) return -EINVAL;
    const bool too_many = resource == RLIMIT_NOFILE && limit.hard > kMostOpenFiles;
    if (limit.hard > previous.hard && (!privileged || too_many)) return -EPERM;
    process.limits[resource] = limit;
  }
  guest::write_if_asked(old, previous);
  return 0;
}

Result sys_getrlimit(Thread& thread, uint32_t resource, Address limit) {
  return sys_prlimit64(thread, 0, resource, 0, limit);
}

Result sys_setrlimit(Thread& thread, uint32_t resource, Address limit) {
  return sys_prlimit64(thread, 0, resource, limit, 0);
}

Result sys_getpriority(Thread& thread, int which, Pid who) {
  return 20 - process_for_priority(thread, which, who).niceness;
}

Result sys_setpriority(Thread& thread, int which, Pid who, int niceness) {
  Process& process = process_for_priority(thread, which, who);
  const Thread* target = who == 0 ? &thread : find_thread(who);
  if (!may_schedule(thread.credentials, target ? target->credentials : Credentials{process.user()}))
    return -EPERM;
  niceness = std::clamp(niceness, -20, 19);
  if (niceness < process.niceness && !thread.credentials.can(CAP_SYS_NICE)) return -EACCES;
  process.niceness = niceness;
  return 0;
}

Result sys_arch_prctl(Thread& thread, int option, Address address) {
  if (option == ARCH_GET_FS) {
    guest::write(address, thread.registers.fs_base);
    return 0;
  }
  if (option == ARCH_SET_GS) return unsupported(EINVAL, "use of the %gs register");
  if (option != ARCH_SET_FS) return -EINVAL;
  if (address >= kGuestEnd) return -EPERM;
  thread.registers.fs_base = address;
  return 0;
}

Result sys_prctl(Thread& thread, int option, uint64_t value, Address extra) {
  Process& process = *thread.process;
  Credentials& credentials = thread.credentials;
  switch (option) {
    case PR_SET_NAME:
      return set_name(thread, value);
    case PR_GET_NAME:
      return get_name(thread, value);
    case PR_SET_PDEATHSIG:
      if (value > kLastSignal) return -EINVAL;
      process.parent_death_signal = static_cast<int32_t>(value);
      return 0;
    case PR_GET_PDEATHSIG:
      guest::write(value, process.parent_death_signal);
      return 0;
    case PR_SET_DUMPABLE:
      return set_flag(process.dumpable, value);
    case PR_GET_DUMPABLE:
      return process.dumpable;
    case PR_SET_KEEPCAPS:
      return set_flag(credentials.keep_capabilities, value);
    case PR_GET_KEEPCAPS:
      return credentials.keep_capabilities;
    case PR_SET_NO_NEW_PRIVS:
      return value == 1 ? set_flag(thread.confinement.no_new_privileges, value) : -EINVAL;
    case PR_GET_NO_NEW_PRIVS:
      return thread.confinement.no_new_privileges;
    case PR_SET_SECCOMP:
      if (value == SECCOMP_MODE_STRICT) return sys_seccomp(thread, SECCOMP_SET_MODE_STRICT, 0, 0);
      return value == SECCOMP_MODE_FILTER ? sys_seccomp(thread, SECCOMP_SET_MODE_FILTER, 0, extra)
                                          : -EINVAL;
    case PR_GET_SECCOMP:
      return thread.confinement.mode();
    case PR_CAPBSET_READ:
      return value > CAP_LAST_CAP ? -EINVAL
                                  : static_cast<Result>(credentials.bounding >> value & 1);
    case PR_CAPBSET_DROP:
      return drop_from_bounding_set(credentials, value);
    case PR_GET_SECUREBITS:
      return credentials.keep_capabilities ? SECBIT_KEEP_CAPS : 0;
    case PR_CAP_AMBIENT:  // The set is always empty.
      return value == PR_CAP_AMBIENT_RAISE ? unsupported(EPERM, "ambient capabilities") : 0;
    case PR_GET_TIMERSLACK:
      return kTimerSlack;
    case PR_SET_TIMERSLACK:  // These two are hints about speed.
    case PR_SET_THP_DISABLE:
      return 0;
    case PR_SET_VMA:  // Many kernels are built without these.
    case PR_SET_PTRACER:
      return -EINVAL;
    default:
      return unsupported(EINVAL, "prctl option {}", option);
  }
}

}  // namespace understudy::runtime
