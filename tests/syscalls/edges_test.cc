// Calls at the edges: buffers that end early, timers from the past, unusual flags and busy waits.
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <thread>

#include "tests/syscalls/descriptor_support.h"
#include "tests/syscalls/file_support.h"
#include "tests/syscalls/inet_support.h"

namespace understudy::syscalls {
namespace {

constexpr size_t kPage = 4096;
constexpr uint64_t kTrapFlag = 0x100;
constexpr uint64_t kAlignmentCheck = 0x40000;

// That many bytes, and then a page that cannot be touched.
char* buffer_before_a_hole(size_t size) {
  auto* const pages = static_cast<char*>(
      mmap(nullptr, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + kPage, kPage, PROT_NONE);
  return pages + kPage - size;
}

TEST(Edges, AReadFailsOnlyOnBytesThatItMoves) {
  char* const buffer = buffer_before_a_hole(8);
  for (const Ends& ends :
       {make_pipe(), make_socket_pair(SOCK_STREAM), make_socket_pair(SOCK_DGRAM)}) {
    put(ends.in, "abc");
    EXPECT_EQ(read(ends.out.get(), buffer, kPage), 3);
    put(ends.in, "de");
    const std::array pieces{iovec{buffer, 8}, iovec{buffer + 8, 8}};
    EXPECT_EQ(readv(ends.out.get(), pieces.data(), 2), 2);
    OBSERVE(std::string_view(buffer, 3));
  }
  const Ends datagrams = make_socket_pair(SOCK_DGRAM);
  put(datagrams.in, "more than eight");
  OBSERVE(read(datagrams.out.get(), buffer, kPage));
  OBSERVE(send(datagrams.in.get(), buffer, 9, 0));
  OBSERVE(write(datagrams.in.get(), buffer, 9));
}

TEST(Edges, FilesAndRandomBytesStopShortOfAHole) {
  char* const buffer = buffer_before_a_hole(kPage);
  const Fd file(open("file", O_RDWR | O_CREAT, 0600));
  OBSERVE(write(file.get(), buffer, 2 * kPage));
  OBSERVE(write(file.get(), buffer, kPage));
  OBSERVE(pread(file.get(), buffer, 2 * kPage, 0));
  OBSERVE(pread(file.get(), buffer + kPage, kPage, 0));
  OBSERVE(syscall(SYS_getrandom, buffer, 2 * kPage, 0));
}

TEST(Edges, EpollNeedsRoomOnlyForTheEventsThatThereAre) {
  auto* const events = reinterpret_cast<epoll_event*>(buffer_before_a_hole(sizeof(epoll_event)));
  const Fd epoll(epoll_create1(0));
  const Ends ends = make_pipe();
  epoll_event wanted{.events = EPOLLIN, .data = {}};
  epoll_ctl(epoll.get(), EPOLL_CTL_ADD, ends.out.get(), &wanted);
  OBSERVE(epoll_wait(epoll.get(), events + 1, 10, 0));
  put(ends.in, "x");
  OBSERVE(epoll_wait(epoll.get(), events + 1, 10, 0));
  EXPECT_EQ(epoll_wait(epoll.get(), events, 10, 0), 1);
}

TEST(Edges, ASmallWriteToAUnixSocketIsNeverTorn) {
  const Ends ends = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  const std::string record(1000, 'r');
  for (ssize_t count = 0; (count = put(ends.in, record)) > 0;) ASSERT_EQ(count, record.size());
  OBSERVE(put(ends.in, record));
}

TEST(Edges, OnlyOneUserMayShareAPort) {
  const auto sharing = [] {
    Fd socket = tcp_socket();
    set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
    return socket;
  };
  const Fd first = sharing(), second = sharing();
  bind_to(first, {INADDR_LOOPBACK});
  listen(first.get(), 1);
  as_user(kAlice, {}, [&] {
    EXPECT_EQ(bind_to(sharing(), name_by(getsockname, first)), -1);
    EXPECT_EQ(bind_to(second, name_by(getsockname, first)), 0);
  });
}

TEST(Edges, APipeThatIsOpenedAgainHasItsOwnFlags) {
  Ends ends = make_pipe();
  const std::string path = fmt::format("/dev/fd/{}", ends.out.get());
  const Fd again(open(path.c_str(), O_RDONLY | O_NONBLOCK));
  ASSERT_NE(fcntl(again.get(), F_GETFL) & O_NONBLOCK, 0);
  OBSERVE(fcntl(ends.out.get(), F_GETFL) & O_NONBLOCK);
  OBSERVE(take(again));
  put(ends.in, "abc");
  OBSERVE(take(again));
  ends.in = Fd();
  OBSERVE(events_of(Fd(open(path.c_str(), O_RDONLY))));
}

TEST(Edges, APollThatDoesNotWaitStillTakesASignal) {
  count_signal(SIGUSR1);
  sigset_t none, blocked;
  sigemptyset(&none);
  sigfillset(&blocked);
  sigprocmask(SIG_BLOCK, &blocked, nullptr);
  const timespec no_time{};
  raise(SIGUSR1);
  OBSERVE(ppoll(nullptr, 0, &no_time, &none));
  raise(SIGUSR1);
  OBSERVE(pselect(0, nullptr, nullptr, nullptr, &no_time, &none));
  EXPECT_EQ(signals_counted, 2);
}

sigset_t block_timer_signal() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  return set;
}

timer_t make_timer(clockid_t clock, int value) {
  sigevent event{};
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_int = value;
  timer_t timer{};
  EXPECT_EQ(timer_create(clock, &event, &timer), 0);
  return timer;
}

// Whether the deleted timer's signal still comes depends on the version of Linux.
TEST(Edges, ADeletedTimersSignalDoesNotSwallowANewTimers) {
  const sigset_t set = block_timer_signal();
  const itimerspec soon{.it_interval = {}, .it_value = {0, 1}};
  timer_t first = make_timer(CLOCK_MONOTONIC, 1);
  timer_settime(first, 0, &soon, nullptr);
  let_others_block();
  timer_delete(first);
  timer_settime(make_timer(CLOCK_MONOTONIC, 2), 0, &soon, nullptr);
  let_others_block();
  siginfo_t info{};
  const timespec patience{5, 0};
  while (info.si_int != 2) ASSERT_EQ(sigtimedwait(&set, &info, &patience), SIGRTMIN);
}

TEST(Edges, APeriodicTimerThatBeganInThePastKeepsItsPhase) {
  const sigset_t set = block_timer_signal();
  itimerspec setting{.it_interval = {1000, 0}, .it_value = {}};
  clock_gettime(CLOCK_REALTIME, &setting.it_value);
  setting.it_value.tv_sec -= 2450;
  timer_t timer = make_timer(CLOCK_REALTIME, 0);
  timer_settime(timer, TIMER_ABSTIME, &setting, nullptr);
  siginfo_t info{};
  sigwaitinfo(&set, &info);
  EXPECT_EQ(info.si_overrun, 2);
  timer_gettime(timer, &setting);
  EXPECT_EQ(setting.it_value.tv_sec / 100, 5);
}

// The call's site is patched from its second use on.
[[gnu::noinline]] int64_t ask_directory_under(uint64_t flag, char* buffer) {
  int64_t result = 0;
  asm volatile(
      "add $-128, %%rsp; pushfq; or %1, (%%rsp); popfq\n"
      "mov $79, %%eax; syscall\n"
      "pushfq; xor %1, (%%rsp); popfq; sub $-128, %%rsp"
      : "=&a"(result)
      : "r"(flag), "D"(buffer), "S"(1000)
      : "rcx", "r11", "cc", "memory");
  return result;
}

TEST(Edges, CallsWorkUnderTheAlignmentCheck) {
  alignas(64) std::array<char, 1024> buffer{};
  for (int round = 0; round < 5; ++round) {
    EXPECT_GT(ask_directory_under(kAlignmentCheck, &buffer[1]), 0);
  }
}

TEST(Edges, AProgramCanStepItselfThroughCalls) {
  std::array<char, 1024> buffer{};
  count_signal(SIGTRAP);
  for (int round = 0; round < 5; ++round) {
    signals_counted = 0;
    EXPECT_GT(ask_directory_under(kTrapFlag, buffer.data()), 0);
    EXPECT_GE(signals_counted, 4);
    EXPECT_LE(signals_counted, 8);
  }
}

// Where each thread is stopped shows in the memory that a second run must match.
TEST(Edges, ThreadsMayWaitForEachOtherInBareLoops) {
  std::atomic<int> turn = 0;
  std::atomic<bool> locked = false;
  volatile int phase = 0;
  std::string seen;
  const auto play = [&](int own) {
    for (int round = own; round < 40; round += 2) {
      while (turn != round) {
        for (const int each : {1, 2, 3}) phase = each;
      }
      seen += std::to_string(phase);
      ++turn;
      while (locked.exchange(true)) {
      }
      usleep(100);
      locked = false;
    }
  };
  std::thread other(play, 1);
  play(0);
  other.join();
  put_file("phases", seen);
  OBSERVE(turn.load());
}

TEST(Edges, AThreadMayWaitForATimerInABareLoop) {
  static volatile sig_atomic_t rang = 0;
  signal(SIGALRM, [](int) { rang = 1; });
  ualarm(20'000, 0);
  while (rang == 0) {
  }
  OBSERVE(rang);
}

// Its registers repeat, and only memory shows that it will end.
TEST(Edges, ALoopThatCountsInMemoryIsNotTakenForASpin) {
  std::atomic<uint64_t> left = uint64_t{300'000'000} << 8;
  std::atomic<bool> done = false;
  std::thread other([&] {
    while (!done) {
      if (is_hosted() && left != 0) put_file("left", std::to_string(left));
      usleep(1000);
    }
  });
  asm volatile("1: subq $256, %0; jz 2f; xor %%eax, %%eax; jmp 1b; 2:"
               : "+m"(left)
               :
               : "rax", "cc");
  done = true;
  other.join();
  OBSERVE(left.load());
}

TEST(Edges, ASpinLocksHolderMayMakeCalls) {
  pthread_spinlock_t lock{};
  pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
  int count = 0;
  const auto work = [&] {
    pthread_spin_lock(&lock);
    const int before = count;
    let_others_block();
    count = before + 1;
    pthread_spin_unlock(&lock);
  };
  std::thread other(work);
  work();
  other.join();
  EXPECT_EQ(count, 2);
}

}  // namespace
}  // namespace understudy::syscalls
