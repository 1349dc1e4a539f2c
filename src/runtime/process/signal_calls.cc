// The calls that send, mask and wait for signals.
#include "runtime/carrier/layout.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/kernel/time_values.h"
#include "runtime/process/calls.h"
#include "runtime/process/signal_delivery.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kLeastSignalStack = 2048;

void check_set_size(size_t size) {
  if (size != sizeof(SignalSet)) fail(EINVAL);
}

SignalInfo sent_by(const Thread& sender, int number, int code) {
  return {.number = number,
          .code = code,
          .pid = sender.process->pid,
          .uid = sender.credentials.uid.real};
}

bool may_signal(const Thread& sender, const Process& target, int number) {
  if (sender.process == &target) return true;
  if (number == SIGCONT && sender.process->session == target.session) return true;
  const Credentials::Ids& from = sender.credentials.uid;
  return sender.credentials.can(CAP_KILL) || target.takes_signals_from(from.real) ||
         target.takes_signals_from(from.effective);
}

template <class Target>
Result send_checked(Thread& sender, Process& process, Target& target, const SignalInfo& info,
                    auto... by_way_of) {
  if (info.number < 0 || info.number > kLastSignal) return -EINVAL;
  if (!may_signal(sender, process, info.number)) return -EPERM;
  if (info.number >= kFirstRealTime && info.code != SI_USER && is_full(target.signals))
    return -EAGAIN;
  if (info.number != 0) send_signal(target, by_way_of..., info);
  return 0;
}

Result send_to_process(Thread& sender, Pid pid, const SignalInfo& info) {
  const Thread* member = find_thread(pid);
  Process* process = member ? member->process : find_process(pid);
  return process ? send_checked(sender, *process, *process, info, pid) : -ESRCH;
}

Result send_to_thread(Thread& sender, std::optional<Pid> pid, Pid tid, const SignalInfo& info) {
  if (tid <= 0 || pid.value_or(1) <= 0) return -EINVAL;
  Thread* target = find_thread(tid);
  if (!target || (pid && target->process->pid != pid)) return -ESRCH;
  return send_checked(sender, *target->process, *target, info);
}

SignalInfo read_queued(const Thread& sender, Pid target, int number, Address address) {
  auto info = guest::read<SignalInfo>(address);
  if ((info.code >= 0 || info.code == SI_TKILL) && target != sender.tid) fail(EPERM);
  info.number = number;
  return info;
}

}  // namespace

Result sys_rt_sigaction(Thread& thread, int number, Address wanted, Address old, size_t size) {
  check_set_size(size);
  if (number < 1 || number > kLastSignal) return -EINVAL;
  const SignalAction previous = thread.process->actions[number];
  if (wanted != 0) {
    if (signal_bit(number) & kUnblockable) return -EINVAL;
    auto action = guest::read<SignalAction>(wanted);
    if (action.handler >= kGuestEnd) return -EINVAL;
    action.mask &= ~kUnblockable;
    thread.process->actions[number] = action;
    discard_if_ignored(*thread.process, number);
  }
  guest::write_if_asked(old, previous);
  return 0;
}

Result sys_rt_sigprocmask(Thread& thread, int how, Address wanted, Address old, size_t size) {
  check_set_size(size);
  const SignalSet previous = thread.signal_mask;
  if (wanted != 0) {
    const auto set = guest::read<SignalSet>(wanted);
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
    set_signal_mask(thread, how == SIG_BLOCK     ? previous | set
                            : how == SIG_UNBLOCK ? previous & ~set
                                                 : set);
  }
  guest::write_if_asked(old, previous);
  return 0;
}

Result sys_rt_sigpending(Thread& thread, Address set, size_t size) {
  check_set_size(size);
  guest::write(set, pending_signals(thread) & thread.signal_mask);
  return 0;
}

Result sys_rt_sigsuspend(Thread& thread, Address mask, size_t size) {
  if (mask == 0) return -EFAULT;
  use_signal_mask_for_call(thread, mask, size);
  return kBlockedNoRestart;
}

Result sys_pause(Thread&) {
  return kBlockedNoRestart;
}

Result sys_rt_sigtimedwait(Thread& thread, Address set, Address info, Address timeout,
                           size_t size) {
  check_set_size(size);
  const SignalSet wanted = guest::read<SignalSet>(set) & ~kUnblockable;
  if (const std::optional<SignalInfo> signal = take_signal(thread, wanted)) {
    if (info != 0) write_signal_info(info, *signal);
    return signal->number;
  }
  if (timeout != 0 && timed_out(thread, to_duration(guest::read<timespec>(timeout))))
    return -EAGAIN;
  return block_on(thread, thread.process->signal_arrived, kBlockedNoRestart);
}

Result sys_sigaltstack(Thread& thread, Address wanted, Address old) {
  SignalStack previous = thread.signal_stack;
  if (is_on_signal_stack(thread)) previous.flags = SS_ONSTACK;
  if (wanted != 0) {
    const auto stack = guest::read<SignalStack>(wanted);
    if (is_on_signal_stack(thread)) return -EPERM;
    if (stack.flags == SS_DISABLE) {
      thread.signal_stack = {};
    } else {
      if (stack.flags & ~SS_ONSTACK) return unsupported(EINVAL, "sigaltstack flags");
      if (stack.size < kLeastSignalStack) return -ENOMEM;
      thread.signal_stack = {.start = stack.start, .flags = 0, .size = stack.size};
    }
  }
  guest::write_if_asked(old, previous);
  return 0;
}

Result sys_kill(Thread& thread, Pid pid, int number) {
  const SignalInfo info = sent_by(thread, number, SI_USER);
  if (pid > 0) return send_to_process(thread, pid, info);
  const int64_t group = pid == 0 ? thread.process->group : -int64_t{pid};
  Result result = -ESRCH;
  charge_work(kernel.processes.size());
  for (const auto& [id, process] : kernel.processes) {
    if (pid == -1 ? process.get() == thread.process : process->group != group) continue;
    const Result sent = send_checked(thread, *process, *process, info);
    if (result != 0) result = sent;
  }
  return result;
}

Result sys_tkill(Thread& thread, Pid tid, int number) {
  return send_to_thread(thread, {}, tid, sent_by(thread, number, SI_TKILL));
}

Result sys_tgkill(Thread& thread, Pid pid, Pid tid, int number) {
  return send_to_thread(thread, pid, tid, sent_by(thread, number, SI_TKILL));
}

Result sys_rt_sigqueueinfo(Thread& thread, Pid pid, int number, Address info) {
  return send_to_process(thread, pid, read_queued(thread, pid, number, info));
}

Result sys_rt_tgsigqueueinfo(Thread& thread, Pid pid, Pid tid, int number, Address info) {
  return send_to_thread(thread, pid, tid, read_queued(thread, tid, number, info));
}

}  // namespace understudy::runtime
