// What one user may do to another's processes, ports and other objects. These need root.
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "tests/syscalls/file_support.h"
#include "tests/syscalls/inet_support.h"

namespace understudy::syscalls {
namespace {

constexpr std::array<uid_t, 3> kUsers{0, kAlice, kBob};

class Users : public testing::Test {
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP();
  }
};

// A process that prepares, and then waits with its signals blocked.
class Bystander {
 public:
  explicit Bystander(const std::function<void()>& prepare) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    line_ = Fd(ends[0]);
    const Fd its_end(ends[1]);
    pid_ = spawn([&] {
      sigset_t signals;
      sigfillset(&signals);
      sigprocmask(SIG_BLOCK, &signals, nullptr);
      prepare();
      for (char answer = 0, asked = 0;
           write(its_end.get(), &answer, 1) == 1 && read(its_end.get(), &asked, 1) == 1;) {
        sigpending(&signals);
        answer = static_cast<char>(sigismember(&signals, asked));
      }
    });
    take_answer();
  }
  explicit Bystander(uid_t user)
      : Bystander([=] { ASSERT_TRUE(setgid(user) == 0 && setuid(user) == 0); }) {}
  ~Bystander() {
    kill(pid_, SIGKILL);
    reap(pid_);
  }

  pid_t pid() const { return pid_; }
  bool has_pending(char signal) const {
    return write(line_.get(), &signal, 1) == 1 && take_answer();
  }

 private:
  bool take_answer() const {
    char answer = 0;
    EXPECT_EQ(read(line_.get(), &answer, 1), 1);
    return answer != 0;
  }

  Fd line_;
  pid_t pid_ = 0;
};

// Root writes, so only the user who named the owner can count.
TEST_F(Users, SigioNeedsTheRightToSignal) {
  for (const uid_t setter : kUsers) {
    for (const uid_t target : kUsers) {
      const Bystander other(target);
      std::array<int, 2> ends{};
      ASSERT_EQ(pipe(ends.data()), 0);
      as_user(setter, {}, [&] {
        OBSERVE(fcntl(ends[0], F_SETOWN, other.pid()));
        OBSERVE(fcntl(ends[0], F_SETFL, O_ASYNC));
      });
      OBSERVE(write(ends[1], "x", 1));
      EXPECT_EQ(other.has_pending(SIGIO), setter == 0 || setter == target);
    }
  }
}

TEST_F(Users, AnOwnerThatHasGoneIsForgotten) {
  const Fd socket = tcp_socket();
  std::optional<Bystander> other(kBob);
  const pid_t pid = other->pid();
  OBSERVE(fcntl(socket.get(), F_SETOWN, pid));
  EXPECT_EQ(fcntl(socket.get(), F_GETOWN), pid);
  other.reset();
  OBSERVE(fcntl(socket.get(), F_GETOWN));
  OBSERVE(fcntl(socket.get(), F_SETOWN, pid));
}

std::string ownership_of(int descriptor) {
  struct stat status {};
  EXPECT_EQ(fstat(descriptor, &status), 0);
  return fmt::format("{:o} {}:{}", status.st_mode, status.st_uid, status.st_gid);
}

TEST_F(Users, PipesAndSocketsAreTheirMakers) {
  const Listener listener;
  as_user(kAlice, {}, [&] {
    std::array<int, 4> ends{};
    ASSERT_EQ(pipe(ends.data()) | socketpair(AF_UNIX, SOCK_STREAM, 0, &ends[2]), 0);
    const auto [accepted, client] = listener.connect();
    for (const int each : {ends[0], ends[3], accepted.get(), client.get(), listener.fd.get()}) {
      OBSERVE(ownership_of(each));
    }
    EXPECT_EQ(try_open(fmt::format("/dev/fd/{}", ends[0]).c_str(), O_RDONLY), 0);
  });
}

TEST_F(Users, OnlyItsOwnerChangesAPipeOrSocket) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd socket = tcp_socket();
  for (const int each : {ends[0], socket.get()}) {
    OBSERVE(fchown(each, kAlice, kStaff));
    for (const uid_t user : {kBob, kAlice, kBob}) {
      as_user(user, {}, [&] {
        OBSERVE(try_open(fmt::format("/dev/fd/{}", each).c_str(), O_RDONLY));
        OBSERVE(fchmod(each, 0644));
        OBSERVE(fchown(each, -1, user));
        OBSERVE(ownership_of(each));
      });
    }
  }
}

void try_calls_on(pid_t pid) {
  OBSERVE(kill(pid, 0));
  OBSERVE(kill(pid, SIGCONT));
  OBSERVE(tgkill(pid, pid, SIGUSR1));
  OBSERVE(syscall(SYS_tkill, pid, SIGUSR1));
  OBSERVE(sigqueue(pid, SIGUSR1, {}));
  OBSERVE(getpgid(pid) == getpgid(0) && getsid(pid) == getsid(0));
  OBSERVE(setpgid(pid, pid));
  rlimit limit{};
  OBSERVE(prlimit(pid, RLIMIT_CORE, &limit, nullptr) == 0 || geteuid() == 0);
  OBSERVE(setpriority(PRIO_PROCESS, pid, 19));
  cpu_set_t cores;
  OBSERVE(sched_getaffinity(pid, sizeof cores, &cores));
  OBSERVE(sched_setaffinity(pid, sizeof cores, &cores));
  sched_param parameters{};
  OBSERVE(sched_getparam(pid, &parameters));
  OBSERVE(sched_setparam(pid, &parameters));
  OBSERVE(sched_setscheduler(pid, SCHED_OTHER, &parameters));
  for (const char* name : {"status", "cmdline", "maps", "environ", "fd", "cwd", "root"}) {
    OBSERVE(try_open(fmt::format("/proc/{}/{}", pid, OBSERVE(name)).c_str(), O_RDONLY));
  }
}

TEST_F(Users, CallsThatNameAnotherProcess) {
  ASSERT_EQ(chmod(".", 0755), 0);
  for (const uid_t target : kUsers) {
    for (const int option : {PR_SET_KEEPCAPS, PR_SET_DUMPABLE, PR_SET_NO_NEW_PRIVS}) {
      const Bystander other([&] {
        prctl(option, 1, 0, 0, 0);
        ASSERT_TRUE(setgid(target) == 0 && setuid(target) == 0);
        prctl(option, 1, 0, 0, 0);
      });
      for (const uid_t caller : kUsers) {
        OBSERVE(fmt::format("{} on {} with option {}", caller, target, option));
        as_user(caller, {}, [&] { try_calls_on(other.pid()); });
      }
    }
  }
}

TEST_F(Users, SharingAPort) {
  const auto bind_with = [](const Fd& socket, int option, Endpoint endpoint) {
    const int on = 1;
    EXPECT_EQ(setsockopt(socket.get(), SOL_SOCKET, option, &on, sizeof on), 0);
    return bind_to(socket, endpoint);
  };
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    for (const int option : {SO_KEEPALIVE, SO_REUSEADDR, SO_REUSEPORT}) {
      setfsuid(kAlice);
      const Fd first(socket(AF_INET, type, 0));
      setfsuid(0);
      ASSERT_EQ(bind_with(first, option, {INADDR_LOOPBACK}), 0);
      listen(first.get(), 1);
      for (const uid_t user : kUsers) {
        as_user(user, {}, [&] {
          OBSERVE(bind_with(Fd(socket(AF_INET, type, 0)), option, name_by(getsockname, first)));
        });
      }
    }
  }
}

TEST_F(Users, AnothersSegment) {
  for (const int mode : {0600, 0604, 0606}) {
    ASSERT_EQ(seteuid(kAlice), 0);
    const int segment = shmget(IPC_PRIVATE, 4096, mode);
    ASSERT_EQ(seteuid(0), 0);
    for (const uid_t user : {kBob, kAlice}) {
      as_user(user, {}, [&] {
        shmid_ds status{};
        OBSERVE(shmctl(segment, IPC_STAT, &status));
        OBSERVE(shmat(segment, nullptr, SHM_RDONLY) != MAP_FAILED);
        OBSERVE(shmat(segment, nullptr, 0) != MAP_FAILED);
        OBSERVE(shmctl(segment, IPC_RMID, nullptr));
      });
    }
  }
}

TEST_F(Users, AnInheritedFileGivesNoMoreThanItsContent) {
  put_file("program", std::string(4096, 'x'), 04700);
  const Fd file(open("program", O_RDWR));
  as_user(kAlice, {}, [&] {
    OBSERVE(fcntl(file.get(), F_SETFL, O_NOATIME));
    void* const page = mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file.get(), 0);
    OBSERVE(madvise(page, 4096, MADV_REMOVE));
    OBSERVE(ownership_of(file.get()));
  });
}

TEST_F(Users, SomeThingsAreForRoot) {
  as_user(kAlice, {}, [] {
    EXPECT_NE(try_open("/dev/console", O_WRONLY | O_NOCTTY), 0);
    EXPECT_TRUE(!is_hosted() || try_open("/dev/stderr", O_WRONLY) == 0);
    for (const int option : {SO_RCVBUFFORCE, SO_SNDBUFFORCE, SO_PRIORITY}) {
      for (const int value : {6, 7}) {
        OBSERVE(setsockopt(tcp_socket().get(), SOL_SOCKET, option, &value, sizeof value));
      }
    }
  });
}

TEST_F(Users, ChangingNoIdKeepsTheFileIds) {
  setfsgid(kStaff);
  setfsuid(kAlice);
  for (const auto& [real, effective] : {std::pair{-1, -1}, {0, -1}, {-1, 0}}) {
    OBSERVE(setresgid(real, effective, -1) | setresuid(real, effective, -1));
    OBSERVE(setfsuid(-1));
    OBSERVE(setfsgid(-1));
  }
}

TEST_F(Users, NeitherANameNorDeathMakesAProcessRoots) {
  const auto user_of = [](pid_t pid) {
    const std::string status = file_text(fmt::format("/proc/{}/status", pid).c_str());
    return status.substr(status.find("\nUid:") + 6, 4);
  };
  const Bystander other(
      [] { ASSERT_EQ(setuid(kAlice) | prctl(PR_SET_NAME, "\\\nUid:\t0\t0\t0"), 0); });
  EXPECT_EQ(user_of(other.pid()), std::to_string(kAlice));
  kill(other.pid(), SIGKILL);
  siginfo_t death{};
  ASSERT_EQ(waitid(P_PID, other.pid(), &death, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(user_of(other.pid()), std::to_string(kAlice));
}

TEST_F(Users, AProgramThatMayOnlyBeRunIsClosedToInspection) {
  put_file("shell", text_at(Fd(open("/bin/sh", O_RDONLY)).get(), 0, 4 << 20), 0711);
  ASSERT_EQ(chmod(".", 0755), 0);
  as_user(kAlice, {}, [] {
    execl("./shell", "sh", "-c", "! cat /proc/$$/maps > /dev/null 2>&1", nullptr);
    ADD_FAILURE();
  });
}

TEST_F(Users, RootInspectsLessWhileItOpensFilesAsAUser) {
  for (const uid_t target : kUsers) {
    for (const int dumpable : {0, 1}) {
      const Bystander other([&] {
        ASSERT_TRUE(setgid(target) == 0 && setuid(target) == 0);
        prctl(PR_SET_DUMPABLE, dumpable);
      });
      OBSERVE(fmt::format("{}, dumpable {}", target, dumpable));
      setfsuid(kAlice);
      try_calls_on(other.pid());
      setfsuid(0);
    }
  }
}

void expect_closed_after_exec(const std::function<void()>& prepare) {
  ASSERT_EQ(chmod(".", 0755), 0);
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd line(ends[0]);
  const Fd its_end(ends[1]);
  const pid_t other = spawn([&] {
    ASSERT_TRUE(dup2(its_end.get(), 0) == 0 && dup2(its_end.get(), 1) == 1);
    prepare();
    execl("/bin/cat", "cat", nullptr);
  });
  char echo = 0;
  ASSERT_TRUE(write(line.get(), &echo, 1) == 1 && read(line.get(), &echo, 1) == 1);
  setfsuid(kAlice);
  EXPECT_LT(try_open(fmt::format("/proc/{}/environ", other).c_str(), O_RDONLY), 0);
  setfsuid(0);
  kill(other, SIGKILL);
  reap(other);
}

TEST_F(Users, AProgramThatBeginsWithTwoIdentitiesIsClosedToInspection) {
  expect_closed_after_exec([] { ASSERT_EQ(setresuid(kBob, kAlice, kAlice), 0); });
  expect_closed_after_exec([] {
    ASSERT_EQ(setresuid(kAlice, kAlice, kBob), 0);
    setfsuid(kBob);
  });
}

}  // namespace
}  // namespace understudy::syscalls
