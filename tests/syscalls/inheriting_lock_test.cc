// Priority-inheriting futexes, directly and as the C library's mutexes.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

using Word = std::atomic<uint32_t>;

int64_t futex(Word& word, int operation, const timespec* deadline = nullptr) {
  return syscall(SYS_futex, &word, operation, 0, deadline);
}

void await(const std::function<bool()>& condition) {
  while (!condition()) usleep(100);
}

struct Shared {
  pthread_mutex_t mutex;
  std::atomic<int> count;
};

Shared& make_shared_mutex() {
  auto* shared = static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  EXPECT_EQ(pthread_mutex_init(&shared->mutex, &kind), 0);
  return *shared;
}

TEST(InheritingLocks, OnlyTheOwnerHoldsAndReleases) {
  Word word = 0;
  OBSERVE(futex(word, FUTEX_UNLOCK_PI));
  OBSERVE(futex(word, FUTEX_LOCK_PI));
  EXPECT_EQ(word, gettid());
  OBSERVE(futex(word, FUTEX_TRYLOCK_PI));
  std::thread([&] {
    const timespec past{1, 0};
    OBSERVE(futex(word, FUTEX_UNLOCK_PI));
    OBSERVE(futex(word, FUTEX_TRYLOCK_PI));
    OBSERVE(futex(word, FUTEX_LOCK_PI, &past));
  }).join();
  OBSERVE(futex(word, FUTEX_UNLOCK_PI));
  OBSERVE(word.load());
  word = FUTEX_TID_MASK;
  OBSERVE(futex(word, FUTEX_LOCK_PI));
}

TEST(InheritingLocks, ProcessesExcludeEachOtherThroughSignals) {
  constexpr int kRounds = 50;
  Shared& shared = make_shared_mutex();
  std::array<pid_t, 4> children{};
  for (pid_t& child : children) {
    child = spawn([&] {
      struct sigaction without_restart {};
      without_restart.sa_handler = [](int) {};
      sigaction(SIGALRM, &without_restart, nullptr);
      const itimerval often{{0, 5000}, {0, 5000}};
      setitimer(ITIMER_REAL, &often, nullptr);
      for (int round = 0; round < kRounds; ++round) {
        ASSERT_EQ(pthread_mutex_lock(&shared.mutex), 0);
        const int count = shared.count;
        usleep(100);
        shared.count = count + 1;
        ASSERT_EQ(pthread_mutex_unlock(&shared.mutex), 0);
      }
    });
  }
  for (const pid_t child : children) EXPECT_EQ(reap(child), 0);
  EXPECT_EQ(shared.count, children.size() * kRounds);
}

TEST(InheritingLocks, AWaiterLearnsThatTheOwnerDied) {
  Shared& shared = make_shared_mutex();
  const pid_t owner = spawn([&] {
    pthread_mutex_lock(&shared.mutex);
    shared.count = 1;
    let_others_block();
    raise(SIGKILL);
  });
  await([&] { return shared.count == 1; });
  EXPECT_EQ(pthread_mutex_lock(&shared.mutex), EOWNERDEAD);
  OBSERVE(pthread_mutex_consistent(&shared.mutex));
  OBSERVE(pthread_mutex_unlock(&shared.mutex));
  reap(owner);
}

TEST(InheritingLocks, ALockOnNoListPassesOnToo) {
  Word word = 0;
  std::thread owner([&] {
    futex(word, FUTEX_LOCK_PI);
    await([&] { return (word & FUTEX_WAITERS) != 0; });
    futex(word, FUTEX_WAKE);  // Linux lets this in only once the waiter is in its queue.
  });
  await([&] { return word != 0; });
  OBSERVE(futex(word, FUTEX_LOCK_PI));
  EXPECT_EQ(word & FUTEX_TID_MASK, gettid());
  owner.join();
}

}  // namespace
}  // namespace understudy::syscalls
