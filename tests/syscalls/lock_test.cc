// flock, POSIX locks and OFD locks.
#include <sys/file.h>
#include <sys/socket.h>

#include <csignal>
#include <random>
#include <thread>

#include "tests/syscalls/file_support.h"

namespace understudy::syscalls {
namespace {

Fd open_common(int flags = O_RDWR) {
  return Fd(open("common", flags | O_CREAT, 0644));
}

int lock(const Fd& file, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock request {
    .l_type = type, .l_start = start, .l_len = length
  };
  return fcntl(file.get(), command, &request);
}

// An OFD query sees every lock but its own, this process's included.
std::string lock_at(const Fd& file, off_t start, off_t length = 1) {
  struct flock request {
    .l_type = F_WRLCK, .l_start = start, .l_len = length
  };
  if (fcntl(file.get(), F_OFD_GETLK, &request) != 0) return describe_result(-1);
  if (request.l_type == F_UNLCK) return "free";
  return fmt::format("{}:{}+{}{}", request.l_type, request.l_start, request.l_len,
                     request.l_pid == getpid() ? " mine"
                     : request.l_pid == -1     ? " ofd"
                                               : "");
}

TEST(Lock, WholeFileLocksBelongToOpenFiles) {
  Fd first = open_common();
  const Fd second = open_common(O_RDONLY);
  OBSERVE(flock(first.get(), LOCK_SH) | flock(second.get(), LOCK_SH));
  OBSERVE(flock(second.get(), LOCK_EX | LOCK_NB));
  OBSERVE(flock(first.get(), LOCK_EX | LOCK_NB));
  Fd copy(dup(first.get()));
  first.reset();
  OBSERVE(flock(second.get(), LOCK_SH | LOCK_NB));
  OBSERVE(lock(second, F_SETLK, F_RDLCK));
  copy.reset();
  OBSERVE(flock(second.get(), LOCK_EX | LOCK_NB));
  OBSERVE(flock(second.get(), 0));
}

TEST(Lock, RangesSplitAndMergeAtRandom) {
  const Fd owners[] = {open_common(), open_common(), open_common()};
  const Fd observer = open_common();
  std::mt19937 chance(1);
  std::string seen;
  for (int step = 0; step < 400; ++step) {
    const size_t owner = chance() % 3;
    const auto type = static_cast<short>(chance() % 3);
    const off_t start = 20 * owner + chance() % 30;
    const off_t length = static_cast<off_t>(chance() % 16) - 4;
    seen +=
        describe_result(lock(owners[owner], owner ? F_OFD_SETLK : F_SETLK, type, start, length));
    // Which of several shared locks is reported is not specified.
    const std::string found = lock_at(observer, chance() % 80);
    seen += found.starts_with("0:") ? " shared, " : " " + found + ", ";
  }
  OBSERVE(seen);
}

TEST(Lock, BadRequests) {
  const Fd file = open_common(O_RDONLY);
  OBSERVE(lock(file, F_SETLK, F_WRLCK));
  OBSERVE(lock(file, F_SETLK, 9));
  OBSERVE(lock(file, F_SETLK, F_RDLCK, -1));
  OBSERVE(lock(file, F_SETLK, F_RDLCK, 1, -2));
  OBSERVE(lock(file, F_SETLK, F_RDLCK, INT64_MAX, 2));
  OBSERVE(lock(file, F_SETLK, F_RDLCK, INT64_MAX, 1));
  OBSERVE(lock(file, F_GETLK, F_UNLCK));
}

TEST(Lock, AnyCloseEndsPosixLocksButNotOfdLocks) {
  const Fd file = open_common();
  const Fd observer = open_common();
  OBSERVE(lock(file, F_SETLK, F_WRLCK, 0, 1) | lock(file, F_OFD_SETLK, F_WRLCK, 1, 1));
  EXPECT_EQ(0, reap(spawn([&] { OBSERVE(lock(file, F_SETLK, F_WRLCK, 0, 1)); })));
  OBSERVE(lock_at(observer, 0));
  open_common().reset();
  OBSERVE(lock_at(observer, 0));
  OBSERVE(lock_at(observer, 1));
}

TEST(Lock, WaitersGoOnWhenTheHolderDies) {
  const Fd observer = open_common();
  const pid_t holder = spawn([] {
    const Fd file = open_common();
    flock(file.get(), LOCK_EX);
    lock(file, F_SETLK, F_WRLCK);
    pause();
  });
  while (lock_at(observer, 0) == "free") let_others_block();
  const pid_t for_range = spawn([] { EXPECT_EQ(lock(open_common(), F_SETLKW, F_WRLCK), 0); });
  const pid_t for_whole = spawn([] { EXPECT_EQ(flock(open_common().get(), LOCK_EX), 0); });
  let_others_block();
  kill(holder, SIGKILL);
  OBSERVE(reap(holder));
  OBSERVE(reap(for_range) | reap(for_whole));
}

TEST(Lock, SignalInterruptsAWait) {
  const Fd holder = open_common();
  ASSERT_EQ(lock(holder, F_OFD_SETLK, F_WRLCK), 0);
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaction(SIGALRM, &action, nullptr);
  ualarm(20'000, 20'000);
  OBSERVE(lock(open_common(), F_SETLKW, F_WRLCK));
  ualarm(0, 0);
}

TEST(Lock, AWaitStaysWithItsFileWhenTheDescriptorIsReused) {
  const std::function<int(const Fd&)> waits[] = {
      [](const Fd& file) { return flock(file.get(), LOCK_EX); },
      [](const Fd& file) { return lock(file, F_SETLKW, F_WRLCK); },
      [](const Fd& file) { return lock(file, F_OFD_SETLKW, F_WRLCK); }};
  put_file("other");
  for (const auto& wait : waits) {
    Fd holder = open_common();
    ASSERT_EQ(flock(holder.get(), LOCK_EX) | lock(holder, F_OFD_SETLK, F_WRLCK), 0);
    const Fd reused = open_common();
    const Fd kept(dup(reused.get()));
    std::string result;
    std::thread waiter([&] { result = describe_result(wait(reused)); });
    for (int turn = 0; turn < 10; ++turn) let_others_block();
    ASSERT_EQ(dup2(Fd(open("other", O_RDWR)).get(), reused.get()), reused.get());
    holder.reset();
    waiter.join();
    OBSERVE(result);
    for (const char* name : {"common", "other"}) {
      const Fd observer(open(name, O_RDWR));
      OBSERVE(lock_at(observer, 0));
      OBSERVE(flock(observer.get(), LOCK_EX | LOCK_NB));
    }
  }
}

TEST(Lock, OneOfTwoIsToldOfADeadlock) {
  const auto cross = [](off_t own, off_t other) {
    const Fd file = open_common();
    lock(file, F_SETLK, F_WRLCK, own, 1);
    while (lock_at(file, other) == "free") let_others_block();
    // Tells the other that it has been seen.
    lock(file, F_SETLK, F_WRLCK, own + 10, 1);
    while (lock_at(file, other + 10) == "free" && lock_at(file, other) != "free")
      let_others_block();
    _exit(lock(file, F_SETLKW, F_WRLCK, other, 1) == 0 ? 0 : errno);
  };
  const pid_t first = spawn([&] { cross(0, 1); });
  const pid_t second = spawn([&] { cross(1, 0); });
  EXPECT_EQ(OBSERVE(WEXITSTATUS(reap(first)) + WEXITSTATUS(reap(second))), EDEADLK);
}

TEST(Lock, APipesEndsShareTheirLocks) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd reader(ends[0]);
  Fd writer(ends[1]);
  EXPECT_EQ(OBSERVE(flock(writer.get(), LOCK_EX)), 0);
  OBSERVE(lock(reader, F_SETLK, F_WRLCK));
  OBSERVE(lock(writer, F_OFD_SETLK, F_WRLCK, 3, 4));
  let_others_block();
  OBSERVE(flock(reader.get(), LOCK_SH | LOCK_NB));
  OBSERVE(lock_at(reader, 0, 0));
  writer.reset();
  OBSERVE(flock(reader.get(), LOCK_SH | LOCK_NB));
  OBSERVE(lock_at(reader, 0, 0));
}

TEST(Lock, ANamedPipeCanBeLockedAndWaitedFor) {
  ASSERT_EQ(mkfifo("common", 0644), 0);
  const Fd holder = open_common();
  EXPECT_EQ(OBSERVE(lockf(holder.get(), F_LOCK, 0)), 0);
  const pid_t waiter = spawn([] { _exit(lockf(open_common().get(), F_LOCK, 0) == 0 ? 0 : errno); });
  let_others_block();
  OBSERVE(lock_at(holder, 0));
  open_common();  // Closing it gives up the lock.
  OBSERVE(reap(waiter));
}

TEST(Lock, ASocketCanBeLocked) {
  const Fd shared(socket(AF_UNIX, SOCK_STREAM, 0));
  EXPECT_EQ(OBSERVE(flock(shared.get(), LOCK_EX)), 0);
  OBSERVE(lock(shared, F_SETLK, F_WRLCK));
  let_others_block();
  const auto rival = [&] { _exit(lock(shared, F_SETLK, F_WRLCK) == 0 ? 0 : errno); };
  OBSERVE(reap(spawn(rival)));
  close(dup(shared.get()));
  OBSERVE(reap(spawn(rival)));
}

TEST(Lock, AFileInProcHasOneSetOfLocks) {
  Fd holder(open("/proc/self/status", O_RDONLY));
  const Fd rival(open("/proc/self/status", O_RDONLY));
  OBSERVE(flock(holder.get(), LOCK_EX));
  let_others_block();
  OBSERVE(flock(rival.get(), LOCK_EX | LOCK_NB));
  holder.reset();
  OBSERVE(flock(rival.get(), LOCK_EX | LOCK_NB));
}

}  // namespace
}  // namespace understudy::syscalls
