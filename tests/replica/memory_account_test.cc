#include "replica/policy/memory_account.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstring>

#include "base/error.h"
#include "base/files.h"
#include "base/temporary_folder.h"

namespace understudy::replica {
namespace {

HostResources with_free(uint64_t mebibytes) {
  return {.memory = 1600 * kMiB, .free_memory = mebibytes * kMiB};
}

runtime::ServerUse seeming(uint64_t mebibytes, uint64_t granted = 800) {
  return {.entry = 1, .memory = {.used = mebibytes * kMiB}, .granted = granted * kMiB};
}

MemoryAccount of_a_server_of_700() {
  MemoryAccount account(with_free(1600));
  account.weighed(with_free(900), seeming(700), {.in_memory = 700 * kMiB});
  account.estimated(with_free(900), seeming(700), false);
  EXPECT_FALSE(account.needs_weighing());
  return account;
}

TEST(MemoryAccount, ALowEstimateLowersNothing) {
  MemoryAccount account = of_a_server_of_700();
  account.estimated(with_free(900), seeming(30), false);
  EXPECT_TRUE(account.needs_weighing());
  EXPECT_EQ(account.room().memory, 800 * kMiB);
  account.weighed(with_free(900), seeming(30), {.in_memory = 700 * kMiB});
  EXPECT_EQ(account.room().memory, 800 * kMiB);
  EXPECT_EQ(account.room().fatal_memory, 1400 * kMiB);
}

TEST(MemoryAccount, ANeighbourLowersTheRoomOnceWeighedAndGivesItBackAtOnce) {
  MemoryAccount account = of_a_server_of_700();
  account.estimated(with_free(100), seeming(700), true);
  EXPECT_FALSE(account.needs_weighing());
  account.estimated(with_free(100), seeming(700), false);
  EXPECT_TRUE(account.needs_weighing());
  account.weighed(with_free(100), seeming(700), {.in_memory = 700 * kMiB});
  EXPECT_EQ(account.room().memory, 400 * kMiB);
  account.estimated(with_free(900), seeming(700), false);
  EXPECT_EQ(account.room().memory, 800 * kMiB);
}

TEST(MemoryAccount, AServerThatHoldsMoreThanIsFreeMayNotGrowHoweverMuchItSeemsToWeigh) {
  MemoryAccount account = of_a_server_of_700();
  account.estimated(with_free(100), seeming(700), false);
  account.weighed(with_free(100), seeming(700), {.in_memory = 7000 * kMiB});
  EXPECT_EQ(account.room().memory, 400 * kMiB);
  EXPECT_EQ(account.granted(), 800 * kMiB);
  account.estimated(with_free(900), seeming(30), false);
  EXPECT_EQ(account.room().memory, 800 * kMiB);
}

TEST(MemoryAccount, TheGrantFallsNoFurtherThanWhatTheServerHolds) {
  MemoryAccount account = of_a_server_of_700();
  account.estimated(with_free(900), seeming(700, 50), false);
  EXPECT_TRUE(account.needs_weighing());
  account.weighed(with_free(900), seeming(25, 50), {.in_memory = 25 * kMiB, .on_disk = 675 * kMiB});
  EXPECT_EQ(account.granted(), 700 * kMiB);
  account.weighed(with_free(900), seeming(1000, 50), {.in_memory = 1000 * kMiB});
  EXPECT_EQ(account.granted(), 700 * kMiB);
  account.weighed(with_free(900), seeming(10, 50), {.in_memory = 10 * kMiB});
  EXPECT_EQ(account.granted(), 50 * kMiB);
}

// Stands in for a runtime: a process group whose members share a heap.
class Forker {
 public:
  static constexpr uint64_t kHeap = 64 * kMiB;

  explicit Forker(bool children_end) {
    std::array<int, 2> ends{};
    must(pipe(ends.data()), "pipe");
    const Fd ready(ends[0]);
    Fd held(ends[1]);
    pid_ = must(fork(), "fork");
    if (pid_ == 0) run(held.get(), children_end);
    held = {};
    char nothing = 0;
    EXPECT_EQ(read(ready.get(), &nothing, 1), 0);
  }
  ~Forker() {
    kill(-pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  uint64_t weigh() const { return runtime::weigh(pid_, 0).in_memory; }
  uint64_t weigh_disk() const { return runtime::weigh(pid_, 0).on_disk; }
  uint64_t status(std::string_view label) const {
    return labelled_number(read_kernel_file(fmt::format("/proc/{}/status", pid_)), label) * kKiB;
  }

 private:
  [[noreturn]] static void run(int held, bool children_end) {
    setpgid(0, 0);
    memset(mmap(nullptr, kHeap, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, kHeap);
    for (int children = 1;; ++children) {
      if (fork() == 0) {
        close_range(3, UINT32_MAX, 0);
        usleep(children_end ? 500 : 100'000'000);
        _exit(0);
      }
      if (children < 5) continue;
      close(held);
      close_range(3, UINT32_MAX, 0);
      wait(nullptr);
    }
  }

  pid_t pid_ = 0;
};

TEST(Weighing, CountsASharedHeapOnceWhileItsSharersStay) {
  const Forker forker(false);
  EXPECT_GE(forker.weigh(), Forker::kHeap);
  EXPECT_LT(forker.weigh(), forker.status("RssAnon:") + 6 * forker.status("VmPTE:") + 32 * kMiB);
}

TEST(Weighing, FindsMemoryOnTheDiskThoughItsFileIsClosed) {
  const TemporaryFolder folder;
  void* const memory = mmap(nullptr, 10 * kMiB, PROT_READ, MAP_PRIVATE,
                            open_file(folder.path(), O_TMPFILE | O_RDWR).get(), 0);
  ASSERT_NE(memory, MAP_FAILED);
  EXPECT_GE(Forker(false).weigh_disk(), 10 * kMiB);
  munmap(memory, 10 * kMiB);
  EXPECT_LT(Forker(false).weigh_disk(), 10 * kMiB);
}

TEST(Weighing, NeverCountsItLessThanOnceWhileTheyComeAndGo) {
  const Forker forker(true);
  for (int i = 0; i < 50; ++i) ASSERT_GE(forker.weigh(), Forker::kHeap);
}

}  // namespace
}  // namespace understudy::replica
