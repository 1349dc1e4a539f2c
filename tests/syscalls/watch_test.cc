// inotify.
#include <fcntl.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <map>

#include "base/error.h"
#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

class Watches : public testing::Test {
 protected:
  int watch(const char* path, uint32_t mask) {
    return inotify_add_watch(watcher_.get(), path, mask);
  }

  static void touch(const char* path) { close(open(path, O_WRONLY | O_CREAT, 0644)); }

  // Cookies are numbered as they first appear.
  std::vector<std::string> take_events() {
    std::vector<std::string> events;
    std::map<uint32_t, size_t> cookies{{0, 0}};
    alignas(inotify_event) std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = read(watcher_.get(), buffer.data(), buffer.size())) > 0;) {
      for (ssize_t at = 0; at < size;) {
        const auto* event = reinterpret_cast<const inotify_event*>(&buffer[at]);
        const size_t cookie = cookies.emplace(event->cookie, cookies.size()).first->second;
        events.push_back(fmt::format("{} {:#x} {} {} {}", event->wd, event->mask, cookie,
                                     event->len, event->len == 0 ? "" : event->name));
        at += static_cast<ssize_t>(sizeof *event + event->len);
      }
    }
    return events;
  }

  std::string events() { return fmt::format("{}", fmt::join(take_events(), "; ")); }

  Fd watcher_{inotify_init1(IN_NONBLOCK)};
};

TEST_F(Watches, ADirectoryHearsOfAFileThatIsOpenedByItsHandle) {
  if (geteuid() != 0) GTEST_SKIP();
  touch("first");
  alignas(file_handle) std::array<uint8_t, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* const handle = new (room.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  int mount = 0;
  ASSERT_EQ(name_to_handle_at(AT_FDCWD, "first", handle, &mount, 0), 0);
  ASSERT_EQ(rename("first", "second"), 0);
  Fd file(open_by_handle_at(AT_FDCWD, handle, O_WRONLY));
  watch(".", IN_ALL_EVENTS);
  OBSERVE(write(file.get(), "x", 1));
  OBSERVE(fchmod(file.get(), 0600));
  file.reset();
  OBSERVE(events());
}

TEST_F(Watches, AnOpenFileKeepsItsOwnOfSeveralNames) {
  mkdir("in", 0755);
  mkdir("keep", 0755);
  Fd file(open("in/x", O_RDWR | O_CREAT, 0644));
  ASSERT_EQ(link("in/x", "keep/y"), 0);
  watch("in", IN_ALL_EVENTS);
  watch("keep", IN_ALL_EVENTS);
  const auto after_a_look = [&] { return access("keep/y", F_OK) == 0 ? file.get() : -1; };
  OBSERVE(write(after_a_look(), "x", 1));
  OBSERVE(fchmod(after_a_look(), 0600));
  OBSERVE(rename("in/x", "in/z"));
  OBSERVE(ftruncate(after_a_look(), 0));
  OBSERVE(
      std::filesystem::read_symlink(fmt::format("/dev/fd/{}", after_a_look())).filename().string());
  file.reset();
  OBSERVE(events());
}

TEST_F(Watches, ADirectoryHearsOfItsNames) {
  mkdir("other", 0755);
  OBSERVE(watch(".", IN_CREATE | IN_DELETE | IN_MOVE));
  OBSERVE(watch("other", IN_MOVE));
  touch("file");
  mkdir("a name of sixteen", 0755);
  OBSERVE(symlink("file", "soft") + link("file", "hard") + mkfifo("pipe", 0644));
  EXPECT_THAT(OBSERVE(events()), testing::HasSubstr("pipe"));
  rename("hard", "other/moved");
  rename("soft", "pipe");
  renameat2(AT_FDCWD, "file", AT_FDCWD, "a name of sixteen", RENAME_EXCHANGE);
  OBSERVE(events());
  rmdir("file");
  unlink("pipe");
  unlink("missing");
  OBSERVE(events());
}

TEST_F(Watches, AFileAndItsDirectoryHearOfItsUse) {
  touch("file");
  watch(".", IN_ALL_EVENTS);
  watch("file", IN_ALL_EVENTS);
  Fd file(open("file", O_RDWR));
  char byte = 0;
  OBSERVE(write(file.get(), "x", 1));
  OBSERVE(pread(file.get(), &byte, 1, 0));
  fchmod(file.get(), 0600);
  OBSERVE(ftruncate(file.get(), 0));
  futimens(file.get(), nullptr);
  fallocate(file.get(), 0, 0, 100);
  close(dup(file.get()));
  OBSERVE(events());
  file.reset();
  close(open("file", O_RDONLY));
  OBSERVE(events());
}

TEST_F(Watches, AWatchFollowsItsFileAndEndsWithIt) {
  touch("file");
  mkdir("folder", 0755);
  for (const char* name : {"file", "folder"})
    watch(name, IN_ATTRIB | IN_MOVE_SELF | IN_DELETE_SELF);
  Fd file(open("file", O_RDONLY));
  rename("file", "moved");
  rename("folder", "file");
  unlink("moved");
  rmdir("file");
  OBSERVE(events());
  file.reset();
  touch("next");
  chmod("next", 0600);
  OBSERVE(events());
  OBSERVE(inotify_rm_watch(watcher_.get(), 1));
}

TEST_F(Watches, Flags) {
  touch("file");
  OBSERVE(symlink("file", "soft"));
  OBSERVE(inotify_init1(1));
  OBSERVE(watch("file", 0));
  OBSERVE(watch("missing", IN_OPEN));
  OBSERVE(watch("file", IN_OPEN | IN_ONLYDIR));
  OBSERVE(watch("file", IN_OPEN | IN_MASK_ADD | IN_MASK_CREATE));
  OBSERVE(inotify_add_watch(STDIN_FILENO, "file", IN_OPEN));
  OBSERVE(watch("soft", IN_OPEN));
  OBSERVE(watch("soft", IN_OPEN | IN_DONT_FOLLOW));
  OBSERVE(watch("file", IN_OPEN | IN_MASK_CREATE));
  OBSERVE(watch("file", IN_CLOSE | IN_MASK_ADD));
  touch("file");
  OBSERVE(watch("file", IN_CLOSE | IN_ONESHOT));
  touch("file");
  touch("file");
  OBSERVE(inotify_rm_watch(watcher_.get(), 2));
  OBSERVE(events());

  OBSERVE(watch(".", IN_MODIFY | IN_EXCL_UNLINK));
  const Fd file(open("file", O_WRONLY));
  unlink("file");
  OBSERVE(write(file.get(), "x", 1));
  OBSERVE(events());
  OBSERVE(watch("/usr", IN_CREATE));
}

TEST_F(Watches, EqualEventsMergeAndTooManyOverflow) {
  for (const char* name : {"a", "b"}) touch(name);
  watch(".", IN_ATTRIB);
  chmod("a", 0600);
  chmod("a", 0644);
  int size = 0;
  ioctl(watcher_.get(), FIONREAD, &size);
  OBSERVE(size);
  OBSERVE(read(watcher_.get(), &size, sizeof size));
  if (!is_hosted()) return;  // A host may have any limit.
  for (int i = 0; i < 20'000; ++i) chmod(i % 2 == 0 ? "b" : "a", 0600);
  const std::vector<std::string> all = take_events();
  EXPECT_EQ(all.size(), 16'385);
  EXPECT_EQ(all.back(), "-1 0x4000 0 0 ");
}

TEST_F(Watches, AnotherProcessWakesAWatcher) {
  watch(".", IN_CLOSE_WRITE);
  const pid_t child = spawn([] {
    let_others_block();
    open("left open", O_WRONLY | O_CREAT, 0644);
  });
  pollfd wanted{watcher_.get(), POLLIN};
  OBSERVE(poll(&wanted, 1, -1));
  OBSERVE(events());
  reap(child);
}

}  // namespace
}  // namespace understudy::syscalls
