#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <barrier>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

int64_t futex(void* word, int operation, int value, const void* fourth = nullptr,
              void* second = nullptr, uint32_t third = 0) {
  return syscall(SYS_futex, word, operation, value, fourth, second, third);
}

const void* count_of(uintptr_t count) {
  return reinterpret_cast<const void*>(count);
}

template <class T>
T* shared() {
  return static_cast<T*>(
      mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
}

// Moving waiters onto the futex that they are on counts them.
void wait_for_waiters(int* word, int count) {
  while (futex(word, FUTEX_CMP_REQUEUE, 0, count_of(count), word, *word) < count) {
    let_others_block();
  }
}

TEST(Futex, AWaiterIsWokenThoughTheWordIsThenUnmapped) {
  int* word = shared<int>();
  std::jthread waiter([word] { EXPECT_EQ(futex(word, FUTEX_WAIT, 0), 0); });
  wait_for_waiters(word, 1);
  let_others_block();
  EXPECT_EQ(futex(word, FUTEX_WAKE, 1), 1);
  munmap(word, sizeof *word);
}

// Enough stacks for a checkpoint to park them, and enough pauses for some to fall in between.
TEST(Thread, StacksHoldWhatOtherThreadsAndTheKernelWrite) {
  constexpr int kThreads = 100;
  constexpr int kRounds = 150;
  std::array<std::atomic<int*>, kThreads> counters{};
  std::latch started(kThreads);
  std::latch done(1);
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (std::atomic<int*>& counter : counters) {
    threads.emplace_back([&] {
      int count = 0;
      counter = &count;
      started.count_down();
      done.wait();
      EXPECT_EQ(count, kRounds);
    });
  }
  started.wait();
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  for (int round = 1; round <= kRounds; ++round) {
    usleep(1000);
    if (round % 5 == 0) {
      EXPECT_EQ(reap(spawn([&] { EXPECT_EQ(*counters[round % kThreads], round - 1); })), 0);
    }
    if (round % 5 == 1) std::thread([] {}).join();
    for (int index = 0; index < kThreads; index += 2) {
      ++*counters[index];
      const int next = round;
      EXPECT_EQ(write(ends[1], &next, sizeof next), sizeof next);
      EXPECT_EQ(read(ends[0], counters[index + 1], sizeof next), sizeof next);
    }
  }
  done.count_down();
}

TEST(Futex, RefusesBadArgumentsAndTimesOut) {
  int word = 1;
  const timespec briefly{.tv_nsec = 1'000'000};
  OBSERVE(futex(&word, FUTEX_WAIT, 0));
  OBSERVE(futex(&word, FUTEX_WAIT, 1, &briefly));
  OBSERVE(futex(&word, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 1, &briefly, nullptr, 1));
  OBSERVE(futex(&word, FUTEX_WAIT_BITSET, 1));
  OBSERVE(futex(reinterpret_cast<char*>(&word) + 1, FUTEX_WAKE, 1));
  OBSERVE(futex(nullptr, FUTEX_WAIT, 0));
  OBSERVE(futex(&word, FUTEX_WAKE, 1));
  OBSERVE(futex(&word, FUTEX_CMP_REQUEUE, 1, nullptr, &word, 5));
}

TEST(Futex, WakesByCountAndBitsAndRequeues) {
  int first = 0;
  int second = 0;
  std::vector<std::jthread> threads;
  for (const uint32_t bits : {1, 2, 2, 2, 2}) {
    threads.emplace_back(
        [&, bits] { futex(&first, FUTEX_WAIT_BITSET, 0, nullptr, nullptr, bits); });
  }
  wait_for_waiters(&first, 5);
  OBSERVE(futex(&first, FUTEX_WAKE_BITSET, 9, nullptr, nullptr, 1));
  OBSERVE(futex(&first, FUTEX_CMP_REQUEUE, 1, count_of(2), &second, 0));
  let_others_block();
  OBSERVE(futex(&first, FUTEX_WAKE_OP, 9, count_of(9), &second,
                FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0)));
  EXPECT_EQ(second, 5);
}

TEST(Futex, WorksAcrossProcesses) {
  int* word = shared<int>();
  const pid_t child = spawn([word] { EXPECT_EQ(futex(word, FUTEX_WAIT, 0), 0); });
  wait_for_waiters(word, 1);
  let_others_block();
  OBSERVE(futex(word, FUTEX_WAKE_PRIVATE, 1));
  OBSERVE(futex(word, FUTEX_WAKE, 1));
  EXPECT_EQ(reap(child), 0);
}

TEST(Futex, ARobustLockOutlivesItsKilledOwner) {
  auto* lock = shared<pthread_mutex_t>();
  auto* held = shared<std::atomic<bool>>();
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(lock, &attributes);
  const pid_t child = spawn([&] {
    pthread_mutex_lock(lock);
    *held = true;
    pause();
  });
  while (!*held) let_others_block();
  std::jthread killer([child] {
    let_others_block();
    kill(child, SIGKILL);
  });
  EXPECT_EQ(pthread_mutex_lock(lock), EOWNERDEAD);
  EXPECT_EQ(reap(child), SIGKILL);
}

TEST(Thread, ManyMeetAndJoin) {
  constexpr int kThreads = 300;
  std::barrier barrier(kThreads);
  std::mutex mutex;
  int total = 0;
  {
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        thread_local int own = 0;
        for (int round = 0; round < 3; ++round, ++own) barrier.arrive_and_wait();
        const std::lock_guard guard(mutex);
        total += own;
      });
    }
  }
  EXPECT_EQ(total, 3 * kThreads);
}

TEST(Thread, OneThatOnlyMakesCallsDoesNotStarveOthers) {
  std::atomic<bool> done = false;
  std::jthread sleeper([&] {
    let_others_block();
    done = true;
  });
  std::jthread yielder([&] {
    while (!done) sched_yield();
  });
  while (!done) getppid();
  EXPECT_EQ(gettid(), getpid());
}

TEST(Thread, TheProcessOutlivesItsMainThread) {
  OBSERVE(reap(spawn([] {
    std::thread([] {
      let_others_block();
      _exit(7);
    }).detach();
    syscall(SYS_exit, 1);
  })));
}

TEST(Thread, HasItsOwnName) {
  prctl(PR_SET_NAME, "a name that is far too long");
  std::jthread([] { prctl(PR_SET_NAME, "other"); }).join();
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  OBSERVE(std::string(name.data()));
}

TEST(Thread, FindsItsOwnStack) {
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_getattr_np(pthread_self(), &attributes), 0);
  void* start = nullptr;
  size_t size = 0;
  pthread_attr_getstack(&attributes, &start, &size);
  EXPECT_LT(reinterpret_cast<uintptr_t>(&size) - reinterpret_cast<uintptr_t>(start), size);
}

}  // namespace
}  // namespace understudy::syscalls
