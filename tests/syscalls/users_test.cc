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

}  // namespace
}  // namespace understudy::syscalls
