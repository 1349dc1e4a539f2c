// Mappings of files. The pauses give checkpoints a chance to fall where they could be noticed.
#include <sys/file.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

constexpr size_t kPage = 4096;

Fd open_sized(off_t size) {
  Fd file(open("mapped", O_RDWR | O_CREAT, 0644));
  EXPECT_EQ(ftruncate(file.get(), size), 0);
  return file;
}

char* map(const Fd& file, size_t size, int flags = MAP_SHARED, off_t offset = 0,
          int protection = PROT_READ | PROT_WRITE) {
  return static_cast<char*>(mmap(nullptr, size, protection, flags, file.get(), offset));
}

void settle() {
  for (int i = 0; i < 5; ++i) let_others_block();
}

TEST(MappedFile, StoresAndCallsSeeEachOther) {
  const Fd file = open_sized(3 * kPage);
  char* const pages = map(file, 3 * kPage);
  const char* const last =
      map(Fd(open("mapped", O_RDONLY)), kPage, MAP_SHARED, 2 * kPage, PROT_READ);
  std::strcpy(pages + 2 * kPage, "stored");
  settle();
  OBSERVE(text_at(file.get(), 2 * kPage, 6));
  OBSERVE(pwrite(file.get(), "WR", 2, 2 * kPage));
  settle();
  OBSERVE(std::string(last));
  OBSERVE(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * kPage + 3, kPage));
  OBSERVE(std::string(last));
}

TEST(MappedFile, StoresOutliveTheMappingAndTheProcess) {
  EXPECT_EQ(0, reap(spawn([] { std::strcpy(map(open_sized(10), kPage), "left"); })));
  settle();
  OBSERVE(file_text("mapped"));
}

TEST(MappedFile, UnrelatedMappersShareEvenWithoutAName) {
  const Fd file = open_sized(kPage);
  volatile char* const mine = map(file, kPage);
  const pid_t other = spawn([] {
    volatile char* const theirs = map(Fd(open("mapped", O_RDWR)), kPage);
    unlink("mapped");
    theirs[0] = 1;
    while (theirs[1] == 0) let_others_block();
  });
  while (mine[0] == 0) let_others_block();
  settle();
  mine[1] = 1;
  OBSERVE(reap(other));
}

TEST(MappedFile, FollowsTheSize) {
  const Fd file = open_sized(kPage);
  char* const pages = map(file, 4 * kPage);
  OBSERVE(reap(spawn([&] { pages[kPage] = 1; })) & 0x7f);
  OBSERVE(pwrite(file.get(), "grown", 5, 3 * kPage));
  pages[2 * kPage] = 'h';
  settle();
  OBSERVE(std::string(pages + 3 * kPage));
  OBSERVE(text_at(file.get(), 2 * kPage, 2));
  OBSERVE(ftruncate(file.get(), kPage) | ftruncate(file.get(), 4 * kPage));
  settle();
  OBSERVE(pages[2 * kPage] + pages[3 * kPage]);
}

TEST(MappedFile, CheckpointsLeaveNoTraceInItsStatus) {
  const Fd file = open_sized(64 * kPage);
  char* const pages = map(file, 64 * kPage);
  std::memset(pages, 1, 64 * kPage);
  msync(pages, 64 * kPage, MS_SYNC);
  struct stat before {};
  struct stat after {};
  fstat(file.get(), &before);
  settle();
  fstat(file.get(), &after);
  EXPECT_EQ(std::memcmp(&before, &after, sizeof before), 0);
}

TEST(MappedFile, MayBecomeWritableLater) {
  char* const pages = map(open_sized(5), kPage, MAP_SHARED, 0, PROT_READ);
  settle();
  OBSERVE(mprotect(pages, kPage, PROT_READ | PROT_WRITE));
  std::strcpy(pages, "late");
  settle();
  OBSERVE(munmap(pages, kPage));
  OBSERVE(file_text("mapped"));
}

TEST(MappedFile, PrivateStoresStayPrivate) {
  put_file("mapped", "original");
  char* const pages = map(Fd(open("mapped", O_RDONLY)), kPage, MAP_PRIVATE);
  pages[0] = 'O';
  settle();
  OBSERVE(std::string(pages));
  OBSERVE(file_text("mapped"));
}

int signal_from(const std::function<void()>& access) {
  return reap(spawn(access)) & 0x7f;
}

TEST(MappedFile, APrivateOneShowsLaterChangesToPagesThatItHasNotWritten) {
  const Fd file = open_sized(3 * kPage);
  char* const pages = map(file, 3 * kPage, MAP_PRIVATE);
  OBSERVE(pages[0] + pages[kPage]);
  pages[2 * kPage] = 'p';
  settle();
  OBSERVE(pwrite(file.get(), "w", 1, 0) + pwrite(file.get(), "w", 1, 2 * kPage));
  map(file, 3 * kPage)[kPage] = 's';
  settle();
  OBSERVE(std::string{pages[0], pages[kPage], pages[2 * kPage]});
  OBSERVE(madvise(pages + 2 * kPage, kPage, MADV_DONTNEED));
  OBSERVE(pages[2 * kPage]);
}

TEST(MappedFile, TruncationTakesPrivateCopiesButAHoleDoesNot) {
  const Fd file = open_sized(2 * kPage);
  volatile char* const pages = map(file, 2 * kPage, MAP_PRIVATE);
  pages[0] = 'p';
  pages[kPage] = 'p';
  settle();
  OBSERVE(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPage));
  EXPECT_EQ(0, reap(spawn([&] { OBSERVE(ftruncate(file.get(), kPage)); })));
  settle();
  OBSERVE(signal_from([&] { pages[kPage] = 1; }));
  OBSERVE(ftruncate(file.get(), 2 * kPage));
  OBSERVE(pages[0] + 256 * pages[kPage]);
}

TEST(MappedFile, AdviceCanPunchAHole) {
  const Fd file = open_sized(2 * kPage);
  char* const anonymous = map(Fd(), 2 * kPage, MAP_SHARED | MAP_ANONYMOUS);
  for (char* const pages : {map(file, 2 * kPage), anonymous}) {
    std::memset(pages, 1, 2 * kPage);
    OBSERVE(madvise(pages, kPage, MADV_REMOVE));
    settle();
    OBSERVE(pages[0] + 2 * pages[kPage]);
  }
  OBSERVE(text_at(file.get(), kPage - 1, 2));
  OBSERVE(madvise(map(file, kPage, MAP_PRIVATE), kPage, MADV_REMOVE));
  OBSERVE(madvise(map(Fd(), kPage, MAP_PRIVATE | MAP_ANONYMOUS), kPage, MADV_REMOVE));
}

TEST(MappedFile, ASparseOneStaysSparse) {
  constexpr off_t kSize = off_t{1} << 40;
  const Fd file = open_sized(kSize);
  char* const pages = map(file, kSize);
  ASSERT_NE(pages, MAP_FAILED);
  for (off_t at = 0; at < kSize; at += kSize / 8) pages[at] = pages[at + kSize / 16] + 1;
  settle();
  OBSERVE(munmap(pages, kSize));
  OBSERVE(text_at(file.get(), kSize / 2, 2));
  struct stat status {};
  fstat(file.get(), &status);
  EXPECT_LT(status.st_blocks * 512, 32 << 20);
  if (!is_hosted()) return;  // Linux may take blocks for a whole huge page.
  EXPECT_EQ(status.st_blocks * 512, 8 * kPage);
}

TEST(MappedFile, ServesAsABufferForItsOwnFile) {
  constexpr size_t kHalf = 200 * kPage;
  const Fd file = open_sized(2 * kHalf);
  char* const pages = map(file, 2 * kHalf);
  std::strcpy(pages + kHalf - 9, "first");
  OBSERVE(pwrite(file.get(), pages, kHalf, kHalf));
  settle();
  OBSERVE(pwrite(file.get(), "F", 1, 2 * kHalf - 9));
  OBSERVE(pread(file.get(), pages, kHalf, kHalf));
  settle();
  OBSERVE(text_at(file.get(), kHalf - 9, 5));
}

TEST(MappedFile, ReplaysAnAppendAfterOnlyAPrivateOneIsLeft) {
  const Fd file = open_sized(kPage);
  map(file, kPage, MAP_PRIVATE, 0, PROT_READ);
  char* const header = map(file, kPage);
  header[0] = 1;
  munmap(header, kPage);
  for (int i = 0; i < 300; ++i) {
    EXPECT_EQ(pwrite(file.get(), "x", 1, kPage + i), 1);
    usleep(1);
  }
}

TEST(MappedFile, KeepsAStorePastItsEndAcrossRestores) {
  volatile char* const page = map(open_sized(2), kPage);
  page[100] = 7;
  for (int i = 0; i < 300; ++i) usleep(1);
  if (!is_hosted()) return;  // Linux keeps it only until it writes the page back.
  EXPECT_EQ(page[100], 7);
}

TEST(MappedFile, ARunningProgramCannotBeChanged) {
  std::filesystem::copy_file("/bin/sleep", "mapped");
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const pid_t child = spawn([] { execl("./mapped", "sleep", "20", nullptr); });
  close(ends[1]);
  char none = 0;
  OBSERVE(read(ends[0], &none, 1));
  OBSERVE(try_open("mapped", O_WRONLY));
  OBSERVE(truncate("mapped", 0));
  kill(child, SIGKILL);
  OBSERVE(reap(child));
  OBSERVE(try_open("mapped", O_WRONLY));
}

TEST(MappedFile, NeedsTheRightDescriptor) {
  put_file("mapped", "text");
  const auto outcome = [](const char* pages) { return pages == MAP_FAILED ? -1 : 0; };
  const Fd for_reading(open("mapped", O_RDONLY));
  OBSERVE(outcome(map(for_reading, kPage)));
  OBSERVE(mprotect(map(for_reading, kPage, MAP_SHARED, 0, PROT_READ), kPage, PROT_WRITE));
  OBSERVE(outcome(map(Fd(open("mapped", O_WRONLY)), kPage)));
  OBSERVE(outcome(map(Fd(open(".", O_RDONLY)), kPage, MAP_PRIVATE)));
  OBSERVE(outcome(map(Fd(open("/dev/zero", O_RDWR)), kPage)));
}

void backdate() {
  const std::array<timespec, 2> times{{{1000, 0}, {1000, 0}}};
  EXPECT_EQ(utimensat(AT_FDCWD, "mapped", times.data(), 0), 0);
}

bool is_backdated() {
  struct stat status {};
  EXPECT_EQ(stat("mapped", &status), 0);
  return status.st_mtime == 1000;
}

TEST(MappedFile, StoresMoveItsModificationTime) {
  const Fd file = open_sized(40 * kPage);
  for (const std::string_view then : {"msync", "munmap", "wait", "nothing"}) {
    backdate();
    char* const pages = map(file, 40 * kPage);
    pages[39 * kPage] = then[1];
    if (then == "msync") msync(pages, 40 * kPage, MS_SYNC);
    if (then == "munmap") munmap(pages, 40 * kPage);
    if (then == "wait") settle();
    EXPECT_FALSE(is_backdated()) << then;
    munmap(pages, 40 * kPage);
  }
}

TEST(MappedFile, ItsTimeStaysUnlessAStoreCameAfter) {
  const Fd file = open_sized(kPage);
  backdate();
  munmap(map(file, kPage), kPage);
  EXPECT_TRUE(is_backdated());
  char* const pages = map(file, kPage);
  pages[0] = 1;
  backdate();
  settle();
  munmap(pages, kPage);
  EXPECT_TRUE(is_backdated());
}

TEST(MappedFile, ItsTimeFollowsTheStoresOfACrowd) {
  const Fd file = open_sized(kPage);
  char* const page = map(file, kPage);
  std::vector<pid_t> crowd(64);
  for (pid_t& member : crowd) member = spawn([] { pause(); });
  for (const char value : {'a', 'b'}) {
    backdate();
    EXPECT_EQ(reap(spawn([&] { *page = value; })), 0);
    EXPECT_FALSE(is_backdated());
  }
  backdate();
  usleep(300'000);
  EXPECT_TRUE(is_backdated());
  for (const pid_t member : crowd) {
    kill(member, SIGKILL);
    reap(member);
  }
}

TEST(MappedFile, KeepsTheLocksOfItsClosedDescriptor) {
  for (const int flags : {MAP_SHARED, MAP_PRIVATE}) {
    Fd file = open_sized(kPage);
    OBSERVE(flock(file.get(), LOCK_EX));
    char* const pages = map(file, kPage, flags);
    file.reset();
    settle();
    const Fd rival(open("mapped", O_RDWR));
    OBSERVE(flock(rival.get(), LOCK_EX | LOCK_NB));
    munmap(pages, kPage);
    OBSERVE(flock(rival.get(), LOCK_EX | LOCK_NB));
  }
}

TEST(MappedFile, StoresPastItsEndNeverBecomeContent) {
  const Fd file = open_sized(2);
  char* const pages = map(file, kPage);
  std::strcpy(pages, "inout");
  msync(pages, kPage, MS_SYNC);
  OBSERVE(ftruncate(file.get(), 5));
  if (!is_hosted()) return;  // Older kernels and tmpfs may keep them.
  EXPECT_EQ(file_text("mapped"), std::string("in\0\0\0", 5));
}

// Not every Linux refuses it.
TEST(MappedFile, GrowingPastTheLastOffsetDoesNoHarm) {
  const Fd file(open("file", O_RDWR | O_CREAT, 0600));
  for (const int type : {MAP_SHARED, MAP_PRIVATE}) {
    void* const last = mmap(nullptr, 4096, PROT_READ, type, file.get(), INT64_MAX - 8191);
    ASSERT_NE(last, MAP_FAILED);
    EXPECT_TRUE(mremap(last, 4096, 1 << 20, MREMAP_MAYMOVE) != MAP_FAILED || errno == EINVAL);
  }
}

}  // namespace
}  // namespace understudy::syscalls
