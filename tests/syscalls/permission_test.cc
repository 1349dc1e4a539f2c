// What a process may do to files once it has given up root. These need root to begin with.
#include <linux/capability.h>
#include <linux/posix_acl.h>
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

class Permission : public testing::Test {
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP();
  }
};

struct AclEntry {
  uint16_t tag;
  uint16_t allowed;
  uint32_t id = ACL_UNDEFINED_ID;
};

int set_acl(const char* path, const std::string& kind, const std::vector<AclEntry>& entries) {
  std::string value("\2\0\0\0", 4);
  value.append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(AclEntry));
  return setxattr(path, ("system.posix_acl_" + kind).c_str(), value.data(), value.size(), 0);
}

std::string acl_of(const char* path) {
  std::string value(200, '\0');
  const ssize_t size = getxattr(path, "system.posix_acl_access", value.data(), value.size());
  return size < 0 ? describe_result(size)
                  : fmt::format("{:d}", fmt::join(value.substr(0, size), " "));
}

std::string reach(const char* path) {
  return fmt::format("{}{}{}", try_open(path, O_RDONLY) == 0 ? 'r' : '-',
                     try_open(path, O_WRONLY) == 0 ? 'w' : '-',
                     access(path, X_OK) == 0 ? 'x' : '-');
}

TEST_F(Permission, EveryModeForEveryone) {
  for (mode_t mode = 0; mode <= 0777; ++mode) {
    const std::string name = fmt::format("{:o}", mode);
    put_file(name.c_str(), "", mode);
    ASSERT_EQ(chown(name.c_str(), kAlice, kStaff), 0);
  }
  const auto survey = [] {
    std::string all;
    for (mode_t mode = 0; mode <= 0777; ++mode) all += reach(fmt::format("{:o}", mode).c_str());
    OBSERVE(all);
  };
  survey();
  as_user(kAlice, {kStaff}, survey);
  as_user(kBob, {kStaff}, survey);
  as_user(kBob, {}, survey);
}

TEST_F(Permission, Directories) {
  for (const mode_t mode : {0700, 0704, 0701, 0703, 0705, 0707, 01707}) {
    const std::string name = fmt::format("{:o}", mode);
    ASSERT_EQ(mkdir(name.c_str(), 0) | chmod(name.c_str(), mode), 0);
    put_file((name + "/file").c_str(), "text");
    put_file((name + "/other").c_str());
    as_user(kAlice, {}, [&] {
      OBSERVE(names_in(name.c_str()));
      OBSERVE(file_text((name + "/file").c_str()));
      OBSERVE(facts_of(fmt::format("{0}/../{0}", name).c_str()));
      OBSERVE(try_open((name + "/new").c_str(), O_CREAT | O_WRONLY));
      OBSERVE(rename((name + "/new").c_str(), (name + "/other").c_str()));
      OBSERVE(unlink((name + "/file").c_str()));
      OBSERVE(chdir(name.c_str()));
    });
  }
}

TEST_F(Permission, RootsFilesOnTheHostStayClosed) {
  OBSERVE(try_open("/etc/shadow", O_RDONLY));
  OBSERVE(symlink("/etc/shadow", "link"));
  const Fd handle(open("/etc/shadow", O_PATH));
  as_user(kAlice, {}, [&] {
    OBSERVE(try_open("/etc/shadow", O_RDONLY));
    OBSERVE(try_open("link", O_RDONLY));
    OBSERVE(try_open(fmt::format("/proc/self/fd/{}", handle.get()).c_str(), O_RDONLY));
    OBSERVE(try_open(fmt::format("/proc/{}/root/etc/passwd", getppid()).c_str(), O_RDONLY));
    OBSERVE(names_in(fmt::format("/proc/{}/fd", getppid()).c_str()));
    OBSERVE(chroot("."));
  });
}

TEST_F(Permission, OnlyOwnersChangeAttributes) {
  put_file("hers", "", 0666);
  put_file("roots", "", 0666);
  put_file("closed", "", 0600);
  ASSERT_EQ(chown("hers", kAlice, 0) | chmod(".", 0777), 0);
  as_user(kAlice, {kStaff}, [] {
    const timespec times[2] = {{1, 0}, {1, 0}};
    for (const char* path : {"hers", "roots", "closed"}) {
      OBSERVE(chmod(path, 02666));
      OBSERVE(facts_of(path));
      OBSERVE(chown(path, kBob, -1));
      OBSERVE(chown(path, -1, kBob));
      OBSERVE(chown(path, kAlice, kStaff));
      OBSERVE(utimensat(AT_FDCWD, path, times, 0));
      OBSERVE(utimensat(AT_FDCWD, path, nullptr, 0));
      OBSERVE(truncate(path, 0));
      OBSERVE(try_open(path, O_RDONLY | O_TRUNC));
      OBSERVE(try_open(path, O_RDONLY | O_NOATIME));
      for (const char* name : {"user.a", "trusted.a"}) {
        OBSERVE(setxattr(path, name, "x", 1, 0));
        OBSERVE(getxattr(path, name, nullptr, 0));
      }
      if (!is_hosted()) continue;  // Debian's Linux 6.1 allows it.
      EXPECT_EQ(describe_result(setxattr(path, "security.a", "x", 1, 0)), "EPERM");
      EXPECT_EQ(describe_result(getxattr(path, "security.a", nullptr, 0)), "ENODATA");
    }
    OBSERVE(mknod("device", S_IFCHR | 0666, 0x101));
  });
}

TEST_F(Permission, SetIdBits) {
  ASSERT_EQ(mkdir("shared", 0) | chown("shared", 0, kStaff) | chmod("shared", 02777), 0);
  put_file("written", "", 06777);
  put_file("given", "", 06755);
  OBSERVE(chown("given", kAlice, kAlice));
  as_user(kAlice, {}, [] {
    OBSERVE(mkdir("shared/folder", 0777) | try_open("shared/file", O_CREAT | O_WRONLY, 02777));
    OBSERVE(write(Fd(open("written", O_WRONLY)).get(), "x", 1));
  });
  for (const char* path : {"shared/folder", "shared/file", "written", "given"}) {
    OBSERVE(facts_of(path));
  }
}

TEST_F(Permission, FileUserDecidesButAccessAsksForTheRealOne) {
  put_file("closed", "", 0600);
  setfsuid(kAlice);
  OBSERVE(try_open("closed", O_RDONLY));
  OBSERVE(access("closed", R_OK));
  setfsuid(0);
  ASSERT_EQ(setreuid(kAlice, 0), 0);
  OBSERVE(try_open("closed", O_RDONLY));
  OBSERVE(access("closed", R_OK));
  OBSERVE(faccessat(AT_FDCWD, "closed", R_OK, AT_EACCESS));
}

TEST_F(Permission, AccessControlLists) {
  put_file("f");
  OBSERVE(set_acl("f", "access", {{ACL_USER_OBJ, 6}, {ACL_USER, 0, kAlice}, {ACL_OTHER, 4}}));
  OBSERVE(set_acl("f", "access",
                  {{ACL_USER_OBJ, 6},
                   {ACL_USER, 0, kAlice},
                   {ACL_GROUP_OBJ, 0},
                   {ACL_GROUP, 7, kStaff},
                   {ACL_MASK, 6},
                   {ACL_OTHER, 4}}));
  for (const mode_t mode : {0664, 0644}) {
    OBSERVE(facts_of("f"));
    OBSERVE(chmod("f", mode));
    OBSERVE(acl_of("f"));
    as_user(kAlice, {kStaff}, [] { OBSERVE(reach("f")); });
    for (const gid_t group : {kStaff, kBob, gid_t{0}}) {
      as_user(kBob, {group}, [] { OBSERVE(reach("f")); });
    }
  }
}

TEST_F(Permission, DefaultListsAreInherited) {
  OBSERVE(set_acl(".", "default",
                  {{ACL_USER_OBJ, 7},
                   {ACL_USER, 7, kAlice},
                   {ACL_GROUP_OBJ, 5},
                   {ACL_MASK, 7},
                   {ACL_OTHER, 0}}));
  OBSERVE(mkdir("folder", 0777) | try_open("folder/file", O_CREAT | O_WRONLY, 0666));
  for (const char* path : {"folder", "folder/file"}) {
    OBSERVE(facts_of(path));
    OBSERVE(acl_of(path));
  }
  as_user(kAlice, {}, [] { OBSERVE(reach("folder/file")); });
  as_user(kBob, {}, [] { OBSERVE(reach("folder/file")); });
}

TEST_F(Permission, ASocketHeedsTheUmaskUnderADefaultList) {
  OBSERVE(set_acl(".", "default", {{ACL_USER_OBJ, 7}, {ACL_GROUP_OBJ, 7}, {ACL_OTHER, 5}}));
  const Fd listener(socket(AF_UNIX, SOCK_STREAM, 0));
  const sockaddr_un address{AF_UNIX, "socket"};
  const mode_t before = umask(077);
  OBSERVE(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address));
  umask(before);
  OBSERVE(facts_of("socket"));
}

TEST_F(Permission, AStrangersLinkInASharedFolderMayBePassedThrough) {
  OBSERVE(mkdir("shared", 0) | chmod("shared", 01777) | mkdir("folder", 0755));
  put_file("folder/file", "text", 0644);
  OBSERVE(symlink("../folder", "shared/link") | lchown("shared/link", kAlice, kStaff));
  as_user(kBob, {}, [] { OBSERVE(reach("shared/link/file")); });
}

TEST_F(Permission, AFileThatIsOpenForWritingCannotBeRun) {
  put_file("program", "no code", 0755);
  std::array<char*, 2> words{program_invocation_name, nullptr};
  Fd writer(open("program", O_WRONLY));
  OBSERVE(execv("program", words.data()));
  writer = {};
  OBSERVE(execv("program", words.data()));
}

TEST_F(Permission, AChangedProgramLosesItsCapabilities) {
  const vfs_cap_data capabilities{VFS_CAP_REVISION_2, {{1 << CAP_SETUID, 0}}};
  const std::vector<std::function<void(int)>> changes{
      [](int file) { OBSERVE(write(file, "x", 1)); },
      [](int file) { OBSERVE(ftruncate(file, 1)); },
      [](int file) { OBSERVE(fallocate(file, 0, 0, 10)); },
      [](int file) { OBSERVE(fchown(file, kAlice, -1)); },
      [](int file) { OBSERVE(fchmod(file, 0700)); },
      [](int) { OBSERVE(try_open("program", O_WRONLY | O_TRUNC)); },
  };
  put_file("program", "code", 0755);
  const Fd file(open("program", O_WRONLY));
  for (const auto& change : changes) {
    OBSERVE(setxattr("program", "security.capability", &capabilities, sizeof capabilities, 0));
    change(file.get());
    OBSERVE(getxattr("program", "security.capability", nullptr, 0));
  }
}

}  // namespace
}  // namespace understudy::syscalls
