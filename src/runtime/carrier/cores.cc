#include "runtime/carrier/cores.h"

#include <sched.h>

#include <thread>

#include "runtime/carrier/shared_futex.h"
#include "runtime/host/replica.h"

namespace understudy::runtime {
namespace {

constexpr Duration kBoundTime = 45ms;
constexpr Duration kFreeTime = 5ms;  // Linux balances its cores at least every 4 ms.

enum Phase : uint32_t { kUnused, kBound, kFree };

FutexWord phase = kUnused;
cpu_set_t allowed_cores;

void allow_all_cores(pid_t carrier) {
  sched_setaffinity(carrier, sizeof allowed_cores, &allowed_cores);
}

[[noreturn]] void free_the_turn_now_and_then() {
  for (;; phase = kUnused) {
    while (phase == kUnused) wait_while_equal(phase, kUnused);
    std::this_thread::sleep_for(kBoundTime);
    phase = kFree;
    allow_all_cores(vitals().host_pid);
    std::this_thread::sleep_for(kFreeTime);
    allow_all_cores(vitals().host_pid);  // The first may have met a hand-over.
  }
}

}  // namespace

void CoreBinding::start() {
  sched_getaffinity(0, sizeof allowed_cores, &allowed_cores);
  std::thread(free_the_turn_now_and_then).detach();
}

void CoreBinding::bring_here(pid_t carrier, bool may_stay) {
  int core = 0;
  if (syscall(SYS_getcpu, &core, nullptr, nullptr) != 0) return;
  uint32_t seen = kUnused;
  if (may_stay && phase.compare_exchange_strong(seen, kBound)) wake_waiters(phase);
  if (stays_on_.exchange(may_stay && seen != kFree ? core : kNone) == core) return;
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  sched_setaffinity(carrier, sizeof only, &only);
}

void CoreBinding::release_unless_staying() const {
  if (stays_on_ == kNone) allow_all_cores(0);
}

void CoreBinding::release(pid_t carrier) {
  if (stays_on_.exchange(kNone) != kNone) allow_all_cores(carrier);
}

}  // namespace understudy::runtime
