// The calls that describe the machine, which is the same on every replica.
#include <linux/membarrier.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/kernel/summary.h"
#include "runtime/process/calls.h"
#include "runtime/process/resource_limits.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kAllProcessors = (uint64_t{1} << kProcessors) - 1;
constexpr size_t kMostRandomBytes = 32 * kMiB;

void check_exists(Pid tid) {
  if (tid < 0) fail(EINVAL);
  if (tid != 0 && !find_thread(tid)) fail(ESRCH);
}

void require_may_schedule(const Thread& caller, Pid tid) {
  check_exists(tid);
  if (tid != 0 && !may_schedule(caller.credentials, find_thread(tid)->credentials)) fail(EPERM);
}

Result priority_bound(int policy, Result real_time) {
  if (policy == SCHED_FIFO || policy == SCHED_RR) return real_time;
  return policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE ? 0 : -EINVAL;
}

}  // namespace

Result sys_uname(Thread&, Address address) {
  utsname names{"Linux", "", "6.1.0-understudy", "#1 SMP", "x86_64", "(none)"};
  host.server.host_name.copy(names.nodename, sizeof(names.nodename) - 1);
  guest::write(address, names);
  return 0;
}

Result sys_sysinfo(Thread& thread, Address address) {
  struct sysinfo machine;
  std::memset(&machine, 0, sizeof(machine));
  machine.uptime = host.clocks.monotonic() / 1s;
  machine.totalram = memory_size();
  machine.freeram = machine.totalram - std::min(machine.totalram, writable_bytes(*thread.process));
  machine.procs = std::min<size_t>(kernel.threads.size(), UINT16_MAX);
  machine.mem_unit = 1;
  guest::write(address, machine);
  return 0;
}

Result sys_getrandom(Thread&, Address buffer, size_t size, uint32_t flags) {
  if (flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) return -EINVAL;
  const MutableBytes room = guest::reachable(buffer, std::min(size, kMostRandomBytes), PROT_WRITE);
  if (room.empty() && size != 0) return -EFAULT;
  host.random.fill(room);
  charge_bytes(room.size());
  return std::ssize(room);
}

Result sys_getcpu(Thread&, Address processor, Address node) {
  guest::write_if_asked(processor, uint32_t{0});
  guest::write_if_asked(node, uint32_t{0});
  return 0;
}

// Only one thread runs at a time, so every barrier is already in force.
Result sys_membarrier(Thread&, int command, uint32_t flags) {
  constexpr int kCommands = MEMBARRIER_CMD_GLOBAL | MEMBARRIER_CMD_PRIVATE_EXPEDITED |
                            MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED;
  if (flags != 0 || (command & ~kCommands)) return -EINVAL;
  return command == MEMBARRIER_CMD_QUERY ? kCommands : 0;
}

Result sys_sched_yield(Thread& thread) {
  charge_work(kYieldWork);
  move_to_back(thread);
  return 0;
}

Result sys_sched_getaffinity(Thread&, Pid tid, uint32_t size, Address mask) {
  check_exists(tid);
  if (size == 0 || size % sizeof(kAllProcessors) != 0) return -EINVAL;
  guest::write(mask, kAllProcessors);
  return sizeof(kAllProcessors);
}

Result sys_sched_setaffinity(Thread& thread, Pid tid, uint32_t size, Address mask) {
  require_may_schedule(thread, tid);
  return size != 0 && (guest::read<uint8_t>(mask) & kAllProcessors) ? 0 : -EINVAL;
}

Result sys_sched_getscheduler(Thread&, Pid tid) {
  check_exists(tid);
  return SCHED_OTHER;
}

Result sys_sched_setscheduler(Thread& thread, Pid tid, int policy, Address parameters) {
  if (policy != SCHED_OTHER) return unsupported(EPERM, "scheduling policy {}", policy);
  return sys_sched_setparam(thread, tid, parameters);
}

Result sys_sched_getparam(Thread&, Pid tid, Address parameters) {
  check_exists(tid);
  guest::write(parameters, sched_param{});
  return 0;
}

Result sys_sched_setparam(Thread& thread, Pid tid, Address parameters) {
  require_may_schedule(thread, tid);
  return guest::read<sched_param>(parameters).sched_priority == 0 ? 0 : -EINVAL;
}

Result sys_sched_get_priority_max(Thread&, int policy) {
  return priority_bound(policy, 99);
}

Result sys_sched_get_priority_min(Thread&, int policy) {
  return priority_bound(policy, 1);
}

}  // namespace understudy::runtime
