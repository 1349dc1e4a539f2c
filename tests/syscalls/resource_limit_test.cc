#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

constexpr size_t kPage = 4096;
constexpr size_t kMiB = 1 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr uid_t kUserWithoutProcesses = 61013;

char* map(size_t size, int protection, int flags = MAP_PRIVATE) {
  return static_cast<char*>(mmap(nullptr, size, protection, flags | MAP_ANONYMOUS, -1, 0));
}

int outcome(const void* mapping) {
  return mapping == MAP_FAILED ? -1 : 0;
}

void limit(int resource, rlim_t soft, rlim_t hard) {
  const rlimit wanted{soft, hard};
  ASSERT_EQ(setrlimit(resource, &wanted), 0);
}

int grow_heap(size_t size) {
  return outcome(sbrk(static_cast<intptr_t>(size)));
}

// The hosts' own limits are no part of the comparison.
void become_ordinary_user() {
  if (getuid() == 0) {
    ASSERT_EQ(setuid(kUserWithoutProcesses), 0);
  }
}

TEST(Limit, OnAddressSpaceCountsEveryMapping) {
  limit(RLIMIT_AS, 512 * kMiB, 512 * kMiB);
  char* reserved = map(300 * kMiB, PROT_NONE);
  OBSERVE(outcome(reserved));
  OBSERVE(outcome(map(300 * kMiB, PROT_NONE)));
  OBSERVE(outcome(map(300 * kMiB, kReadWrite, MAP_SHARED)));
  OBSERVE(outcome(map(300 * kMiB, kReadWrite, MAP_PRIVATE | MAP_STACK)));
  OBSERVE(outcome(mremap(reserved, 300 * kMiB, 600 * kMiB, MREMAP_MAYMOVE)));
  OBSERVE(grow_heap(300 * kMiB));
  const int segment = shmget(IPC_PRIVATE, 300 * kMiB, 0600);
  OBSERVE(outcome(shmat(segment, nullptr, 0)));
  shmctl(segment, IPC_RMID, nullptr);
  constexpr int kInPlace = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  OBSERVE(outcome(mmap(reserved, 300 * kMiB, PROT_READ, kInPlace, -1, 0)));
  munmap(reserved, 300 * kMiB);
  OBSERVE(outcome(map(300 * kMiB, PROT_NONE)));
}

TEST(Limit, OnDataCountsWhatIsPrivateAndWritable) {
  limit(RLIMIT_DATA, 64 * kMiB, 64 * kMiB);
  OBSERVE(outcome(map(100 * kMiB, kReadWrite)));
  OBSERVE(outcome(map(100 * kMiB, kReadWrite, MAP_PRIVATE | MAP_STACK)));
  OBSERVE(outcome(map(100 * kMiB, kReadWrite, MAP_SHARED)));
  OBSERVE(grow_heap(100 * kMiB));
  char* readable = map(100 * kMiB, PROT_READ);
  OBSERVE(mprotect(readable, 100 * kMiB, kReadWrite));
  OBSERVE(mprotect(readable, 40 * kMiB, kReadWrite));
  OBSERVE(grow_heap(40 * kMiB));
  OBSERVE(mprotect(readable, 40 * kMiB, PROT_READ));
  OBSERVE(grow_heap(40 * kMiB));
}

TEST(Limit, OnProcessesCountsAUsersZombiesAndSparesRoot) {
  if (getuid() != 0) return;  // The user's other processes would count on Linux alone.
  const auto fork_zombie = [] {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    return std::min(child, 0);
  };
  limit(RLIMIT_NPROC, 1, 3);
  OBSERVE(fork_zombie());
  wait(nullptr);
  limit(RLIMIT_NPROC, 3, 3);
  ASSERT_EQ(setuid(kUserWithoutProcesses + 1 + getpid()), 0);
  for (int i = 0; i < 3; ++i) OBSERVE(fork_zombie());
  pthread_t thread{};
  OBSERVE(pthread_create(
      &thread, nullptr, [](void*) -> void* { return nullptr; }, nullptr));
  wait(nullptr);
  OBSERVE(fork_zombie());
}

TEST(Limit, OnProcessorTimeSignalsAndThenKills) {
  const auto signal_for = [](rlim_t hard) {
    return WTERMSIG(reap(spawn([hard] {
      limit(RLIMIT_CPU, 0, hard);
      for (int calls = 0; calls < 3'000'000; ++calls) syscall(SYS_getppid);
    })));
  };
  EXPECT_EQ(OBSERVE(signal_for(100)), SIGXCPU);
  EXPECT_EQ(OBSERVE(signal_for(0)), SIGKILL);

  static volatile sig_atomic_t warned = 0;
  signal(SIGXCPU, [](int) { warned = 1; });
  limit(RLIMIT_CPU, 0, 100);
  for (int calls = 0; calls < 3'000'000 && !warned; ++calls) syscall(SYS_getppid);
  rlimit now{};
  getrlimit(RLIMIT_CPU, &now);
  OBSERVE(now.rlim_cur);
}

TEST(Limit, OnLockedMemoryCountsEachPageOnce) {
  become_ordinary_user();
  limit(RLIMIT_MEMLOCK, 4 * kPage, 4 * kPage);
  char* pages = map(8 * kPage, kReadWrite);
  OBSERVE(mlock(pages, 3 * kPage));
  OBSERVE(mlock(pages + kPage, 3 * kPage));
  OBSERVE(mlock(pages + 4 * kPage, 1));
  OBSERVE(outcome(map(kPage, kReadWrite, MAP_PRIVATE | MAP_LOCKED)));
  OBSERVE(madvise(pages, kPage, MADV_DONTNEED));
  OBSERVE(mlockall(MCL_CURRENT));
  OBSERVE(mlockall(0));
  OBSERVE(reap(spawn([pages] { EXPECT_EQ(mlock(pages + 4 * kPage, 4 * kPage), 0); })));
  OBSERVE(munlock(pages, 2 * kPage));
  OBSERVE(madvise(pages, kPage, MADV_DONTNEED));
  OBSERVE(mlockall(MCL_FUTURE));
  const int refusal = map(3 * kPage, kReadWrite) == MAP_FAILED ? errno : 0;
  munlockall();
  OBSERVE(refusal);
  OBSERVE(mlock(pages + 4 * kPage, 4 * kPage));
  limit(RLIMIT_MEMLOCK, 0, 0);
  OBSERVE(mlock(pages, kPage));
}

// The limit itself differs, so only what happens at it is compared.
TEST(Limit, OnMappingsRefusesWhatWouldSplitOne) {
  constexpr size_t kMostTried = 100'000;
  std::vector<char*> pages;
  pages.reserve(kMostTried);
  char* whole = map(8 * kPage, kReadWrite) + kPage;
  char* other = map(kPage, PROT_READ | PROT_EXEC);
  const int segment = shmget(IPC_PRIVATE, kPage, 0600);
  while (pages.size() < kMostTried) {
    char* page = map(kPage, pages.size() % 2 ? PROT_READ : PROT_NONE);
    if (page == MAP_FAILED) break;
    pages.push_back(page);
  }
  const int refusal = errno;
  const auto error_of = [](int result) { return result == 0 ? 0 : errno; };
  const std::array errors{
      error_of(mprotect(whole + kPage, kPage, PROT_READ)),
      error_of(munmap(whole + kPage, kPage)),
      error_of(outcome(mremap(whole, kPage, 64 * kPage, MREMAP_MAYMOVE))),
      error_of(outcome(shmat(segment, nullptr, 0))),
      error_of(madvise(whole + kPage, kPage, MADV_DONTFORK)),
      error_of(mprotect(other, kPage, PROT_EXEC | kReadWrite)),
      error_of(munmap(other, kPage)),
  };
  for (char* page : pages) munmap(page, kPage);
  shmctl(segment, IPC_RMID, nullptr);
  if (pages.size() == kMostTried) GTEST_SKIP() << "vm.max_map_count has been raised";
  EXPECT_GT(pages.size(), 50'000U);
  EXPECT_EQ(refusal, ENOMEM);
  EXPECT_THAT(errors, testing::ElementsAre(ENOMEM, ENOMEM, ENOMEM, ENOMEM, EAGAIN, 0, 0));
  EXPECT_EQ(munmap(whole + kPage, kPage), 0);
}

}  // namespace
}  // namespace understudy::syscalls
