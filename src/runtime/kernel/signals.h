// Sending signals, and the state that they keep in threads and processes.
#pragma once

#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "runtime/kernel/call.h"

namespace understudy::runtime {

class File;

using SignalSet = uint64_t;
inline constexpr int kFirstRealTime = 32;
inline constexpr int kLastSignal = 64;

constexpr SignalSet signal_bit(int number) {
  return SignalSet{1} << (number - 1);
}

inline constexpr SignalSet kUnblockable = signal_bit(SIGKILL) | signal_bit(SIGSTOP);

// In place of a handler.
inline constexpr Address kDefault = 0;
inline constexpr Address kIgnore = 1;

inline constexpr SignalSet kStopping =
    signal_bit(SIGSTOP) | signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU);

inline constexpr SignalSet kFaults = signal_bit(SIGSEGV) | signal_bit(SIGBUS) | signal_bit(SIGILL) |
                                     signal_bit(SIGFPE) | signal_bit(SIGTRAP) | signal_bit(SIGSYS);

inline constexpr int kFromSeccomp = 1;  // The C library does not name SYS_SECCOMP.

// The leading fields of siginfo_t, in its layout.
struct SignalInfo {
  int32_t number = 0;
  int32_t error = 0;
  int32_t code = SI_KERNEL;
  int32_t padding = 0;
  int32_t pid = 0;  // With `uid`, the address of a fault; or a timer's id and overrun.
  uint32_t uid = 0;
  uint64_t value = 0;  // Or a child's status; or a filtered call's number and architecture.
};

// As rt_sigaction takes it.
struct SignalAction {
  Address handler = 0;
  uint64_t flags = 0;
  Address restorer = 0;
  SignalSet mask = 0;
};

struct PendingSignals {
  void erase(std::pair<int32_t, uint64_t> key) {
    queue.erase(key);
    const auto next = queue.lower_bound({key.first, 0});
    if (next == queue.end() || next->first.first != key.first) set &= ~signal_bit(key.first);
  }

  SignalSet set = 0;
  std::map<std::pair<int32_t, uint64_t>, SignalInfo> queue;  // By number, then by ticket.
  uint64_t last_ticket = 0;
};

// A timer's signal is queued even if its number is pending, or the queue is full.
enum class Sender { kOther, kTimer };

// Neither acts at once. A fatal signal ends its target when any of its threads would next run.
void send_signal(Process& process, const SignalInfo& info, Sender sender = Sender::kOther);
// That thread's mask says whether an ignored signal is kept, and it is the first choice to take it.
void send_signal(Process& process, Pid by_way_of, const SignalInfo& info,
                 Sender sender = Sender::kOther);
void send_signal(Thread& thread, const SignalInfo& info, Sender sender = Sender::kOther);

// Whether a signal would interrupt the call if it blocked. A call that has made progress asks, so
// as to return that progress instead.
bool signal_pending(const Thread& thread);

// Replaces the thread's mask until this call ends, as for ppoll. Does nothing if `mask` is null.
void use_signal_mask_for_call(Thread& thread, Address mask, size_t size);

// For signalfd and sigtimedwait. Process::signal_arrived is woken by each new signal.
SignalSet pending_signals(const Thread& thread);
std::optional<SignalInfo> take_signal(Thread& thread, SignalSet wanted);

// Open signalfds, by id. Each new signal notifies them.
inline std::map<uint64_t, File*> signal_files;
// While one lasts, they are notified only once, at its end.
class SignalBatch {
 public:
  SignalBatch();
  SignalBatch(const SignalBatch&) = delete;
  SignalBatch& operator=(const SignalBatch&) = delete;
  ~SignalBatch();
};

void set_signal_mask(Thread& thread, SignalSet mask);
void restore_signal_mask(Thread& thread);

// Finds a thread for each of the process's pending signals, after one has exited or masked them.
void retarget_signals(Process& process);
// After the action has changed to ignoring it.
void discard_if_ignored(Process& process, int number);

bool is_ignored(const Process& process, int number);
// The number that take_signal() would take, or zero.
int next_signal(const Thread& thread, SignalSet wanted);
// Whether a further real-time signal would be lost.
bool is_full(const PendingSignals& pending);
// Whether no member has a parent that could continue it: one in another group of its session.
bool is_orphaned(Pid group);
void set_stopped(Process& process, bool stopped);

// `status` is as from wait(2). The second tells the parent of a stop or a continuation.
SignalInfo describe_child(const Process& child, int32_t status);
void report_to_parent(Process& process, int32_t status);

}  // namespace understudy::runtime
