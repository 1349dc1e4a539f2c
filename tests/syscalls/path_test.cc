// Resolving paths, and making, moving and removing names.
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <filesystem>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

constexpr const char* kOddPaths[] = {
    "",         ".",         "..",      "file",     "file/",        "file/x",
    "file/..",  "dir",       "dir/",    "dir/.",    "dir/..",       "missing",
    "missing/", "missing/x", "to_file", "to_file/", "to_dir",       "to_dir/",
    "dangling", "dangling/", "loop",    "full",     "dir//../file", "to_dir/../file"};

void make_tree() {
  put_file("file", "text");
  ASSERT_EQ(mkdir("dir", 0755) | mkdir("full", 0755) | symlink("file", "to_file") |
                symlink("dir", "to_dir") | symlink("nowhere", "dangling") | symlink("loop", "loop"),
            0);
  put_file("full/inside");
}

// Makes the call on each path, in a fresh tree each time.
void try_odd_paths(std::string_view name, const std::function<int(const char*)>& call) {
  for (const char* path : kOddPaths) {
    std::filesystem::create_directories("outer/inner");
    ASSERT_EQ(chdir("outer/inner"), 0);
    make_tree();
    const std::string result = describe_result(call(path));
    record(fmt::format("{}({})", name, path), result + " " + names_in("."));
    ASSERT_EQ(chdir("../.."), 0);
    std::filesystem::remove_all("outer");
  }
}

std::string here() {
  return std::filesystem::current_path();
}

TEST(Path, OpenOddPaths) {
  for (const int flags : {O_RDONLY, O_WRONLY, O_WRONLY | O_CREAT, O_WRONLY | O_CREAT | O_EXCL,
                          O_NOFOLLOW, O_DIRECTORY, O_PATH | O_NOFOLLOW, O_DIRECTORY | O_NOFOLLOW}) {
    try_odd_paths(fmt::format("open {:o}", flags),
                  [&](const char* path) { return try_open(path, flags); });
  }
}

TEST(Path, AskAboutOddPaths) {
  struct stat status {};
  char text[100];
  try_odd_paths("stat", [&](const char* path) { return stat(path, &status); });
  try_odd_paths("lstat", [&](const char* path) { return lstat(path, &status); });
  try_odd_paths("readlink", [&](const char* path) { return readlink(path, text, sizeof text); });
  try_odd_paths("access", [](const char* path) { return access(path, X_OK); });
}

TEST(Path, MakeOddPaths) {
  try_odd_paths("mkdir", [](const char* path) { return mkdir(path, 0755); });
  try_odd_paths("mkfifo", [](const char* path) { return mkfifo(path, 0644); });
  try_odd_paths("symlink", [](const char* path) { return symlink("x", path); });
  try_odd_paths("link to", [](const char* path) { return link("file", path); });
  try_odd_paths("link from", [](const char* path) { return link(path, "new"); });
}

TEST(Path, RemoveOddPaths) {
  try_odd_paths("unlink", unlink);
  try_odd_paths("rmdir", rmdir);
  try_odd_paths("truncate", [](const char* path) { return truncate(path, 0); });
}

TEST(Path, RenameOddPaths) {
  for (const unsigned flags : {0, RENAME_NOREPLACE, RENAME_EXCHANGE}) {
    for (const char* other : {"file", "dir", "new"}) {
      try_odd_paths(fmt::format("rename {} {} to", flags, other), [&](const char* path) {
        return renameat2(AT_FDCWD, other, AT_FDCWD, path, flags);
      });
      try_odd_paths(fmt::format("rename {} to {} from", flags, other), [&](const char* path) {
        return renameat2(AT_FDCWD, path, AT_FDCWD, other, flags);
      });
    }
  }
}

TEST(Path, LimitsOnNamesAndLinks) {
  OBSERVE(mkdir(std::string(255, 'n').c_str(), 0755));
  OBSERVE(mkdir(std::string(256, 'n').c_str(), 0755));
  OBSERVE(try_open(std::string(4096, '/').c_str(), O_RDONLY));
  put_file("0");
  for (int i = 1; i <= 41; ++i) {
    ASSERT_EQ(symlink(std::to_string(i - 1).c_str(), std::to_string(i).c_str()), 0);
  }
  OBSERVE(try_open("40", O_RDONLY));
  OBSERVE(try_open("41", O_RDONLY));
}

TEST(Path, OpenDirectoriesFollowRenames) {
  const std::string top = here();
  std::filesystem::create_directories("a/b");
  const Fd held(open("a/b", O_PATH));
  ASSERT_EQ(chdir("a/b"), 0);
  OBSERVE(rename("../../a", "../b/a"));
  OBSERVE(rename("../../a", "../../c"));
  EXPECT_EQ(here(), top + "/c/b");
  OBSERVE(mkdirat(held.get(), "d", 0755));
  OBSERVE(names_in("."));
  OBSERVE(rmdir("d") | rmdir("../b"));
  char text[4096];
  OBSERVE(syscall(SYS_getcwd, text, sizeof text));
  OBSERVE(mkdirat(held.get(), "e", 0755));
  OBSERVE(try_open("f", O_CREAT | O_WRONLY));
}

TEST(Path, LinksCrossMounts) {
  OBSERVE(symlink("/etc/../etc/passwd", "users"));
  OBSERVE(file_text("users").substr(0, 5));
  OBSERVE(symlink("/dev/../proc/self/cwd", "back"));
  put_file("back/made", "through /proc");
  OBSERVE(file_text("made"));
  OBSERVE(file_text(("/../.." + here() + "/made").c_str()));
  OBSERVE(link("/proc/self/stat", "linked"));
}

TEST(Path, DescriptorsInProcFollowTheirFiles) {
  put_file("old", "kept");
  const Fd file(open("old", O_PATH));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  OBSERVE(rename("old", "new"));
  EXPECT_EQ(link_text(path), here() + "/new");
  OBSERVE(unlink("new"));
  EXPECT_EQ(link_text(path), here() + "/new (deleted)");
  OBSERVE(file_text(path.c_str()));
  OBSERVE(linkat(AT_FDCWD, path.c_str(), AT_FDCWD, "again", AT_SYMLINK_FOLLOW));
  OBSERVE(file_text("/proc/self/fd/999"));
}

TEST(Path, UnnamedFileCanBeLinked) {
  const Fd file(open(".", O_TMPFILE | O_RDWR, 0666));
  OBSERVE(write(file.get(), "late", 4));
  OBSERVE(names_in("."));
  OBSERVE(linkat(file.get(), "", AT_FDCWD, "named", AT_EMPTY_PATH));
  OBSERVE(facts_of("named"));
  OBSERVE(try_open(".", O_TMPFILE | O_RDONLY));
}

TEST(Path, Openat2RefusesLinksOnRequest) {
  make_tree();
  open_how how{.flags = O_RDONLY, .resolve = RESOLVE_NO_SYMLINKS};
  OBSERVE(syscall(SYS_openat2, AT_FDCWD, "to_dir/../file", &how, sizeof how));
  OBSERVE(syscall(SYS_openat2, AT_FDCWD, "dir/../file", &how, sizeof how) >= 0);
}

TEST(Path, ChrootConfines) {
  std::filesystem::create_directories("jail/cell");
  put_file("jail/note", "inside");
  OBSERVE(symlink("/../../note", "jail/cell/link"));
  if (OBSERVE(chroot("jail")) != 0) return;
  OBSERVE(chdir("/cell"));
  OBSERVE(here());
  OBSERVE(file_text("link"));
  OBSERVE(file_text("../../../etc/passwd"));
}

TEST(Path, TheOlderListingCallPutsEachTypeLast) {
  constexpr size_t kLengthAt = 16;
  constexpr size_t kNameAt = 18;
  ASSERT_EQ(mkdir("folder", 0700), 0);
  for (size_t length = 1; length <= 16; ++length) put_file(std::string(length, 'n').c_str());
  const Fd directory(open(".", O_RDONLY));
  std::array<char, 64> records{};
  OBSERVE(syscall(SYS_getdents, directory.get(), records.data(), 8));
  std::set<std::string> seen;
  for (long size = 0; (size = syscall(SYS_getdents, directory.get(), records.data(), 64)) > 0;) {
    for (long at = 0; at < size; at += records.at(at + kLengthAt)) {
      const int length = static_cast<uint8_t>(records.at(at + kLengthAt));
      seen.insert(fmt::format("{} {} {:d}", &records.at(at + kNameAt), length,
                              records.at(at + length - 1)));
    }
  }
  EXPECT_EQ(seen.size(), 19);
  for (const std::string& entry : seen) OBSERVE(entry);
}

TEST(Path, ListingSeesEachLastingNameOnce) {
  constexpr int kFiles = 1500;
  for (int i = 0; i < kFiles; ++i) put_file(fmt::format("lasting{}", i).c_str());
  DIR* const directory = opendir(".");
  std::multiset<std::string> seen;
  while (const dirent* entry = readdir(directory)) {
    const std::string name = entry->d_name;
    if (!name.starts_with("lasting")) continue;
    seen.insert(name);
    ASSERT_EQ(rename(name.c_str(), ("gone" + name).c_str()), 0);
  }
  OBSERVE(seen.size());
  OBSERVE(std::set(seen.begin(), seen.end()).size());
  rewinddir(directory);
  char small[8];
  OBSERVE(syscall(SYS_getdents64, dirfd(directory), small, sizeof small));
  closedir(directory);
}

}  // namespace
}  // namespace understudy::syscalls
