#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

constexpr size_t kPage = 4096;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

char* map_pages(size_t count, int type = MAP_PRIVATE) {
  void* start = mmap(nullptr, count * kPage, kReadWrite, type | MAP_ANONYMOUS, -1, 0);
  EXPECT_NE(start, MAP_FAILED);
  return static_cast<char*>(start);
}

int outcome(const void* mapping) {
  return mapping == MAP_FAILED ? -1 : 0;
}

// The signal that ends a child that writes there, or zero.
int signal_for_write(volatile char* address) {
  return WTERMSIG(reap(spawn([address] { *address = 1; })));
}

TEST(Memory, RefusesBadArguments) {
  char* pages = map_pages(2);
  constexpr int kPlain = MAP_PRIVATE | MAP_ANONYMOUS;
  OBSERVE(outcome(mmap(nullptr, 0, kReadWrite, kPlain, -1, 0)));
  OBSERVE(outcome(mmap(nullptr, kPage, kReadWrite, MAP_ANONYMOUS, -1, 0)));
  OBSERVE(outcome(mmap(nullptr, SIZE_MAX / 2, kReadWrite, kPlain, -1, 0)));
  OBSERVE(outcome(mmap(nullptr, kPage, kReadWrite, MAP_PRIVATE, 999, 0)));
  OBSERVE(outcome(mmap(pages + 1, kPage, kReadWrite, kPlain | MAP_FIXED, -1, 0)));
  OBSERVE(outcome(mmap(pages, kPage, kReadWrite, kPlain | MAP_FIXED_NOREPLACE, -1, 0)));
  OBSERVE(munmap(pages + 1, kPage));
  OBSERVE(munmap(pages, 0));
  OBSERVE(munmap(pages + kPage, kPage));
  OBSERVE(munmap(pages + kPage, kPage));
  OBSERVE(mprotect(pages + kPage, kPage, PROT_READ));
  OBSERVE(madvise(pages, 2 * kPage, MADV_DONTNEED));
  OBSERVE(msync(pages, 2 * kPage, MS_SYNC));
}

TEST(Memory, CallsFailOnBadAddresses) {
  char* pages = map_pages(3);
  mprotect(pages + kPage, kPage, PROT_READ);
  mprotect(pages + 2 * kPage, kPage, PROT_NONE);
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, pages));
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, pages + kPage - 8));
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, 8));
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, -8L));
  OBSERVE(syscall(SYS_nanosleep, pages + kPage, nullptr));
  OBSERVE(syscall(SYS_nanosleep, pages + 2 * kPage, nullptr));
  mprotect(pages, kPage, PROT_READ);
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, pages));
}

TEST(Memory, KeepsContentUnderAnyProtection) {
  char* pages = map_pages(3);
  std::memset(pages, 'x', 3 * kPage);
  mprotect(pages + kPage, kPage, PROT_NONE);
  EXPECT_EQ(signal_for_write(pages + kPage), SIGSEGV);
  EXPECT_EQ(signal_for_write(pages + 2 * kPage), 0);
  let_others_block();
  mprotect(pages + kPage, kPage, PROT_READ);
  EXPECT_EQ(pages[kPage], 'x');
}

TEST(Memory, DiscardedPagesReadAsZerosOrAsTheFile) {
  char* pages = map_pages(1);
  pages[0] = 'x';
  OBSERVE(madvise(pages, kPage, MADV_DONTNEED));
  EXPECT_EQ(pages[0], 0);

  const Fd file(open("file", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(write(file.get(), "abc", 3), 3);
  const Fd program(open("/bin/sh", O_RDONLY));
  for (const int fd : {file.get(), program.get()}) {
    auto* view = static_cast<char*>(mmap(nullptr, kPage, kReadWrite, MAP_PRIVATE, fd, 0));
    const char first = view[0];
    std::memset(view, 0, kPage);
    let_others_block();
    EXPECT_EQ(view[0], 0);
    OBSERVE(madvise(view, kPage, MADV_DONTNEED));
    EXPECT_EQ(view[0], first);
  }
}

TEST(Memory, DiscardingClearsExactlyItsRangeOfHugePages) {
  constexpr size_t kCount = 3000;
  char* pages = map_pages(kCount);
  using Span = std::pair<size_t, size_t>;
  for (const auto& [first, count] : {Span{1030, 3}, Span{1000, 100}, Span{700, 1500}}) {
    std::memset(pages, 'x', kCount * kPage);
    OBSERVE(madvise(pages + first * kPage, count * kPage, MADV_DONTNEED));
    const std::string_view all(pages, kCount * kPage);
    EXPECT_EQ(all.find('\0'), first * kPage);
    EXPECT_EQ(all.find('x', first * kPage), (first + count) * kPage);
    EXPECT_EQ(all.rfind('\0'), (first + count) * kPage - 1);
  }
}

TEST(Memory, RemappingMovesContent) {
  char* pages = map_pages(4);
  pages[0] = 'a';
  pages[kPage] = 'b';
  mprotect(pages + 2 * kPage, 2 * kPage, PROT_NONE);
  OBSERVE(outcome(mremap(pages, 2 * kPage, 3 * kPage, 0)));
  OBSERVE(outcome(mremap(pages, 3 * kPage, 9 * kPage, MREMAP_MAYMOVE)));
  auto* moved = static_cast<char*>(mremap(pages, 2 * kPage, 600 * kPage, MREMAP_MAYMOVE));
  ASSERT_NE(moved, MAP_FAILED);
  let_others_block();
  EXPECT_THAT((std::array{moved[0], moved[kPage], moved[599 * kPage]}),
              testing::ElementsAre('a', 'b', 0));
  OBSERVE(msync(pages, kPage, MS_SYNC));
  EXPECT_EQ(mremap(moved, 600 * kPage, kPage, 0), moved);
  OBSERVE(msync(moved + kPage, kPage, MS_SYNC));
  EXPECT_EQ(mremap(moved, kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, pages), pages);
  EXPECT_EQ(pages[0], 'a');
}

TEST(Memory, TheBreakGrowsAndShrinks) {
  const int64_t start = syscall(SYS_brk, 0);
  EXPECT_EQ(syscall(SYS_brk, start + 3 * kPage), start + 3 * kPage);
  auto* last = reinterpret_cast<char*>(start + 3 * kPage - 1);
  *last = 'x';
  EXPECT_EQ(syscall(SYS_brk, start), start);
  EXPECT_EQ(syscall(SYS_brk, start + 3 * kPage), start + 3 * kPage);
  EXPECT_EQ(*last, 0);
  EXPECT_EQ(syscall(SYS_brk, start), start);
  EXPECT_EQ(syscall(SYS_brk, 1), start);
}

TEST(Memory, ForkCopiesSharesWipesOrDrops) {
  char* copied = map_pages(1);
  char* shared = map_pages(300, MAP_SHARED) + 200 * kPage;
  char* wiped = map_pages(1);
  char* dropped = map_pages(1);
  *copied = *shared = *wiped = 'p';
  OBSERVE(madvise(wiped, kPage, MADV_WIPEONFORK));
  OBSERVE(madvise(dropped, kPage, MADV_DONTFORK));
  EXPECT_EQ(
      reap(spawn([&] {
        let_others_block();
        EXPECT_THAT((std::array{*copied, *shared, *wiped}), testing::ElementsAre('p', 'p', 0));
        *copied = *shared = 'c';
      })),
      0);
  EXPECT_THAT((std::array{*copied, *shared, *wiped}), testing::ElementsAre('p', 'c', 'p'));
  EXPECT_EQ(signal_for_write(dropped), SIGSEGV);
}

TEST(Memory, WipingAndDroppingAtAForkAreSetApart) {
  const auto advised = [](std::initializer_list<int> advices) {
    char* page = map_pages(1);
    *page = 'p';
    for (const int advice : advices) OBSERVE(madvise(page, kPage, advice));
    return page;
  };
  char* wiped = advised({MADV_WIPEONFORK, MADV_DONTFORK, MADV_DOFORK});
  char* dropped = advised({MADV_DONTFORK, MADV_WIPEONFORK, MADV_KEEPONFORK});
  EXPECT_EQ(reap(spawn([&] { EXPECT_EQ(*wiped, 0); })), 0);
  EXPECT_EQ(signal_for_write(dropped), SIGSEGV);
}

TEST(Memory, PagesPastTheEndOfAFileRaiseSigbus) {
  const Fd file(open("file", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(ftruncate(file.get(), 10), 0);
  auto* view = static_cast<char*>(mmap(nullptr, 2 * kPage, kReadWrite, MAP_SHARED, file.get(), 0));
  EXPECT_EQ(signal_for_write(view + kPage), SIGBUS);
  OBSERVE(syscall(SYS_clock_gettime, CLOCK_REALTIME, view + kPage));
  const Fd read_only(open("file", O_RDONLY));
  OBSERVE(outcome(mmap(nullptr, kPage, kReadWrite, MAP_SHARED, read_only.get(), 0)));
  OBSERVE(
      mprotect(mmap(nullptr, kPage, PROT_READ, MAP_SHARED, read_only.get(), 0), kPage, kReadWrite));
}

TEST(Memory, GeneratedCodeRunsAndMakesCalls) {
  char* page = map_pages(1);
  const std::array<uint8_t, 8> get_pid{0xb8, SYS_getpid, 0, 0, 0, 0x0f, 0x05, 0xc3};
  std::memcpy(page + 16, get_pid.data(), get_pid.size());
  mprotect(page, kPage, PROT_READ | PROT_EXEC);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(reinterpret_cast<int (*)()>(page + 16)(), getpid());
  EXPECT_EQ(std::memcmp(page + 16, get_pid.data(), get_pid.size()), 0);
}

}  // namespace
}  // namespace understudy::syscalls
