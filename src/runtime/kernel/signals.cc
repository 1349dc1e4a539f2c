#include "runtime/kernel/signals.h"

#include <sys/wait.h>

#include <bit>

#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostQueued = 4096;

constexpr SignalSet kHarmless =
    signal_bit(SIGCHLD) | signal_bit(SIGURG) | signal_bit(SIGWINCH) | signal_bit(SIGCONT);

void discard(PendingSignals& pending, SignalSet set) {
  if (!(pending.set & set)) return;
  pending.set &= ~set;
  std::erase_if(pending.queue,
                [set](const auto& queued) { return signal_bit(queued.second.number) & set; });
}

void discard(Process& process, SignalSet set) {
  discard(process.signals, set);
  for (const auto& [tid, thread] : process.threads) discard(thread->signals, set);
}

int open_batches = 0;
bool has_unannounced = false;

// Returns false if the signal is dropped.
bool enqueue(Process& process, PendingSignals& pending, SignalSet mask, const SignalInfo& info,
             Sender sender) {
  const SignalSet bit = signal_bit(info.number);
  if (bit & kStopping) discard(process, signal_bit(SIGCONT));
  if (info.number == SIGCONT) {
    discard(process, kStopping);
    if (process.stopped) report_to_parent(process, __W_CONTINUED);
  }
  if (info.number == SIGCONT || info.number == SIGKILL) set_stopped(process, false);
  if (is_ignored(process, info.number) && !(mask & bit)) return false;
  const bool merges =
      sender != Sender::kTimer && (info.number < kFirstRealTime || is_full(pending));
  if (merges && (pending.set & bit)) return false;
  pending.set |= bit;
  pending.queue[{info.number, ++pending.last_ticket}] = info;
  process.signal_arrived.wake_all();
  const SignalBatch batch;
  has_unannounced = true;
  return true;
}

void alert(Thread& thread) {
  thread.signalled = true;
  wake(thread);
}

// A fault is left to its thread, so that the notice can name it.
void choose(Thread& thread, int number) {
  Process& process = *thread.process;
  const bool is_fatal = process.actions[number].handler == kDefault && !process.stopped &&
                        !(signal_bit(number) & (kHarmless | kStopping | kFaults));
  if (!is_fatal) return alert(thread);
  if (process.fatal_signal != 0) return;
  process.fatal_signal = number;
  for (const auto& [tid, each] : process.threads) alert(*each);
}

void choose_thread(Process& process, int number) {
  const auto wants = [number](const Thread* thread) {
    return thread && !(thread->signal_mask & signal_bit(number));
  };
  if (Thread* main = find_thread(process.pid); wants(main)) return choose(*main, number);
  for (const auto& [tid, thread] : process.threads) {
    if (wants(thread.get())) return choose(*thread, number);
  }
}

SignalInfo take(PendingSignals& pending, int number) {
  const auto first = pending.queue.lower_bound({number, 0});
  const SignalInfo info = first->second;
  pending.erase(first->first);
  return info;
}

}  // namespace

SignalBatch::SignalBatch() {
  ++open_batches;
}

// A file under O_ASYNC sends a signal when it is notified, which is announced no further.
SignalBatch::~SignalBatch() {
  if (open_batches == 1 && has_unannounced) {
    for (const auto& [id, file] : signal_files) file->notify(kReadable);
    has_unannounced = false;
  }
  --open_batches;
}

void send_signal(Process& process, const SignalInfo& info, Sender sender) {
  send_signal(process, process.pid, info, sender);
}

void send_signal(Process& process, Pid by_way_of, const SignalInfo& info, Sender sender) {
  if (process.threads.empty()) return;
  const auto named = process.threads.find(by_way_of);
  Thread& thread = named == process.threads.end() ? process.main_thread() : *named->second;
  if (!enqueue(process, process.signals, thread.signal_mask, info, sender)) return;
  if (!(thread.signal_mask & signal_bit(info.number))) return choose(thread, info.number);
  // Any other thread would only drop it, perhaps before one that waits for it has had its turn.
  if (!is_ignored(process, info.number)) choose_thread(process, info.number);
}

void send_signal(Thread& thread, const SignalInfo& info, Sender sender) {
  if (!enqueue(*thread.process, thread.signals, thread.signal_mask, info, sender)) return;
  if (!(thread.signal_mask & signal_bit(info.number))) choose(thread, info.number);
}

SignalSet pending_signals(const Thread& thread) {
  return thread.signals.set | thread.process->signals.set;
}

bool signal_pending(const Thread& thread) {
  if (!thread.signalled) return false;
  for (SignalSet set = pending_signals(thread) & ~thread.signal_mask; set != 0; set &= set - 1) {
    if (!is_ignored(*thread.process, std::countr_zero(set) + 1)) return true;
  }
  return false;
}

std::optional<SignalInfo> take_signal(Thread& thread, SignalSet wanted) {
  const int number = next_signal(thread, wanted);
  if (number == 0) return {};
  return take(thread.signals.set & signal_bit(number) ? thread.signals : thread.process->signals,
              number);
}

void set_signal_mask(Thread& thread, SignalSet mask) {
  const SignalSet newly_masked = mask & ~thread.signal_mask;
  thread.signal_mask = mask & ~kUnblockable;
  if (pending_signals(thread) & ~thread.signal_mask) thread.signalled = true;
  if (thread.process->signals.set & newly_masked) retarget_signals(*thread.process);
}

void restore_signal_mask(Thread& thread) {
  set_signal_mask(thread, *std::exchange(thread.mask_after_call, std::nullopt));
}

void use_signal_mask_for_call(Thread& thread, Address mask, size_t size) {
  if (mask == 0 || thread.mask_after_call) return;
  if (size != sizeof(SignalSet)) fail(EINVAL);
  const auto wanted = guest::read<SignalSet>(mask);
  thread.mask_after_call = thread.signal_mask;
  set_signal_mask(thread, wanted);
}

void retarget_signals(Process& process) {
  for (SignalSet set = process.signals.set; set != 0; set &= set - 1) {
    choose_thread(process, std::countr_zero(set) + 1);
  }
}

void discard_if_ignored(Process& process, int number) {
  if (is_ignored(process, number)) discard(process, signal_bit(number));
}

bool is_ignored(const Process& process, int number) {
  const Address handler = process.actions[number].handler;
  return handler == kIgnore || (handler == kDefault && (signal_bit(number) & kHarmless));
}

bool is_full(const PendingSignals& pending) {
  return pending.queue.size() >= kMostQueued || !may_make_objects();
}

bool is_orphaned(Pid group) {
  return std::none_of(kernel.processes.begin(), kernel.processes.end(), [group](const auto& entry) {
    const Process& member = *entry.second;
    if (member.group != group || member.exit_status) return false;
    const Process* parent = find_process(member.parent);
    return parent && parent->group != group && parent->session == member.session;
  });
}

// Every thread wakes, and then waits afresh for whatever now applies. Until then it must not use up
// a futex's wake-up, which another process may need.
void set_stopped(Process& process, bool stopped) {
  if (std::exchange(process.stopped, stopped) == stopped) return;
  if (stopped) {
    kernel.stopped.insert(process.pid);
  } else {
    kernel.stopped.erase(process.pid);
  }
  for (const auto& [tid, thread] : process.threads) {
    if (stopped) thread->futex_hook.unlink();
    wake(*thread);
  }
}

// Linux takes the thread's own signals first, and of those the faults.
int next_signal(const Thread& thread, SignalSet wanted) {
  const SignalSet own = thread.signals.set & wanted;
  SignalSet set = own != 0 ? own : thread.process->signals.set & wanted;
  if (set & kFaults) set &= kFaults;
  return set == 0 ? 0 : std::countr_zero(set) + 1;
}

SignalInfo describe_child(const Process& child, int32_t status) {
  const auto info = [&child](int code, int value) {
    return SignalInfo{.number = SIGCHLD,
                      .code = code,
                      .pid = child.pid,
                      .uid = child.user().real,
                      .value = static_cast<uint64_t>(value)};
  };
  if (WIFCONTINUED(status)) return info(CLD_CONTINUED, SIGCONT);
  if (WIFSTOPPED(status)) return info(CLD_STOPPED, WSTOPSIG(status));
  if (WIFSIGNALED(status)) return info(CLD_KILLED, WTERMSIG(status));
  return info(CLD_EXITED, WEXITSTATUS(status));
}

void report_to_parent(Process& process, int32_t status) {
  process.unreported_change = status;
  kernel.unreported.insert(process.pid);
  Process* parent = find_process(process.parent);
  if (!parent) return;
  parent->child_changed.wake_all();
  if (!(parent->actions[SIGCHLD].flags & SA_NOCLDSTOP)) {
    send_signal(*parent, process.parent_thread, describe_child(process, status));
  }
}

}  // namespace understudy::runtime
