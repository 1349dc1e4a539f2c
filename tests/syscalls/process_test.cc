#include <fcntl.h>
#include <grp.h>
#include <spawn.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/files.h"
#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

void write_program(const char* path, std::string_view content, mode_t mode = 0700) {
  write_at(open_file(path, O_WRONLY | O_CREAT, mode).get(), bytes_of(content), 0);
}

int exec(const char* path) {
  return execl(path, path, "first", nullptr);
}

std::string content_of(const char* path) {
  return std::string(text_of(read_file(path)));
}

std::string user_ids() {
  std::array<uid_t, 3> ids{};
  getresuid(&ids[0], &ids[1], &ids[2]);
  return testing::PrintToString(ids) + std::to_string(setfsuid(-1));
}

TEST(Process, WaitSelectsAndReports) {
  OBSERVE(wait(nullptr));
  const pid_t sleeper = spawn([] { pause(); });
  const pid_t quick = spawn([] { _exit(3); });
  siginfo_t info{};
  OBSERVE(waitid(P_PID, quick, &info, WEXITED | WNOWAIT));
  EXPECT_EQ(info.si_pid, quick);
  OBSERVE(info.si_code);
  OBSERVE(info.si_status);
  OBSERVE(kill(quick, 0));
  let_others_block();
  OBSERVE(waitpid(sleeper, nullptr, WNOHANG));
  EXPECT_EQ(waitpid(0, nullptr, 0), quick);
  OBSERVE(kill(quick, 0));
  OBSERVE(waitpid(-1, nullptr, 0x100));
  kill(sleeper, SIGKILL);
  OBSERVE(reap(sleeper));
}

TEST(Process, IgnoringSigchldLeavesNoZombie) {
  signal(SIGCHLD, SIG_IGN);
  spawn(let_others_block);
  OBSERVE(wait(nullptr));
}

TEST(Process, AnOrphanIsToldOfItsParentsDeath) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  reap(spawn([&] {
    std::array<int, 2> ready{};
    ASSERT_EQ(pipe(ready.data()), 0);
    spawn([&] {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      close(ready[1]);
      pause();
    });
    close(ready[1]);
    EXPECT_EQ(read(ready[0], ready.data(), 1), 0);
  }));
  close(ends[1]);
  OBSERVE(read(ends[0], ends.data(), 1));
}

TEST(Process, GroupsAndSessions) {
  const pid_t leader = spawn([] { pause(); });
  const pid_t member = spawn([] { pause(); });
  OBSERVE(setpgid(member, leader));
  OBSERVE(setpgid(leader, 0));
  OBSERVE(setpgid(member, leader));
  EXPECT_EQ(getpgid(member), leader);
  OBSERVE(kill(-leader, SIGTERM));
  OBSERVE(reap(leader));
  OBSERVE(reap(member));
  EXPECT_EQ(reap(spawn([] {
              EXPECT_EQ(setsid(), getpid());
              EXPECT_EQ(getsid(0), getpid());
              EXPECT_EQ(setsid(), -1);
            })),
            0);
}

TEST(Process, VforkSharesMemoryUntilExit) {
  static volatile int written = 0;
  const pid_t child = vfork();  // NOLINT
  if (child == 0) {
    usleep(5000);
    written = 1;
    _exit(0);
  }
  EXPECT_EQ(written, 1);
  EXPECT_EQ(reap(child), 0);
}

TEST(Exec, RefusesWhatIsNoProgram) {
  write_program("text", "plain text");
  write_program("forbidden", "#!/bin/sh", 0600);
  write_program("orphan", "#!/no/such/shell");
  write_program("loop", "#!./loop");
  write_program("torn", content_of("/bin/true").substr(0, 100));
  for (const char* path : {"missing", "text", "forbidden", "orphan", "loop", "torn", "."}) {
    OBSERVE(exec(path));
  }
  OBSERVE(execl("/bin/true", "true", std::string(200'000, 'x').c_str(), nullptr));
}

// To the byte, with the arguments and the environment together.
TEST(Exec, ACommandLineMayTakeAQuarterOfTheStacksLimit) {
  write_program("script", "#!/bin/true option\n");
  const auto fits = [](const char* path, size_t bytes) {
    std::vector<std::string> words(bytes / 1000, std::string(1000, 'x'));
    words.emplace_back(bytes % 1000, 'x');
    std::vector<char*> list;
    list.reserve(words.size() + 2);
    for (std::string& word : words) list.push_back(word.data());
    list.push_back(nullptr);
    list.insert(list.begin() + 10, nullptr);
    return reap(spawn([&] { execve(path, list.data(), &list[11]), _exit(errno); })) == 0;
  };
  for (const rlim_t stack : {400 * kKiB, 8 * kMiB, 100 * kMiB}) {
    const rlimit limit{stack, RLIM_INFINITY};
    ASSERT_EQ(setrlimit(RLIMIT_STACK, &limit), 0);
    for (const char* path : {"/bin/true", "./script"}) {
      size_t longest = 20'000;
      for (size_t step = 4 * kMiB; step > 0; step /= 2) {
        if (fits(path, longest + step)) longest += step;
      }
      OBSERVE(longest);
    }
  }
}

TEST(Exec, RunsScriptsAndProgramsFromTheVolume) {
  write_program("shell", content_of("/bin/sh"));
  write_program("script", "#! ./shell  -e \nsleep 0.01; echo $0 $1 $KEPT > out; exit 4\n");
  setenv("KEPT", "kept", 1);
  OBSERVE(reap(spawn([] { exec("./script"); })));
  OBSERVE(content_of("out"));
}

TEST(Exec, KeepsAndDropsWhatItShould) {
  OBSERVE(reap(spawn([] {
    dup2(open("kept", O_WRONLY | O_CREAT, 0600), 7);
    dup3(7, 8, O_CLOEXEC);
    signal(SIGUSR1, SIG_IGN);
    signal(SIGUSR2, [](int) {});
    std::thread([] {
      execl("/bin/sh", "sh", "-c",
            "exec 2>/dev/null; echo open >&8; kill -USR1 $$; echo alive >&7; kill -USR2 $$",
            nullptr);
    }).join();
  })));
  OBSERVE(content_of("kept"));
}

TEST(Exec, SpawnReportsAFailureThroughSharedMemory) {
  pid_t child = 0;
  std::array<char*, 2> arguments{const_cast<char*>("false")};
  OBSERVE(posix_spawn(&child, "missing", nullptr, nullptr, arguments.data(), environ));
  OBSERVE(posix_spawn(&child, "/bin/false", nullptr, nullptr, arguments.data(), environ));
  OBSERVE(reap(child));
}

TEST(Credentials, ChangeAsTheRulesSay) {
  std::jthread other(let_others_block);  // The C library makes it change too, by a signal.
  const gid_t group = 77;
  OBSERVE(setgroups(1, &group));
  OBSERVE(setregid(5, 6));
  OBSERVE(seteuid(1000));
  OBSERVE(user_ids());
  OBSERVE(setgid(9));
  OBSERVE(setuid(0));
  OBSERVE(setreuid(1000, 2000));
  OBSERVE(user_ids());
  OBSERVE(setfsuid(1000));
  OBSERVE(user_ids());
  OBSERVE(setuid(0));
  OBSERVE(setresuid(2000, 1000, -1));
  OBSERVE(user_ids());
  OBSERVE(setgroups(0, nullptr));
  OBSERVE(kill(getppid(), 0));
}

TEST(Credentials, LimitsOnlyFallWithoutPrivilege) {
  rlimit limit{10, 20};
  OBSERVE(setrlimit(RLIMIT_NOFILE, &limit));
  OBSERVE(fcntl(0, F_DUPFD, 10));
  std::ignore = setuid(65534);
  for (const rlimit wanted : {rlimit{30, 20}, rlimit{20, 30}, rlimit{15, 15}}) {
    OBSERVE(setrlimit(RLIMIT_NOFILE, &wanted));
  }
  getrlimit(RLIMIT_NOFILE, &limit);
  OBSERVE(limit.rlim_max);
}

}  // namespace
}  // namespace understudy::syscalls
