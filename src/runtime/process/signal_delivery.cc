#include "runtime/process/signal_delivery.h"

#include <sys/wait.h>

#include "runtime/host/host.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/process/lifecycle.h"

namespace understudy::runtime {
namespace {

void take_default_action(Thread& thread, int number) {
  Process& process = *thread.process;
  if (is_ignored(process, number)) return;
  if (signal_bit(number) & kStopping) {
    if (number != SIGSTOP && is_orphaned(process.group)) return;
    set_stopped(process, true);
    return report_to_parent(process, W_STOPCODE(number));
  }
  if (signal_bit(number) & kFaults) {
    notice("thread '{}' of {} was ended by signal {} at address {:#x}", thread.name,
           process.image.path, number, thread.registers.general.rip);
  }
  exit_process(process, number);
}

}  // namespace

void force_signal(Thread& thread, const SignalInfo& info) {
  Address& handler = thread.process->actions[info.number].handler;
  if (handler == kIgnore || (thread.signal_mask & signal_bit(info.number))) handler = kDefault;
  thread.signal_mask &= ~signal_bit(info.number);
  send_signal(thread, info);
  thread.signalled = true;
  charge_work(kTrapWork);
}

void force_signal(Thread& thread, int number, int code, Address address) {
  force_signal(thread, {.number = number,
                        .code = code,
                        .pid = static_cast<int32_t>(address),
                        .uid = static_cast<uint32_t>(address >> 32)});
}

const SignalAction* next_signal_handler(Thread& thread) {
  while (thread.signalled && thread.process && !thread.process->stopped) {
    if (thread.process->fatal_signal != 0) {
      exit_process(*thread.process, thread.process->fatal_signal);
      break;
    }
    const int number = next_signal(thread, ~thread.signal_mask);
    if (number == 0) {
      thread.signalled = false;
      break;
    }
    const SignalAction& action = thread.process->actions[number];
    if (action.handler > kIgnore) return &action;
    take_signal(thread, signal_bit(number));
    take_default_action(thread, number);
  }
  return nullptr;
}

void deliver_signals(Thread& thread) {
  while (next_signal_handler(thread)) {
    const SignalInfo info = *take_signal(thread, ~thread.signal_mask);
    SignalAction& action = thread.process->actions[info.number];
    if (!enter_signal_handler(thread, info, action)) {
      if (info.number == SIGSEGV) action.handler = kDefault;
      force_signal(thread, SIGSEGV, SI_KERNEL, 0);
      continue;
    }
    thread.mask_after_call.reset();
    const SignalSet itself = action.flags & SA_NODEFER ? 0 : signal_bit(info.number);
    set_signal_mask(thread, thread.signal_mask | action.mask | itself);
    if (action.flags & SA_RESETHAND) action.handler = kDefault;
  }
}

}  // namespace understudy::runtime
