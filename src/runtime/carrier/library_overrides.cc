// The parts of the C library that would not work in the runtime, replaced by the linker's --wrap.
//
// glibc's mutexes and condition variables wake only threads of the same process, and its clock
// uses rdtsc, which traps in a process that carries the server.
#include <pthread.h>
#include <sys/mman.h>

#include "base/error.h"
#include "runtime/carrier/shared_futex.h"

using namespace understudy::runtime;

namespace {

enum MutexState : uint32_t { kFree, kHeld, kContended };

struct Condition {
  FutexWord signals;
  FutexWord waiters;
};

FutexWord& state_of(pthread_mutex_t* mutex) {
  INVARIANT(mutex->__data.__kind == PTHREAD_MUTEX_NORMAL);
  return *reinterpret_cast<FutexWord*>(mutex);
}

bool try_lock(pthread_mutex_t* mutex) {
  uint32_t expected = kFree;
  return state_of(mutex).compare_exchange_strong(expected, kHeld);
}

void lock(pthread_mutex_t* mutex) {
  if (try_lock(mutex)) return;
  FutexWord& state = state_of(mutex);
  while (state.exchange(kContended) != kFree) wait_while_equal(state, kContended);
}

void unlock(pthread_mutex_t* mutex) {
  FutexWord& state = state_of(mutex);
  if (state.exchange(kFree) == kContended) wake_waiters(state, 1);
}

int wait(pthread_cond_t* variable, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  auto& condition = *reinterpret_cast<Condition*>(variable);
  ++condition.waiters;
  const uint32_t seen = condition.signals;
  unlock(mutex);
  const bool in_time = wait_while_equal(condition.signals, seen, until, clock);
  --condition.waiters;
  lock(mutex);
  return in_time ? 0 : ETIMEDOUT;
}

int notify(pthread_cond_t* variable, int count) {
  auto& condition = *reinterpret_cast<Condition*>(variable);
  ++condition.signals;
  if (condition.waiters != 0) wake_waiters(condition.signals, count);
  return 0;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" {

int __real_pthread_create(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);

// Only the supervisor has threads. Their stacks would lengthen every fork of every carrier.
int __wrap_pthread_create(pthread_t* thread, const pthread_attr_t* settings, void* (*run)(void*),
                          void* argument) {
  const int error = __real_pthread_create(thread, settings, run, argument);
  pthread_attr_t found;
  if (error != 0 || pthread_getattr_np(*thread, &found) != 0) return error;
  void* stack = nullptr;
  size_t size = 0;
  size_t guard = 0;
  pthread_attr_getstack(&found, &stack, &size);
  pthread_attr_getguardsize(&found, &guard);
  pthread_attr_destroy(&found);
  madvise(static_cast<char*>(stack) - guard, guard + size, MADV_DONTFORK);
  return 0;
}

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  lock(mutex);
  return 0;
}

int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  return try_lock(mutex) ? 0 : EBUSY;
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  unlock(mutex);
  return 0;
}

int __wrap_pthread_cond_wait(pthread_cond_t* variable, pthread_mutex_t* mutex) {
  return wait(variable, mutex, CLOCK_MONOTONIC, nullptr);
}

int __wrap_pthread_cond_timedwait(pthread_cond_t* variable, pthread_mutex_t* mutex,
                                  const timespec* until) {
  return wait(variable, mutex, CLOCK_REALTIME, until);
}

int __wrap_pthread_cond_clockwait(pthread_cond_t* variable, pthread_mutex_t* mutex, clockid_t clock,
                                  const timespec* until) {
  return wait(variable, mutex, clock, until);
}

int __wrap_pthread_cond_signal(pthread_cond_t* variable) {
  return notify(variable, 1);
}

int __wrap_pthread_cond_broadcast(pthread_cond_t* variable) {
  return notify(variable, INT_MAX);
}

int __wrap_pthread_cond_destroy(pthread_cond_t*) {
  return 0;
}

int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier)
