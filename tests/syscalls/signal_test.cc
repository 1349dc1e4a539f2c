#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <sys/prctl.h>
#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <thread>
#include <vector>

#include "tests/syscalls/suite.h"

namespace understudy::syscalls {
namespace {

std::atomic<int> handled = 0;
siginfo_t last_info;
std::atomic<pid_t> handling_thread = 0;

void note(int, siginfo_t* info, void*) {
  last_info = *info;
  handling_thread = gettid();
  ++handled;
}

void handle(int number, int flags = 0, void (*handler)(int, siginfo_t*, void*) = note) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | flags;
  ASSERT_EQ(sigaction(number, &action, nullptr), 0);
}

sigset_t set_of(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  return set;
}

void mask(int how, std::initializer_list<int> numbers) {
  const sigset_t set = set_of(numbers);
  pthread_sigmask(how, &set, nullptr);
}

bool is_masked(int number) {
  sigset_t set;
  pthread_sigmask(SIG_BLOCK, nullptr, &set);
  return sigismember(&set, number);
}

void tick_every_5_ms() {
  const itimerval timer{{0, 5000}, {0, 5000}};
  setitimer(ITIMER_REAL, &timer, nullptr);
}

TEST(Signal, RefusesBadArguments) {
  const struct sigaction action {};
  OBSERVE(sigaction(SIGKILL, &action, nullptr));
  OBSERVE(syscall(SYS_rt_sigaction, 65, nullptr, nullptr, 8));
  OBSERVE(syscall(SYS_rt_sigprocmask, 7, &action, nullptr, 8));
  OBSERVE(syscall(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, nullptr, 4));
  OBSERVE(kill(getpid(), 65));
  OBSERVE(kill(INT32_MAX, 0));
  OBSERVE(tgkill(getpid(), getppid(), 0));
}

TEST(Signal, TellsWhoSentIt) {
  handle(SIGUSR1, SA_RESETHAND);
  kill(getpid(), SIGUSR1);
  EXPECT_EQ(handled, 1);
  EXPECT_EQ(last_info.si_pid, getpid());
  OBSERVE(last_info.si_code);
  EXPECT_EQ(signal(SIGUSR1, SIG_IGN), SIG_DFL);
}

TEST(Signal, OrdinaryOnesMergeAndRealTimeOnesQueue) {
  static std::vector<int> values;
  values.reserve(10);
  const auto keep = [](int, siginfo_t* info, void*) { values.push_back(info->si_int); };
  for (const int number : {SIGUSR1, SIGRTMIN}) {
    handle(number, 0, keep);
    mask(SIG_BLOCK, {number});
    for (const int value : {1, 2, 3}) sigqueue(getpid(), number, {value});
    let_others_block();
    mask(SIG_UNBLOCK, {number});
  }
  EXPECT_THAT(values, testing::ElementsAre(1, 1, 2, 3));
}

TEST(Signal, IgnoringDropsAPendingOne) {
  mask(SIG_BLOCK, {SIGTERM});
  raise(SIGTERM);
  sigset_t pending;
  sigpending(&pending);
  EXPECT_TRUE(sigismember(&pending, SIGTERM));
  signal(SIGTERM, SIG_IGN);
  sigpending(&pending);
  EXPECT_FALSE(sigismember(&pending, SIGTERM));
}

TEST(Signal, InterruptsOrRestartsACall) {
  static std::array<int, 2> ends;
  ASSERT_EQ(pipe(ends.data()), 0);
  char byte = 0;
  handle(SIGALRM);
  tick_every_5_ms();
  OBSERVE(read(ends[0], &byte, 1));

  handled = 0;
  handle(SIGALRM, SA_RESTART, [](int, siginfo_t*, void*) {
    if (++handled == 4) std::ignore = write(ends[1], "x", 1);
  });
  OBSERVE(read(ends[0], &byte, 1));
  OBSERVE(poll(nullptr, 0, -1));
  OBSERVE(pause());
  timespec left{};
  const timespec minute{60};
  OBSERVE(nanosleep(&minute, &left));
  EXPECT_THAT(left.tv_sec, testing::AllOf(testing::Gt(30), testing::Le(60)));
}

TEST(Signal, SuspendingSwapsTheMask) {
  handle(SIGUSR1);
  mask(SIG_BLOCK, {SIGUSR1});
  const pid_t child = spawn([] {
    let_others_block();
    kill(getppid(), SIGUSR1);
  });
  const sigset_t none = set_of({});
  OBSERVE(sigsuspend(&none));
  EXPECT_EQ(handled, 1);
  EXPECT_TRUE(is_masked(SIGUSR1));
  reap(child);
}

TEST(Signal, CanBeWaitedFor) {
  mask(SIG_BLOCK, {SIGUSR2});
  const sigset_t set = set_of({SIGUSR2});
  const timespec briefly{.tv_nsec = 1'000'000};
  OBSERVE(sigtimedwait(&set, nullptr, &briefly));
  std::jthread sender([] {
    let_others_block();
    sigqueue(getpid(), SIGUSR2, {42});
  });
  siginfo_t info{};
  OBSERVE(sigwaitinfo(&set, &info));
  EXPECT_EQ(info.si_int, 42);
}

TEST(Signal, GoesToAThreadThatWantsIt) {
  handle(SIGUSR1);
  mask(SIG_BLOCK, {SIGUSR1});
  pid_t wanting = 0;
  std::thread other([&] {
    wanting = gettid();
    const sigset_t none = set_of({});
    sigsuspend(&none);
  });
  let_others_block();
  kill(getpid(), SIGUSR1);
  other.join();
  EXPECT_EQ(handling_thread, wanting);
}

TEST(Signal, AFaultCanBeRepairedAndRetried) {
  auto* page =
      static_cast<char*>(mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  handle(SIGSEGV, 0, [](int, siginfo_t* info, void*) {
    last_info = *info;
    mprotect(static_cast<char*>(info->si_addr) - 9, 4096, PROT_READ | PROT_WRITE);
  });
  *static_cast<volatile char*>(page + 9) = 'x';
  std::atomic_signal_fence(std::memory_order_seq_cst);
  EXPECT_EQ(page[9], 'x');
  OBSERVE(last_info.si_code);
}

TEST(Signal, AHandlerMayChangeWhereItReturns) {
  handle(SIGILL, 0, [](int, siginfo_t*, void* context) {
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    registers[REG_RIP] += 2;
    registers[REG_RAX] = 77;
  });
  int value = 0;
  asm volatile("ud2" : "+a"(value));
  EXPECT_EQ(value, 77);
}

TEST(Signal, AnOverflowIsHandledOnTheAlternateStack) {
  static std::array<char, 65536> spare;
  static sigjmp_buf escape;
  static stack_t seen;
  const stack_t stack{.ss_sp = spare.data(), .ss_size = spare.size()};
  ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
  handle(SIGSEGV, SA_ONSTACK, [](int, siginfo_t*, void*) {
    sigaltstack(nullptr, &seen);
    siglongjmp(escape, 1);
  });
  if (sigsetjmp(escape, 1) == 0) asm volatile("1: push %rax; jmp 1b");
  EXPECT_EQ(seen.ss_flags, SS_ONSTACK);
}

TEST(Signal, DefaultActionsEndAProcess) {
  OBSERVE(WTERMSIG(reap(spawn([] { raise(SIGTERM); }))));
  OBSERVE(WTERMSIG(reap(spawn([] { asm volatile("int3"); }))));
  OBSERVE(WTERMSIG(reap(spawn([] { asm volatile("xor %%ecx, %%ecx; div %%ecx" ::: "rcx"); }))));
  OBSERVE(WTERMSIG(reap(spawn([] {
    mask(SIG_BLOCK, {SIGILL});
    asm volatile("ud2");
  }))));
  OBSERVE(reap(spawn([] { raise(SIGWINCH); })));
}

TEST(Signal, StopsAndContinuesAProcess) {
  const pid_t child = spawn([] {
    for (;;) pause();
  });
  int status = 0;
  for (const int number : {SIGSTOP, SIGCONT, SIGSTOP, SIGKILL}) {
    kill(child, number);
    EXPECT_EQ(waitpid(child, &status, WUNTRACED | WCONTINUED), child);
    OBSERVE(status);
    let_others_block();
  }
}

TEST(Signal, CancellingABlockedThreadUnwindsIt) {
  static bool unwound = false;
  const auto block = [](void*) -> void* {
    const std::shared_ptr<void> guard(nullptr, [](void*) { unwound = true; });
    std::array<int, 2> ends{};
    std::ignore = pipe(ends.data());
    return reinterpret_cast<void*>(read(ends[0], ends.data(), 1));
  };
  pthread_t thread{};
  pthread_create(&thread, nullptr, block, nullptr);
  let_others_block();
  pthread_cancel(thread);
  void* result = nullptr;
  pthread_join(thread, &result);
  EXPECT_EQ(result, PTHREAD_CANCELED);
  EXPECT_TRUE(unwound);
}

TEST(Timer, AlarmReportsWhatWasLeft) {
  alarm(100);
  EXPECT_THAT(alarm(20), testing::AllOf(testing::Gt(90), testing::Le(100)));
  itimerval timer{};
  OBSERVE(getitimer(ITIMER_REAL, &timer));
  EXPECT_GT(timer.it_value.tv_sec, 10);
  timer.it_value.tv_usec = 1'000'000;
  OBSERVE(setitimer(ITIMER_REAL, &timer, nullptr));
}

TEST(Timer, CountsOverrunsWhileItsSignalWaits) {
  mask(SIG_BLOCK, {SIGRTMIN});
  sigevent event{.sigev_value = {9}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  ASSERT_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  const itimerspec every_millisecond{{0, 1'000'000}, {0, 1'000'000}};
  OBSERVE(timer_settime(timer, 0, &every_millisecond, nullptr));
  std::this_thread::sleep_for(20ms);
  const sigset_t set = set_of({SIGRTMIN});
  siginfo_t info{};
  EXPECT_EQ(sigwaitinfo(&set, &info), SIGRTMIN);
  EXPECT_EQ(info.si_code, SI_TIMER);
  EXPECT_EQ(info.si_int, 9);
  EXPECT_GE(info.si_overrun, 15);
  OBSERVE(timer_delete(timer));
  OBSERVE(timer_delete(timer));
}

TEST(Timer, EachQueuesItsOwnSignalThoughTheNumberIsPending) {
  mask(SIG_BLOCK, {SIGUSR1});
  OBSERVE(kill(getpid(), SIGUSR1));
  std::array<timer_t, 4> timers{};
  for (int i = 0; timer_t & timer : timers) {
    sigevent event{.sigev_value = {++i}, .sigev_signo = SIGUSR1, .sigev_notify = SIGEV_SIGNAL};
    ASSERT_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
    const itimerspec soon{.it_value = {0, 1'000'000}};
    OBSERVE(timer_settime(timer, 0, &soon, nullptr));
  }
  std::this_thread::sleep_for(20ms);
  OBSERVE(kill(getpid(), SIGUSR1));
  const sigset_t set = set_of({SIGUSR1});
  const timespec patience{.tv_sec = 5};
  std::vector<int> values;
  for (siginfo_t info{}; values.size() < 5 && sigtimedwait(&set, &info, &patience) > 0;) {
    values.push_back(info.si_code == SI_TIMER ? info.si_int : 0);
  }
  EXPECT_THAT(values, testing::UnorderedElementsAre(0, 1, 2, 3, 4));
  const timespec at_once{};
  OBSERVE(sigtimedwait(&set, nullptr, &at_once));
  for (timer_t timer : timers) OBSERVE(timer_delete(timer));
}

TEST(Timer, SleepsLastAtLeastAsLongAsAsked) {
  for (const clockid_t clock : {CLOCK_REALTIME, CLOCK_MONOTONIC}) {
    timespec until{};
    clock_gettime(clock, &until);
    until.tv_nsec = std::min(until.tv_nsec + 5'000'000, 999'999'999L);
    OBSERVE(clock_nanosleep(clock, TIMER_ABSTIME, &until, nullptr));
    timespec now{};
    clock_gettime(clock, &now);
    EXPECT_GE(std::pair(now.tv_sec, now.tv_nsec), std::pair(until.tv_sec, until.tv_nsec));
  }
  const timespec malformed{.tv_nsec = -1};
  OBSERVE(nanosleep(&malformed, nullptr));
  OBSERVE(syscall(SYS_clock_gettime, 99, nullptr));
}

TEST(Timer, ALoopOnTheClockEnds) {
  const Instant start = Clock::now();
  while (Clock::now() < start + 20ms) {
  }
  EXPECT_LT(Clock::now(), start + 20s);
}

sigset_t block_only(int number) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, number);
  pthread_sigmask(SIG_SETMASK, &set, nullptr);
  return set;
}

TEST(Signal, ThatIsIgnoredIsKeptForTheThreadThatItConcerns) {
  if (!is_hosted()) return;  // There the first thread may be quicker, and drop it.
  std::jthread([] {
    const sigset_t set = block_only(SIGCHLD);
    const timespec patience{20};
    const pid_t child = spawn([] {});
    EXPECT_EQ(sigtimedwait(&set, nullptr, &patience), SIGCHLD);
    reap(child);
    kill(gettid(), SIGCHLD);
    EXPECT_EQ(sigtimedwait(&set, nullptr, &patience), SIGCHLD);
  }).join();
}

TEST(Signal, OfAParentsDeathComesWhenTheThreadThatForkedEnds) {
  pid_t child = 0;
  std::jthread([&] {
    child = spawn([] {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      raise(SIGSTOP);
      sleep(20);
    });
    waitpid(child, nullptr, WUNTRACED);
    kill(child, SIGCONT);
  }).join();
  EXPECT_EQ(reap(child), SIGKILL);
}

TEST(Signal, OfATimerIsWithdrawnWithItsSetting) {
  if (!is_hosted()) return;  // Only from Linux 6.13 on.
  sigset_t set = block_only(SIGALRM);
  const auto is_pending = [&] { return sigpending(&set) == 0 && sigismember(&set, SIGALRM); };
  timer_t timer{};
  timer_create(CLOCK_MONOTONIC, nullptr, &timer);
  for (const time_t again : {0, 100, -1}) {
    const itimerspec soon{.it_value = {0, 1}};
    const itimerspec later{.it_value = {again}};
    timer_settime(timer, 0, &soon, nullptr);
    while (!is_pending()) let_others_block();
    again < 0 ? timer_delete(timer) : timer_settime(timer, 0, &later, nullptr);
    EXPECT_FALSE(is_pending()) << again;
  }
}

TEST(Signal, ForSavingRegistersAtNoAddressNamesNone) {
  const pid_t child = spawn([] {
    handle(SIGSEGV, 0, [](int, siginfo_t* info, void*) { _exit(info->si_code); });
    asm volatile("fxsave (%0)" : : "D"(uint64_t{1} << 62) : "memory");
  });
  EXPECT_EQ(reap(child), W_EXITCODE(SI_KERNEL, 0));
}

TEST(Signal, OfAFaultSaysWhetherItWasAStore) {
  constexpr greg_t kWasStore = 2;
  static std::atomic<greg_t> error = 0;
  handle(SIGSEGV, 0, [](int, siginfo_t* info, void* context) {
    error = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_ERR];
    const gregset_t& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    EXPECT_EQ(registers[REG_TRAPNO], 14);
    EXPECT_EQ(registers[REG_CR2], reinterpret_cast<greg_t>(info->si_addr));
    mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
  });
  *static_cast<volatile char*>(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
  EXPECT_TRUE(error & kWasStore);
  std::ignore = *static_cast<volatile char*>(
                    mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) +
                0;
  OBSERVE(error.load());
}

}  // namespace
}  // namespace understudy::syscalls
