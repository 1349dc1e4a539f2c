// A file's content and attributes, and the files of /proc and /dev.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <csignal>
#include <filesystem>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

std::string times_of(const char* path) {
  struct statx status {};
  statx(AT_FDCWD, path, 0, STATX_BASIC_STATS, &status);
  return fmt::format("{}.{} {}.{}", status.stx_atime.tv_sec, status.stx_atime.tv_nsec,
                     status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
}

TEST(File, OffsetsAndHoles) {
  const Fd file(open("f", O_RDWR | O_CREAT, 0644));
  OBSERVE(write(file.get(), "abc", 3));
  OBSERVE(pwrite(file.get(), "xyz", 3, 6));
  OBSERVE(lseek(file.get(), 0, SEEK_CUR));
  OBSERVE(text_at(file.get()));
  OBSERVE(lseek(file.get(), -10, SEEK_END));
  OBSERVE(lseek(file.get(), 9, SEEK_DATA));
  OBSERVE(lseek(file.get(), 0, SEEK_HOLE));
  OBSERVE(lseek(file.get(), 0, 99));
  OBSERVE(ftruncate(file.get(), 2) | ftruncate(file.get(), 4));
  OBSERVE(text_at(file.get()));
  OBSERVE(pwrite(file.get(), "far", 3, off_t{1} << 36));
  OBSERVE(text_at(file.get(), (off_t{1} << 36) - 2));
  OBSERVE(ftruncate(file.get(), -1));
}

TEST(File, AppendIgnoresOffsets) {
  put_file("f", "one");
  const Fd file(open("f", O_RDWR | O_APPEND));
  OBSERVE(pwrite(file.get(), "two", 3, 0));
  OBSERVE(write(file.get(), "three", 5));
  OBSERVE(lseek(file.get(), 0, SEEK_CUR));
  OBSERVE(file_text("f"));
  OBSERVE(fcntl(file.get(), F_GETFL));
}

TEST(File, WrongKindOfDescriptor) {
  put_file("f", "text");
  for (const auto& [path, flags] : {std::pair("f", O_RDONLY), std::pair("f", O_PATH),
                                    std::pair(".", O_RDONLY), std::pair("/dev/null", O_RDWR)}) {
    const Fd file(open(path, flags));
    OBSERVE(text_at(file.get()));
    OBSERVE(write(file.get(), "x", 1));
    OBSERVE(ftruncate(file.get(), 0));
    OBSERVE(fsync(file.get()));
    OBSERVE(fallocate(file.get(), 0, 0, 1));
    OBSERVE(fchdir(file.get()));
  }
}

TEST(File, OutlivesItsName) {
  const Fd file(open("f", O_RDWR | O_CREAT, 0));
  OBSERVE(link("f", "g") | unlink("f"));
  OBSERVE(facts_of("g"));
  OBSERVE(unlink("g"));
  OBSERVE(write(file.get(), "still here", 10));
  let_others_block();
  OBSERVE(text_at(file.get()));
}

TEST(File, AllocateAndPunch) {
  put_file("f", "0123456789");
  const Fd file(open("f", O_RDWR));
  OBSERVE(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 100));
  OBSERVE(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 3));
  OBSERVE(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE, 2, 3));
  OBSERVE(fallocate(file.get(), 0, 8, 4));
  OBSERVE(fallocate(file.get(), 0, 0, 0));
  OBSERVE(text_at(file.get()));
}

TEST(File, CopyRange) {
  put_file("from", "0123456789");
  const Fd from(open("from", O_RDWR));
  const Fd to(open("to", O_RDWR | O_CREAT, 0644));
  off_t start = 2;
  off_t overlapping = 4;
  OBSERVE(copy_file_range(from.get(), &start, from.get(), &overlapping, 4, 0));
  OBSERVE(copy_file_range(from.get(), &start, to.get(), nullptr, 100, 0));
  OBSERVE(copy_file_range(from.get(), nullptr, to.get(), nullptr, 3, 0));
  OBSERVE(start);
  OBSERVE(file_text("to"));
}

TEST(File, SizeLimit) {
  const Fd file(open("f", O_RDWR | O_CREAT, 0644));
  signal(SIGXFSZ, SIG_IGN);
  const rlimit limit{1 << 28, 1 << 28};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  OBSERVE(pwrite(file.get(), "abcd", 4, limit.rlim_cur - 2));
  OBSERVE(pwrite(file.get(), "abcd", 4, limit.rlim_cur));
  OBSERVE(ftruncate(file.get(), limit.rlim_cur + 1));
}

TEST(File, Times) {
  put_file("f");
  timespec times[2] = {{1000, 5}, {-1000, 7}};
  OBSERVE(utimensat(AT_FDCWD, "f", times, 0));
  OBSERVE(times_of("f"));
  times[0].tv_nsec = UTIME_OMIT;
  times[1] = {2000, 0};
  OBSERVE(futimens(Fd(open("f", O_RDONLY)).get(), times));
  OBSERVE(times_of("f"));
  times[1].tv_nsec = 1'000'000'000;
  OBSERVE(utimensat(AT_FDCWD, "f", times, 0));
  put_file("f", "changed");
  struct stat status {};
  stat("f", &status);
  EXPECT_NEAR(status.st_mtime, time(nullptr), 5);
}

// The host's file system may clamp what Linux's calls accept. The volume must not.
TEST(File, TimesKeepTheirWholeRange) {
  put_file("f");
  for (const int64_t seconds : {INT64_MIN, -(int64_t{1} << 40), int64_t{-9'223'372'037},
                                int64_t{9'223'372'036}, int64_t{253'402'300'799}, INT64_MAX}) {
    const timespec times[2] = {{seconds, 1}, {seconds, 999'999'999}};
    OBSERVE(utimensat(AT_FDCWD, "f", times, 0));
    if (!is_hosted()) continue;
    EXPECT_EQ(times_of("f"), fmt::format("{0}.1 {0}.999999999", seconds));
    struct stat status {};
    stat("f", &status);
    EXPECT_EQ(status.st_mtime, seconds);
  }
}

TEST(File, ExtendedAttributes) {
  put_file("f");
  char value[20] = {};
  OBSERVE(getxattr("f", "user.a", value, sizeof value));
  OBSERVE(setxattr("f", "user.a", "one", 3, XATTR_REPLACE));
  OBSERVE(setxattr("f", "user.a", "one", 3, XATTR_CREATE));
  OBSERVE(setxattr("f", "user.a", "two", 3, XATTR_CREATE));
  OBSERVE(getxattr("f", "user.a", nullptr, 0));
  OBSERVE(getxattr("f", "user.a", value, 2));
  OBSERVE(std::string(value, getxattr("f", "user.a", value, sizeof value)));
  OBSERVE(std::string(value, listxattr("f", value, sizeof value)));
  OBSERVE(setxattr("f", "other.a", "x", 1, 0));
  OBSERVE(setxattr("f", "", "x", 1, 0));
  OBSERVE(symlink("f", "link") | lsetxattr("link", "user.a", "x", 1, 0));
  OBSERVE(removexattr("link", "user.a"));
  OBSERVE(removexattr("f", "user.a"));
}

TEST(File, MemoryFile) {
  const Fd file(memfd_create("name", 0));
  OBSERVE(write(file.get(), "held", 4));
  OBSERVE(text_at(file.get()));
  OBSERVE(link_text(fmt::format("/proc/self/fd/{}", file.get())));
}

TEST(File, Devices) {
  OBSERVE(facts_of("/dev/null"));
  OBSERVE(file_text("/dev/null"));
  OBSERVE(file_text("/dev/zero") == std::string(4096, '\0'));
  OBSERVE(file_text("/dev/urandom") != file_text("/dev/urandom"));
  OBSERVE(write(Fd(open("/dev/full", O_WRONLY)).get(), "x", 1));
  OBSERVE(write(Fd(open("/dev/null", O_WRONLY | O_CREAT | O_TRUNC, 0666)).get(), "x", 1));
}

TEST(File, OwnEntryInProc) {
  EXPECT_EQ(link_text("/proc/self"), std::to_string(getpid()));
  EXPECT_EQ(link_text("/proc/self/cwd"), std::filesystem::current_path());
  OBSERVE(link_text("/proc/self/exe"));
  OBSERVE(file_text("/proc/self/exe").substr(1, 3));
  OBSERVE(file_text("/proc/self/cmdline"));
  OBSERVE(file_text("/proc/self/comm"));
  const std::string state = file_text("/proc/self/stat");
  OBSERVE(std::count(state.begin(), state.end(), ' '));
  EXPECT_THAT(state,
              testing::StartsWith(fmt::format("{} (syscalls_test) R {} ", getpid(), getppid())));
  EXPECT_EQ(names_in("/proc/self/task"), fmt::format("..:4 .:4 {}:4", getpid()));
  OBSERVE(file_text("/proc/self/../self/missing"));
}

TEST(File, HostFilesAreWhole) {
  const char* const library = "/lib/x86_64-linux-gnu/libc.so.6";
  const Fd file(open(library, O_RDONLY));
  const std::string all = text_at(file.get(), 0, 16 << 20);
  OBSERVE(all.size());
  OBSERVE(std::hash<std::string>()(all));
  // Not the count of its links, which anything on the host may change, and is not shown.
  const std::string facts = facts_of(library);
  OBSERVE(facts.substr(0, facts.find(" links")));
  OBSERVE(names_in("/etc/ld.so.conf.d"));
}

TEST(File, CopyingFromProcFailsRatherThanCopyNothing) {
  const Fd source(open("/proc/self/status", O_RDONLY));
  const Fd target(open("copy", O_WRONLY | O_CREAT, 0644));
  OBSERVE(copy_file_range(source.get(), nullptr, target.get(), nullptr, 100, 0));
}

}  // namespace
}  // namespace understudy::syscalls
