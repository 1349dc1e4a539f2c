// Filters on system calls, and strict mode.
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <csignal>
#include <random>
#include <thread>
#include <vector>

#include "base/host_resources.h"
#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

using Program = std::vector<sock_filter>;

constexpr sock_filter kAllow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);

long install(Program program, unsigned flags = 0) {
  const sock_fprog place{static_cast<uint16_t>(program.size()), program.data()};
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &place);
}

Program on_call(uint32_t number, Program body) {
  body.insert(body.begin(), {BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
                             BPF_JUMP(BPF_JMP | BPF_JEQ, number, 1, 0), kAllow});
  return body;
}

Program answer(uint32_t number, uint32_t action) {
  return on_call(number, {BPF_STMT(BPF_RET, action)});
}

long probe() {
  return std::min(syscall(SYS_getppid), 1L);
}

// The test's own machine may have filters already.
uint64_t status(std::string_view label) {
  return labelled_number(read_kernel_file("/proc/thread-self/status"), label);
}

struct Seccomp : testing::Test {
  Seccomp() {
    const rlimit no_core{};
    setrlimit(RLIMIT_CORE, &no_core);
  }
  static void vow() { ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0); }
  // Whether a core was dumped is the host's affair.
  static int end_of(const std::function<void()>& body) { return reap(spawn(body)) & ~__WCOREFLAG; }
};

TEST_F(Seccomp, NeedsAVowOrPrivilege) {
  std::ignore = setuid(1234);
  OBSERVE(install({kAllow}));
  std::thread([] { vow(); }).join();
  OBSERVE(install({kAllow}));
  vow();
  const uint64_t before = status("Seccomp_filters:");
  sock_filter allow = kAllow;
  const sock_fprog place{1, &allow};
  OBSERVE(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &place));
  OBSERVE(install({kAllow}, SECCOMP_FILTER_FLAG_LOG | SECCOMP_FILTER_FLAG_SPEC_ALLOW));
  OBSERVE(prctl(PR_GET_SECCOMP));
  OBSERVE(status("Seccomp:"));
  OBSERVE(status("Seccomp_filters:") - before);
  OBSERVE(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT));
}

TEST_F(Seccomp, RefusesBadRequests) {
  vow();
  OBSERVE(prctl(PR_SET_SECCOMP, 3));
  OBSERVE(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, nullptr));
  OBSERVE(syscall(SYS_seccomp, 99, 0, nullptr));
  OBSERVE(syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 1, nullptr));
  OBSERVE(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, nullptr));
  OBSERVE(install({kAllow}, 1 << 20));
  OBSERVE(install({}));
  OBSERVE(install(Program(BPF_MAXINSNS + 1, kAllow)));
  OBSERVE(install({BPF_STMT(BPF_LD | BPF_IMM, 0)}));
  OBSERVE(install({BPF_STMT(BPF_JMP | BPF_JA, UINT32_MAX), kAllow}));
  for (const uint32_t action : {SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_LOG, 0x1234'0000U}) {
    OBSERVE(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &action));
  }
  int filters = 0;
  while (install(Program(BPF_MAXINSNS / 2, kAllow)) == 0) ASSERT_LT(++filters, 20);
  OBSERVE(errno);
}

TEST_F(Seccomp, TakesJustTheInstructionsThatLinuxDoes) {
  vow();
  for (const uint32_t operand : {0, 1, 4, 16, 32, 64}) {
    std::string taken;
    for (uint16_t code = 0; code < 300; ++code) {
      const sock_filter step{code, 0, 1, operand};
      taken += install(on_call(SYS_afs_syscall, {step, kAllow, kAllow})) == 0 ? 'y' : '-';
    }
    OBSERVE(taken);
  }
}

TEST_F(Seccomp, RandomProgramsComputeAsOnLinux) {
  constexpr auto kCodes = std::to_array<uint16_t>(
      {BPF_LD | BPF_ABS, BPF_LD | BPF_IMM, BPF_LDX | BPF_IMM, BPF_LD | BPF_MEM, BPF_LDX | BPF_MEM,
       BPF_LDX | BPF_LEN, BPF_ST, BPF_STX, BPF_MISC | BPF_TAX, BPF_MISC | BPF_TXA});
  vow();
  std::mt19937 random(1);
  for (int run = 0; run < 300; ++run) {
    Program body{BPF_STMT(BPF_LD | BPF_ABS, 16), BPF_STMT(BPF_ST, 0), BPF_STMT(BPF_MISC, 0)};
    for (int i = 0; i < 8; ++i) {
      const auto kind = random() % 4;
      sock_filter step{kCodes[random() % kCodes.size()], static_cast<uint8_t>(random() % 3),
                       static_cast<uint8_t>(random() % 3), static_cast<uint32_t>(random() % 2)};
      if (step.code == (BPF_LD | BPF_ABS)) step.k = 16 + random() % 4 * 4;
      if (kind >= 2) step = {BPF_ALU, 0, 0, static_cast<uint32_t>(random() % 33)};
      if (kind >= 2) step.code |= std::array{0, 1, 2, 3, 4, 5, 6, 7, 10}[random() % 9] << 4;
      if (kind == 1) step.code = BPF_JMP | (1 + random() % 4) << 4;
      if (kind != 0) step.code |= random() % 2 * BPF_X;
      body.push_back(step);
    }
    body.insert(body.end(),
                {BPF_STMT(BPF_ALU | BPF_ADD, 1), BPF_STMT(BPF_ALU | BPF_ADD, 2),
                 BPF_STMT(BPF_ALU | BPF_AND, 0x7f), BPF_STMT(BPF_ALU | BPF_OR, SECCOMP_RET_ERRNO),
                 BPF_STMT(BPF_RET | BPF_A, 0)});
    const uint64_t first = random();
    const uint64_t second = first * random();
    OBSERVE(end_of([&] {
      if (install(on_call(SYS_getppid, body)) != 0) _exit(200);
      _exit(syscall(SYS_getppid, first, second) == 0 ? 0 : errno);
    }));
  }
}

TEST_F(Seccomp, TheStrictestAndThenTheLatestAnswerCounts) {
  vow();
  for (const uint32_t action :
       {SECCOMP_RET_LOG, SECCOMP_RET_TRACE, SECCOMP_RET_USER_NOTIF, SECCOMP_RET_ERRNO | ENOSPC,
        SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO | 0xffff, SECCOMP_RET_ERRNO}) {
    install(answer(SYS_getppid, action));
    errno = 0;
    OBSERVE(probe() * 10'000 + errno);
  }
}

TEST_F(Seccomp, KillsAThreadOrItsProcess) {
  vow();
  for (const uint32_t action :
       {SECCOMP_RET_KILL_THREAD, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_TRAP, 0x1234'0000U}) {
    const auto offend = [action] {
      install(answer(SYS_getppid, action));
      probe();
      _exit(1);
    };
    OBSERVE(end_of([&] { signal(SIGSYS, SIG_IGN), offend(); }));
    OBSERVE(end_of([&] { std::thread(offend).join(); }));
  }
}

TEST_F(Seccomp, AHandlerCanAnswerATrappedCall) {
  vow();
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* info, void* context) {
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    const bool is_right = info->si_code == 1 && info->si_errno == 77 &&
                          info->si_syscall == SYS_getppid && info->si_arch == AUDIT_ARCH_X86_64 &&
                          registers[REG_RAX] == SYS_getppid &&
                          registers[REG_RIP] == reinterpret_cast<greg_t>(info->si_call_addr) &&
                          static_cast<const uint16_t*>(info->si_call_addr)[-1] == 0x050f;
    registers[REG_RAX] = is_right ? 4242 : 0;
  };
  sigaction(SIGSYS, &action, nullptr);
  for (int i = 0; i < 10; ++i) getppid();  // The runtime has patched its site by now.
  install(answer(SYS_getppid, SECCOMP_RET_TRAP | 77));
  for (int i = 0; i < 5; ++i) EXPECT_EQ(getppid(), 4242);
}

TEST_F(Seccomp, FiltersOutlastForkExecAndTime) {
  vow();
  install(answer(SYS_uname, SECCOMP_RET_ERRNO | EPERM));
  for (int i = 0; i < 20; ++i) usleep(5000);
  std::thread([] { OBSERVE(syscall(SYS_uname, nullptr)); }).join();
  OBSERVE(end_of([] { execl("/bin/sh", "sh", "-c", "exec uname 2>/dev/null", nullptr); }));
}

TEST_F(Seccomp, TheVdsosCallsPassAnyFilter) {
  vow();
  for (const uint32_t number : {SYS_clock_gettime, SYS_time}) {
    install(answer(number, SECCOMP_RET_ERRNO | EPERM));
  }
  timespec now{};
  OBSERVE(clock_gettime(CLOCK_REALTIME_COARSE, &now));
  OBSERVE(time(nullptr) > 0);
  OBSERVE(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
}

TEST_F(Seccomp, AllThreadsTakeAFilterUnlessOneHasItsOwn) {
  for (const bool has_its_own : {true, false}) {
    OBSERVE(end_of([has_its_own] {
      std::atomic<pid_t> tid = 0;
      std::atomic<bool> is_done = false;
      std::thread other([&] {
        if (has_its_own) vow(), install({kAllow});
        tid = gettid();
        tid.notify_one();
        is_done.wait(false);
        OBSERVE(probe());
        OBSERVE(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
      });
      tid.wait(0);
      vow();
      const Program refusal = answer(SYS_getppid, SECCOMP_RET_ERRNO | EPERM);
      EXPECT_EQ(install(refusal, SECCOMP_FILTER_FLAG_TSYNC), has_its_own ? tid.load() : 0);
      OBSERVE(install(refusal, SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH));
      OBSERVE(probe());
      is_done = true;
      is_done.notify_one();
      other.join();
    }));
  }
}

TEST_F(Seccomp, StrictModeAllowsReadWriteAndExit) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const auto in_strict_mode = [&](const std::function<void()>& more) {
    return end_of([&] {
      char byte = 7;
      const bool entered = prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT) == 0;
      if (write(ends[1], &byte, 1) == 1 && read(ends[0], &byte, 1) == 1) more();
      syscall(SYS_exit, entered ? byte : 0);
    });
  };
  if (prctl(PR_GET_SECCOMP) != 0 && !is_hosted()) {
    // Under a container's filter Linux has no strict mode to compare with.
    return;
  }
  EXPECT_EQ(in_strict_mode([] {}), 7 << 8);
  EXPECT_EQ(in_strict_mode([] { std::ignore = time(nullptr); }), 7 << 8);
  EXPECT_EQ(in_strict_mode([] { probe(); }), SIGKILL);
  EXPECT_EQ(in_strict_mode([] { _exit(0); }), SIGKILL);
  EXPECT_EQ(in_strict_mode([] { asm volatile("rdtsc" ::: "rax", "rdx"); }), SIGSEGV);
}

}  // namespace
}  // namespace understudy::syscalls
