// name_to_handle_at and open_by_handle_at. The second needs root.
#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <fstream>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

class FileHandle : public testing::Test {
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP();
  }
};

struct Handle {
  uint32_t size = MAX_HANDLE_SZ;
  int32_t type = 0;
  std::array<uint8_t, MAX_HANDLE_SZ> bytes{};
  int mount = 0;

  file_handle* raw() { return reinterpret_cast<file_handle*>(this); }
  int fill(int directory, const char* path, int flags) {
    return name_to_handle_at(directory, path, raw(), &mount, flags);
  }
  bool operator==(const Handle&) const = default;
};

Handle handle_of(const char* path, int flags = 0, int directory = AT_FDCWD) {
  Handle handle;
  EXPECT_EQ(handle.fill(directory, path, flags), 0) << path;
  return handle;
}

Handle handle_of(const Fd& file) {
  return handle_of("", AT_EMPTY_PATH, file.get());
}

// Linux says ENOMEM while any other program is making a file with the handle's inode number.
Fd opened(Handle handle, int flags, int mount = AT_FDCWD) {
  for (;;) {
    Fd file(open_by_handle_at(mount, handle.raw(), flags));
    if (file || errno != ENOMEM || is_hosted()) return file;
  }
}

// The file's type and the description's flags, or the error.
std::string outcome(const Handle& handle, int flags, int mount = AT_FDCWD) {
  const Fd file = opened(handle, flags, mount);
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return describe_result(-1);
  return fmt::format("{:o} {:o} {}", status.st_mode & S_IFMT, fcntl(file.get(), F_GETFL),
                     fcntl(file.get(), F_GETFD));
}

std::string text_of(const Handle& handle) {
  const Fd file = opened(handle, O_RDONLY);
  return file ? text_at(file.get()) : describe_result(-1);
}

TEST_F(FileHandle, Sizes) {
  put_file("file");
  const Handle whole = handle_of("file");
  for (const uint32_t size : {0U, 1U, whole.size - 1}) {
    Handle handle{.size = size};
    OBSERVE(handle.fill(AT_FDCWD, "file", 0));
    OBSERVE(handle.type);
    EXPECT_EQ(handle.size, whole.size);
    EXPECT_EQ(handle.mount, whole.mount);
    EXPECT_THAT(handle.bytes, testing::Each(0));
  }
  Handle exact{.size = whole.size};
  OBSERVE(exact.fill(AT_FDCWD, "file", 0));
  EXPECT_EQ(exact, whole);
  OBSERVE(Handle{.size = MAX_HANDLE_SZ + 1}.fill(AT_FDCWD, "file", 0));
  for (const uint32_t size : {0U, 1U, whole.size - 4, MAX_HANDLE_SZ + 1U}) {
    Handle handle = whole;
    handle.size = size;
    OBSERVE(outcome(handle, O_RDONLY));
  }
}

TEST_F(FileHandle, BadArguments) {
  put_file("file");
  Handle handle = handle_of("file");
  auto* const nowhere = reinterpret_cast<file_handle*>(8);
  OBSERVE(Handle().fill(AT_FDCWD, "missing", 0));
  OBSERVE(Handle().fill(AT_FDCWD, "", 0));
  OBSERVE(Handle().fill(AT_FDCWD, "file/", 0));
  OBSERVE(Handle().fill(AT_FDCWD, "file", AT_SYMLINK_NOFOLLOW));
  OBSERVE(Handle().fill(999, "file", 0));
  OBSERVE(Handle().fill(999, "", AT_EMPTY_PATH));
  OBSERVE(name_to_handle_at(AT_FDCWD, "file", nowhere, &handle.mount, 0));
  OBSERVE(name_to_handle_at(AT_FDCWD, "file", handle.raw(), &nowhere->handle_type, 0));
  OBSERVE(open_by_handle_at(AT_FDCWD, nowhere, O_RDONLY));
  OBSERVE(outcome(handle, O_RDONLY, 999));
  for (const int type : {-1, 0x7f, 1 << 20}) {
    Handle other = handle;
    other.type = type;
    OBSERVE(outcome(other, O_RDONLY));
  }
  const rlimit none{0, 0};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  OBSERVE(outcome(handle, O_RDONLY));
}

TEST_F(FileHandle, AChangedHandleOpensNothing) {
  put_file("file");
  const Handle handle = handle_of("file");
  for (uint32_t bit = 0; bit < handle.size * 8; ++bit) {
    Handle changed = handle;
    changed.bytes[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(opened(changed, O_PATH)) << bit;
    EXPECT_TRUE(errno == ESTALE || !is_hosted()) << bit;
  }
}

TEST_F(FileHandle, OtherFileSystems) {
  put_file("file");
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  const Fd connection(socket(AF_UNIX, SOCK_STREAM, 0));
  const Fd proc(open("/proc", O_RDONLY));
  OBSERVE(Handle().fill(AT_FDCWD, "/proc/uptime", 0));
  for (const int descriptor : {ends[0], connection.get(), proc.get()}) {
    OBSERVE(Handle().fill(descriptor, "", AT_EMPTY_PATH));
    OBSERVE(outcome(handle_of("file"), O_RDONLY, descriptor));
  }
  if (!is_hosted()) return;
  for (const char* path : {"/etc/passwd", "/var/log"}) {
    EXPECT_EQ(describe_result(Handle().fill(AT_FDCWD, path, 0)), "EOPNOTSUPP");
    EXPECT_EQ(outcome(handle_of("file"), O_RDONLY, Fd(open(path, O_RDONLY)).get()), "ESTALE");
  }
}

TEST_F(FileHandle, TheMountIsThatOfMountinfo) {
  const std::string here = link_text("/proc/self/cwd");
  ASSERT_EQ(mkdir("folder", 0755), 0);
  put_file("folder/file");
  for (const auto& [path, place] :
       {std::pair<const char*, std::string>{"folder/file", here}, {"/dev/shm", "/dev/shm"}}) {
    std::ifstream mounts("/proc/self/mountinfo");
    int innermost = -1;
    size_t longest = 0;
    for (std::string id, skipped, point; mounts >> id >> skipped >> skipped >> skipped >> point;) {
      std::getline(mounts, skipped);
      if (!place.starts_with(point) || point.size() < longest) continue;
      innermost = std::stoi(id);
      longest = point.size();
    }
    EXPECT_EQ(handle_of(path).mount, innermost) << path;
  }
  const Handle handle = handle_of("folder/file");
  EXPECT_EQ(handle_of(opened(handle, O_PATH)), handle);
}

TEST_F(FileHandle, EveryFlagOnEveryType) {
  put_file("file", "text");
  ASSERT_EQ(mkdir("folder", 0755) | symlink("file", "link") | mkfifo("pipe", 0644), 0);
  ASSERT_EQ(mknod("socket", S_IFSOCK | 0644, 0), 0);
  for (const char* path : {"file", "folder", "link", "socket"}) {
    const Handle handle = handle_of(path);
    for (const int flags :
         {O_RDONLY, O_WRONLY, O_RDWR | O_CLOEXEC, O_ACCMODE, O_PATH, O_PATH | O_ACCMODE,
          O_PATH | O_NOFOLLOW, O_PATH | O_DIRECTORY, O_DIRECTORY, O_NOFOLLOW, O_WRONLY | O_APPEND,
          O_RDWR | O_SYNC | O_NONBLOCK, O_CREAT, O_CREAT | O_EXCL, O_TMPFILE, O_TMPFILE | O_RDWR}) {
      record(fmt::format("{} {:o}", path, flags), outcome(handle, flags));
    }
  }
  OBSERVE(outcome(handle_of("pipe"), O_RDONLY | O_NONBLOCK));
  OBSERVE(outcome(handle_of("pipe"), O_WRONLY | O_NONBLOCK));
  OBSERVE(text_of(handle_of("file")));
  OBSERVE(outcome(handle_of("file"), O_WRONLY | O_TRUNC));
  OBSERVE(facts_of("file"));
}

TEST_F(FileHandle, AnyOpenFileNamesTheMount) {
  put_file("file");
  for (const int flags : {O_RDONLY, O_PATH}) {
    OBSERVE(outcome(handle_of("file"), O_RDONLY, Fd(open("file", flags)).get()));
    OBSERVE(outcome(handle_of("file"), O_RDONLY, Fd(open(".", flags)).get()));
  }
}

TEST_F(FileHandle, ANamedPipeWaitsForItsOtherEnd) {
  ASSERT_EQ(mkfifo("pipe", 0644), 0);
  const Handle handle = handle_of("pipe");
  const pid_t writer = spawn([&] { EXPECT_EQ(write(opened(handle, O_WRONLY).get(), "x", 1), 1); });
  char byte = 0;
  OBSERVE(read(opened(handle, O_RDONLY).get(), &byte, 1));
  EXPECT_EQ(reap(writer), 0);
}

TEST_F(FileHandle, SymbolicLinks) {
  put_file("file");
  ASSERT_EQ(symlink("file", "link") | symlink("missing", "dangling"), 0);
  EXPECT_NE(handle_of("link"), handle_of("file"));
  EXPECT_EQ(handle_of("link", AT_SYMLINK_FOLLOW), handle_of("file"));
  OBSERVE(Handle().fill(AT_FDCWD, "dangling", AT_SYMLINK_FOLLOW));
  const Fd link = opened(handle_of("dangling"), O_PATH);
  std::string target(20, '\0');
  OBSERVE(readlinkat(link.get(), "", target.data(), target.size()));
  EXPECT_STREQ(target.c_str(), "missing");
  EXPECT_EQ(handle_of(link), handle_of("dangling"));
  OBSERVE(fchownat(link.get(), "", kAlice, kStaff, AT_EMPTY_PATH));
  OBSERVE(facts_of("dangling"));
}

TEST_F(FileHandle, ItFollowsTheFile) {
  ASSERT_EQ(mkdir("one", 0755) | mkdir("two", 0755), 0);
  put_file("one/file", "text");
  const Handle handle = handle_of("one/file");
  ASSERT_EQ(rename("one/file", "two/moved") | rename("two", "one/two"), 0);
  ASSERT_EQ(chmod("one/two/moved", 0600), 0);
  EXPECT_EQ(handle_of("one/two/moved"), handle);
  OBSERVE(linkat(opened(handle, O_PATH).get(), "", AT_FDCWD, "second", AT_EMPTY_PATH));
  ASSERT_EQ(unlink("one/two/moved"), 0);
  EXPECT_EQ(handle_of("second"), handle);
  OBSERVE(pwrite(opened(handle, O_WRONLY).get(), "n", 1, 0));
  EXPECT_EQ(file_text("second"), "next");
  const Fd file = opened(handle, O_PATH);
  EXPECT_EQ(file_text(fmt::format("/proc/self/fd/{}", file.get()).c_str()), "next");
}

TEST_F(FileHandle, Directories) {
  ASSERT_EQ(mkdir("one", 0755) | mkdir("one/inner", 0755) | mkdir("two", 0755), 0);
  const Handle handle = handle_of("one/inner");
  const auto parent = [&] { return handle_of("..", 0, opened(handle, O_PATH).get()); };
  EXPECT_EQ(parent(), handle_of("one"));
  ASSERT_EQ(rename("one/inner", "two/moved"), 0);
  EXPECT_EQ(parent(), handle_of("two"));
  EXPECT_EQ(handle_of("", AT_EMPTY_PATH), handle_of("."));

  const Fd directory = opened(handle, O_DIRECTORY);
  OBSERVE(mkdirat(directory.get(), "made", 0755));
  const std::string here = link_text("/proc/self/cwd");
  ASSERT_EQ(fchdir(directory.get()), 0);
  EXPECT_EQ(link_text("/proc/self/cwd"), here + "/two/moved");
  OBSERVE(names_in("."));
  OBSERVE(names_in("../.."));
}

TEST_F(FileHandle, ItGoesStaleWithTheLastUse) {
  put_file("file", "text");
  ASSERT_EQ(mkdir("folder", 0755), 0);
  for (const char* path : {"file", "folder"}) {
    const Handle handle = handle_of(path);
    Fd held(open(path, O_RDONLY));
    ASSERT_EQ(remove(path), 0);
    OBSERVE(outcome(handle, O_RDONLY));
    OBSERVE(text_of(handle));
    OBSERVE(Handle().fill(held.get(), "", AT_EMPTY_PATH));
    held = {};
    EXPECT_EQ(outcome(handle, O_PATH), "ESTALE");
  }
}

// Linux's file systems give most of these files the number of the one before.
TEST_F(FileHandle, ItNeverNamesASuccessor) {
  std::vector<Handle> handles;
  for (int number = 0; number < 100; ++number) {
    put_file("new", std::to_string(number));
    ASSERT_EQ(rename("new", "file"), 0);
    handles.push_back(handle_of("file"));
  }
  EXPECT_EQ(text_of(handles.back()), "99");
  handles.pop_back();
  for (const Handle& handle : handles) EXPECT_EQ(text_of(handle), "ESTALE");
}

TEST_F(FileHandle, LocksAreTheFilesOwn) {
  put_file("file");
  struct flock lock {};
  lock.l_type = F_WRLCK;
  const Fd first = opened(handle_of("file"), O_RDWR);
  OBSERVE(fcntl(first.get(), F_OFD_SETLK, &lock));
  OBSERVE(fcntl(Fd(open("file", O_RDWR)).get(), F_OFD_SETLK, &lock));
  OBSERVE(fcntl(opened(handle_of("file"), O_RDWR).get(), F_OFD_SETLK, &lock));
}

TEST_F(FileHandle, OpeningNeedsTheCapability) {
  ASSERT_EQ(chmod(".", 0755) | mkdir("closed", 0700), 0);
  put_file("file", "text");
  put_file("closed/file", "text");
  const Handle handle = handle_of("file");
  as_user(kAlice, {}, [&] {
    EXPECT_EQ(handle_of("file"), handle);
    OBSERVE(Handle().fill(AT_FDCWD, "closed/file", 0));
    EXPECT_EQ(outcome(handle, O_PATH), "EPERM");
  });
  setfsuid(kAlice);
  EXPECT_EQ(outcome(handle, O_RDONLY), "EPERM");
  setfsuid(0);
  EXPECT_EQ(text_of(handle), "text");
}

TEST_F(FileHandle, TheCapabilityGivesNoRightToWrite) {
  ASSERT_EQ(mkdir("closed", 0700), 0);
  put_file("closed/file", "text", 0600);
  const Handle handle = handle_of("closed/file");
  setfsuid(kAlice);
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  __user_cap_data_struct sets[2] = {{1 << CAP_DAC_READ_SEARCH, 1 << CAP_DAC_READ_SEARCH, 0}};
  ASSERT_EQ(syscall(SYS_capset, &header, sets), 0);
  EXPECT_EQ(text_of(handle), "text");
  EXPECT_EQ(outcome(handle, O_WRONLY), "EACCES");
  EXPECT_EQ(outcome(handle, O_RDONLY | O_TRUNC), "EACCES");
}

}  // namespace
}  // namespace understudy::syscalls
