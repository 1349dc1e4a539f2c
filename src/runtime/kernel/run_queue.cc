#include "runtime/kernel/run_queue.h"

#include "runtime/carrier/layout.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/kernel.h"
#include "tcp/stages.h"

namespace understudy::runtime {
namespace {

// A stopped process's deadlines wait until it continues.
void watch_deadline(Thread& thread) {
  if (thread.call.deadline && !thread.process->stopped) run_queue.deadlines.insert(thread);
}

// Of thousands of threads, one that wakes has nothing left in the processor's caches.
void prefetch_record(const Thread& thread) {
  tcp::prefetch_bytes(&thread, reinterpret_cast<const char*>(&thread.registers.upper) -
                                   reinterpret_cast<const char*>(&thread));
  tcp::prefetch(&thread.registers.wide);
}

}  // namespace

void prefetch_own_memory(const Thread& thread) {
  constexpr size_t kTopOfStack = 6 * tcp::kCacheLine;
  constexpr size_t kNearThreadPointer = 2 * tcp::kCacheLine;
  const Registers& registers = thread.registers;
  tcp::prefetch_bytes(pointer_to(registers.general.rsp - tcp::kCacheLine), kTopOfStack);
  tcp::prefetch_bytes(pointer_to(registers.fs_base - kNearThreadPointer), 2 * kNearThreadPointer);
  __builtin_prefetch(pointer_to(registers.general.rsi));  // Most calls' buffer.
}

// A prefetch holds the processor up until its address is translated. Here those waits overlap.
void prefetch_for_runnable() {
  constexpr size_t kMostThreads = 64;
  size_t count = 0;
  for (const Thread& thread : run_queue.runnable) {
    if (++count > kMostThreads) return;
    const GeneralRegisters& held = thread.registers.general;
    for (const Address address : {held.rsp, held.rsi, thread.registers.fs_base}) {
      __builtin_prefetch(pointer_to(address));
    }
    thread.process->descriptors.prefetch(held.rdi);
    asm volatile("");
    for (const Address address : {held.rbx, held.rbp, held.r12, held.r13, held.r14, held.r15}) {
      __builtin_prefetch(pointer_to(address));
    }
  }
}

void add_to_scheduler(Thread& thread) {
  kernel.threads.emplace(thread.tid, &thread);
  run_queue.runnable.push_back(thread);
}

void remove_from_scheduler(std::unique_ptr<Thread> thread) {
  kernel.threads.erase(thread->tid);
  thread->run_hook.unlink();
  thread->deadline_hook.unlink();
  thread->futex_hook.unlink();
  thread->process = nullptr;
  thread->call = {};
  run_queue.exited.push_back(std::move(thread));
}

void block(Thread& thread) {
  expect_replicated();
  thread.blocked = true;
  thread.calls_until_loop = kCallsOfALoop;
  thread.grace = Grace::kUndecided;
  thread.run_hook.unlink();
  watch_deadline(thread);
}

void wake(Thread& thread) {
  expect_replicated();
  if (!std::exchange(thread.blocked, false)) return;
  prefetch_record(thread);
  thread.ticket = ++run_queue.last_ticket;
  thread.deadline_hook.unlink();
  // In a strictly fixed order, the same thread can lose the same race for a lock every time. So one
  // wake-up in eight, picked by a hash, is next in line, and one in 32 runs even before its waker.
  const uint64_t lot = (thread.ticket * 0x9e3779b97f4a7c15) >> 59;
  RunList& line = run_queue.runnable;
  if (lot >= 4 || line.empty()) return line.push_back(thread);
  // Any other that is first may be one that the group has killed, so as to free its memory.
  const bool passes_waker = lot == 0 && &line.front() == run_queue.running;
  line.insert(passes_waker ? line.begin() : std::next(line.begin()), thread);
}

void hasten_deadline(Thread& thread, Duration time) {
  if (!thread.call.deadline) return;
  thread.deadline_hook.unlink();
  *thread.call.deadline -= time;
  if (thread.blocked) watch_deadline(thread);
}

void move_to_back(Thread& thread) {
  thread.run_hook.unlink();
  run_queue.runnable.push_back(thread);
}

bool timed_out(Thread& thread, std::optional<Duration> timeout) {
  thread.works_for = 0;
  if (!thread.call.deadline) {
    if (!timeout) return false;
    thread.call.deadline = host.clocks.monotonic() + *timeout;
  }
  return host.clocks.monotonic() >= *thread.call.deadline;
}

bool wait_longer(Thread& thread, Duration timeout) {
  thread.call.deadline = host.clocks.monotonic() + std::min<Duration>(timeout, 1s);
  return timeout > 0ns;
}

void save_scheduler(Writer& writer) {
  writer(run_queue.last_ticket, vitals().calls.load(), run_queue.abandoned.first,
         run_queue.abandoned.last, run_queue.rounds);
  for (const RunList* list : {&run_queue.runnable, &run_queue.spent}) {
    std::vector<Pid> order;
    for (const Thread& thread : *list) order.push_back(thread.tid);
    writer(order);
  }
}

void load_scheduler(Reader& reader) {
  uint64_t calls = 0;
  reader(run_queue.last_ticket, calls, run_queue.abandoned.first, run_queue.abandoned.last,
         run_queue.rounds);
  vitals().calls = calls;
  for (RunList* list : {&run_queue.runnable, &run_queue.spent}) {
    for (const Pid tid : reader.read<std::vector<Pid>>()) list->push_back(*kernel.threads.at(tid));
  }
  for (const auto& [tid, thread] : kernel.threads) {
    if (thread->blocked) watch_deadline(*thread);
  }
}

}  // namespace understudy::runtime
