// What a server that supervises its own processes relies on: how they end, who may signal them,
// and what a change of user or program takes away.
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/futex.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

template <class T>
T& shared_with_children() {
  return *new (mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
      T{};
}

sigset_t block(int number) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, number);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  return set;
}

int parent_death_signal() {
  int number = -1;
  prctl(PR_GET_PDEATHSIG, &number);
  return number;
}

TEST(Supervision, NoThreadOutlivesAFatalSignalThatItSent) {
  for (const int number : {SIGKILL, SIGTERM}) {
    OBSERVE(reap(spawn([number] {
      std::thread([number] {
        block(number);
        let_others_block();  // Until pthread_create returns, the first thread blocks it too.
        kill(getpid(), number);
        _exit(0);
      }).join();
    })));
  }
}

TEST(Supervision, AFatalSignalIsNotLeftToAThreadThatWaitsForIt) {
  OBSERVE(reap(spawn([] {
    std::thread waiter([] {
      const sigset_t set = block(SIGTERM);
      sigwaitinfo(&set, nullptr);
      _exit(0);
    });
    let_others_block();
    kill(getpid(), SIGTERM);
    waiter.join();
  })));
}

TEST(Supervision, AStoppedProcessEndsOnlyWhenItMayRun) {
  for (const int last : {SIGCONT, SIGKILL}) {
    const pid_t child = spawn([] { raise(SIGSTOP); });
    EXPECT_EQ(waitpid(child, nullptr, WUNTRACED), child);
    kill(child, SIGTERM);
    let_others_block();
    OBSERVE(waitpid(child, nullptr, WNOHANG));
    kill(child, last);
    OBSERVE(reap(child));
  }
}

TEST(Supervision, AChildKeepsItsUserUntilItIsReaped) {
  const sigset_t set = block(SIGCHLD);
  const pid_t child = spawn([] { std::ignore = setuid(1234); });
  siginfo_t info{};
  sigwaitinfo(&set, &info);
  OBSERVE(info.si_uid);
  OBSERVE(reap(spawn([child] {
    std::ignore = setuid(4321);
    OBSERVE(kill(child, 0));
  })));
  OBSERVE(waitid(P_PID, child, &info, WEXITED));
  OBSERVE(info.si_uid);
}

// Group 1 cannot be named: kill(-1) means every other process.
TEST(Supervision, TheFirstGroupCanBeSignalled) {
  EXPECT_TRUE(!is_hosted() || getpgrp() > 1);
  EXPECT_TRUE(!is_hosted() || killpg(getpgrp(), 0) == 0);
}

TEST(Supervision, ADaemonIsNotStoppedByTerminalSignals) {
  for (const bool is_daemon : {true, false}) {
    const pid_t child = spawn([is_daemon] {
      is_daemon ? setsid() : setpgid(0, 0);
      signal(SIGTSTP, SIG_DFL);
      raise(SIGTSTP);
    });
    int status = 0;
    waitpid(child, &status, WUNTRACED);
    OBSERVE(status);
    if (WIFSTOPPED(status)) kill(child, SIGKILL);
  }
}

TEST(Supervision, AStoppedGroupThatLosesItsParentIsHungUp) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  reap(spawn([] {
    setsid();
    waitpid(spawn([] {
              signal(SIGHUP, SIG_DFL);
              setpgid(0, 0);
              raise(SIGSTOP);
              pause();
            }),
            nullptr, WUNTRACED);
  }));
  close(ends[1]);
  OBSERVE(read(ends[0], ends.data(), 1));
}

TEST(Supervision, AChildsGroupIsFixedOnceItHasRunAProgram) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const pid_t child = spawn([] { execl("/bin/sleep", "sleep", "30", nullptr); });
  close(ends[1]);
  EXPECT_EQ(read(ends[0], ends.data(), 1), 0);
  OBSERVE(setpgid(child, child));
  kill(child, SIGKILL);
  OBSERVE(reap(child));
}

TEST(Supervision, AQueuedSignalIsDeliveredOrRefused) {
  const rlimit most{4096, 4096};
  setrlimit(RLIMIT_SIGPENDING, &most);
  const sigset_t set = block(SIGRTMIN);
  int sent = 0;
  while (sent < 5000 && sigqueue(getpid(), SIGRTMIN, {.sival_int = sent}) == 0) ++sent;
  EXPECT_EQ(errno, EAGAIN);
  OBSERVE(kill(getpid(), SIGRTMIN));
  const timespec at_once{};
  siginfo_t info{};
  for (int i = 0; i < sent; ++i) {
    ASSERT_EQ(sigtimedwait(&set, &info, &at_once), SIGRTMIN);
    ASSERT_EQ(info.si_value.sival_int, i);
  }
}

TEST(Supervision, AChangeOfUserCancelsTheParentsDeathSignal) {
  const auto observe_after = [](auto change) {
    prctl(PR_SET_PDEATHSIG, SIGUSR1);
    prctl(PR_SET_DUMPABLE, 1);
    std::ignore = change();
    OBSERVE(parent_death_signal());
    OBSERVE(prctl(PR_GET_DUMPABLE) == 1);
  };
  observe_after([] { return setuid(getuid()); });
  observe_after([] { return setfsgid(7); });
  observe_after([] { return setegid(getegid()); });
  observe_after([] { return setfsuid(7); });
  observe_after([] { return setuid(1234); });
}

TEST(Supervision, NoNewPrivilegesKeepsRootFromRegainingCapabilities) {
  std::ignore = close(open("theirs", O_WRONLY | O_CREAT, 0));
  for (const bool forbidden : {false, true}) {
    OBSERVE(reap(spawn([forbidden] {
      __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
      std::array<__user_cap_data_struct, 2> none{};
      OBSERVE(syscall(SYS_capset, &header, none.data()));
      if (forbidden) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
      execl("/bin/sh", "sh", "-c", "exec 2>/dev/null <theirs", nullptr);
    })));
  }
}

TEST(Supervision, AUserMayLimitItsOwnProcesses) {
  std::ignore = setgid(1234);
  std::ignore = setuid(1234);
  const pid_t child = spawn([] { pause(); });
  rlimit limit{10, 20};
  OBSERVE(prlimit(child, RLIMIT_NOFILE, &limit, nullptr));
  OBSERVE(prlimit(getppid(), RLIMIT_NOFILE, nullptr, &limit));
  kill(child, SIGKILL);
  reap(child);
}

// The wake-up must go to a process that can use it.
TEST(Supervision, AStoppedProcessTakesNoFutexWakeUp) {
  auto& word = shared_with_children<std::atomic<uint32_t>>();
  const auto wait_for_change = [&] {
    while (word == 0) syscall(SYS_futex, &word, FUTEX_WAIT, 0, nullptr);
  };
  const pid_t stopped = spawn(wait_for_change);
  let_others_block();
  const pid_t running = spawn(wait_for_change);
  let_others_block();
  kill(stopped, SIGSTOP);
  waitpid(stopped, nullptr, WUNTRACED);
  word = 1;
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
  OBSERVE(reap(running));
  kill(stopped, SIGCONT);
  OBSERVE(reap(stopped));
}

}  // namespace
}  // namespace understudy::syscalls
