// What one user may do to another's processes, ports and other objects. These need root.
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

}  // namespace
}  // namespace understudy::syscalls
