// epoll, poll and select.
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/select.h>

#include <thread>

#include "tests/syscalls/descriptor_support.h"

namespace understudy::syscalls {
namespace {

struct Set {
  int control(int operation, const Fd& watched, uint32_t events = 0, uint64_t tag = 0) const {
    epoll_event event{events, {.u64 = tag}};
    return epoll_ctl(fd.get(), operation, watched.get(), &event);
  }
  int add(const Fd& watched, uint32_t events, uint64_t tag = 0) const {
    return control(EPOLL_CTL_ADD, watched, events, tag);
  }

  // As "tag:events ".
  std::string wait(int most = 8, int milliseconds = 0) const {
    std::array<epoll_event, 8> events{};
    const int count = epoll_wait(fd.get(), events.data(), most, milliseconds);
    std::string text = count < 0 ? describe_result(count) : "";
    for (int i = 0; i < count; ++i) {
      text += fmt::format("{}:{:x} ", uint64_t{events[i].data.u64}, uint32_t{events[i].events});
    }
    return text;
  }

  Fd fd{epoll_create1(0)};
};

TEST(Epoll, LevelEdgeAndOneShot) {
  for (const uint32_t mode : {0U, uint32_t{EPOLLET}, uint32_t{EPOLLONESHOT}}) {
    const Set set;
    Ends pipe = make_pipe();
    set.add(pipe.out, EPOLLIN | mode);
    OBSERVE(set.wait());
    put(pipe.in, "a");
    OBSERVE(set.wait());
    OBSERVE(set.wait());
    put(pipe.in, "b");
    OBSERVE(set.wait());
    set.control(EPOLL_CTL_MOD, pipe.out, EPOLLIN | mode, 1);
    OBSERVE(set.wait());
    put(pipe.in, "c");
    take(pipe.out);
    OBSERVE(set.wait());
    pipe.in.reset();
    OBSERVE(set.wait());
  }
}

// Returns how often it could.
int watch_repeatedly(const Set& set, const Fd& watched, int times) {
  for (int count = 0; count < times; ++count) {
    if (set.add(Fd(dup2(watched.get(), 100 + count)), EPOLLIN) == 0) continue;
    EXPECT_EQ(errno, EINVAL);
    return count;
  }
  return times;
}

TEST(Epoll, LimitsThePathsThatAnEventTakes) {
  for (size_t depth = 1; depth <= 5; ++depth) {
    for (const size_t wide : {size_t{0}, depth - 1}) {
      const Ends pipe = make_pipe();
      const std::vector<Set> sets(depth);
      const auto below = [&](size_t level) -> auto& {
        return level ? sets[level - 1].fd : pipe.out;
      };
      for (size_t level = 0; level < depth; ++level) {
        if (level != wide) sets[level].add(below(level), EPOLLIN);
      }
      OBSERVE(watch_repeatedly(sets[wide], below(wide), 600));
      put(pipe.in, "a");
      OBSERVE(sets.back().wait(1));
    }
  }
}

// No limit holds without a file at the bottom, and Linux may take for ever over this.
TEST(Epoll, WideSetsThatWereOnceReadyAreVisitedOnce) {
  const std::array<Set, 5> sets;
  const Fd ready(eventfd(1, 0));
  for (size_t level = 1; level < sets.size(); ++level) {
    sets[level - 1].add(ready, EPOLLIN);
    const int width = is_hosted() ? 500 : 5;
    EXPECT_EQ(watch_repeatedly(sets[level], sets[level - 1].fd, width), width);
    sets[level - 1].control(EPOLL_CTL_DEL, ready);
  }
  OBSERVE(sets.front().add(ready, EPOLLIN));
  OBSERVE(sets.front().add(sets.back().fd, EPOLLIN));
  OBSERVE(events_of(sets.back().fd));
}

TEST(Epoll, GivesEveryReadyFileItsTurn) {
  const Set set;
  std::array<Fd, 5> files;
  for (size_t i = 0; i < files.size(); ++i) {
    files[i] = Fd(eventfd(0, 0));
    set.add(files[i], EPOLLIN, i);
  }
  for (const int i : {3, 1, 4, 0, 2}) eventfd_write(files[i].get(), 1);
  for (int round = 0; round < 4; ++round) {
    OBSERVE(set.wait(2));
    let_others_block();
  }
}

TEST(Epoll, FollowsTheOpenFileRatherThanTheDescriptor) {
  const Set set;
  Fd file(eventfd(1, 0));
  Fd copy(dup(file.get()));
  set.add(file, EPOLLIN, 1);
  set.add(copy, EPOLLIN, 2);
  file.reset();
  OBSERVE(set.wait());
  copy.reset();
  OBSERVE(set.wait());
}

TEST(Epoll, RefusesMisuse) {
  const Set set;
  const Ends pipe = make_pipe();
  const Fd regular(open("file", O_RDWR | O_CREAT, 0600));
  OBSERVE(set.add(regular, EPOLLIN));
  OBSERVE(set.add(set.fd, EPOLLIN));
  OBSERVE(set.add(Fd(), EPOLLIN));
  OBSERVE(set.control(EPOLL_CTL_DEL, pipe.out));
  OBSERVE(set.control(EPOLL_CTL_MOD, pipe.out));
  OBSERVE(set.add(pipe.out, EPOLLIN | EPOLLEXCLUSIVE | EPOLLONESHOT));
  OBSERVE(set.add(pipe.out, EPOLLIN | EPOLLEXCLUSIVE));
  OBSERVE(set.add(pipe.out, EPOLLIN));
  OBSERVE(set.control(EPOLL_CTL_MOD, pipe.out, EPOLLIN));
  OBSERVE(set.control(99, pipe.out));
  OBSERVE(set.wait(0));
  OBSERVE(Set{Fd(dup(pipe.in.get()))}.wait());
}

TEST(Epoll, NestsButNotInACircleOrTooDeep) {
  const std::array<Set, 7> sets;
  for (size_t i = 0; i + 1 < sets.size(); ++i) OBSERVE(sets[i].add(sets[i + 1].fd, EPOLLIN, i));
  OBSERVE(sets[1].add(sets[0].fd, EPOLLIN));
  const Ends pipe = make_pipe();
  sets[2].add(pipe.out, EPOLLIN);
  const std::jthread writer([&] {
    let_others_block();
    put(pipe.in, "x");
  });
  OBSERVE(sets[0].wait(8, -1));
  take(pipe.out);
  OBSERVE(events_of(sets[0].fd));
}

TEST(Epoll, ExclusiveWaitersBetweenThemMissNothing) {
  const Fd work(eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK));
  const Fd done(eventfd(0, EFD_SEMAPHORE));
  const auto serve = [&] {
    const Set set;
    set.add(work, EPOLLIN | EPOLLEXCLUSIVE);
    for (eventfd_t unit = 0; eventfd_read(work.get(), &unit) != 0;) set.wait(1, -1);
    eventfd_write(done.get(), 1);
  };
  const std::array<pid_t, 3> workers{spawn(serve), spawn(serve), spawn(serve)};
  for (size_t i = 0; i < workers.size(); ++i) {
    let_others_block();
    eventfd_write(work.get(), 1);
    take(done, 8);
  }
  for (const pid_t worker : workers) EXPECT_EQ(reap(worker), 0);
}

TEST(Epoll, SignalsWritingAgainOnlyAfterItWasFull) {
  const Set set;
  const Ends sockets = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  set.add(sockets.in, EPOLLOUT | EPOLLRDHUP | EPOLLET);
  OBSERVE(set.wait());
  while (put(sockets.in, pattern(10'000)) > 0) {
  }
  OBSERVE(set.wait());
  take_all(sockets.out);
  OBSERVE(set.wait());
  shutdown(sockets.out.get(), SHUT_WR);
  OBSERVE(set.wait());
}

TEST(Polling, EveryWaitTimesOut) {
  const Set set;
  const timespec pause{0, 10'000'000};
  timeval left{0, 10'000};
  const Instant start = Clock::now();
  OBSERVE(set.wait(1, 10));
  OBSERVE(poll(nullptr, 0, 10));
  OBSERVE(ppoll(nullptr, 0, &pause, nullptr));
  OBSERVE(select(0, nullptr, nullptr, nullptr, &left));
  OBSERVE(left.tv_usec);
  EXPECT_GE(Clock::now() - start, 40ms);
}

TEST(Polling, UnmasksSignalsOnlyDuringTheWait) {
  count_signal(SIGUSR1, SA_RESTART);
  sigset_t blocked;
  sigset_t open;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGUSR1);
  sigprocmask(SIG_BLOCK, &blocked, &open);
  const Set set;
  epoll_event event{};
  raise(SIGUSR1);
  OBSERVE(ppoll(nullptr, 0, nullptr, &open));
  raise(SIGUSR1);
  OBSERVE(signals_counted);
  OBSERVE(pselect(0, nullptr, nullptr, nullptr, nullptr, &open));
  raise(SIGUSR1);
  OBSERVE(epoll_pwait(set.fd.get(), &event, 1, -1, &open));
  OBSERVE(signals_counted);
}

TEST(Polling, PollMarksEachEntry) {
  const Ends pipe = make_pipe();
  const Fd regular(open("file", O_RDWR | O_CREAT, 0600));
  std::array<pollfd, 5> watches{{{pipe.out.get(), POLLIN, 77},
                                 {pipe.in.get(), POLLIN | POLLOUT},
                                 {-5, POLLIN, 77},
                                 {900, 0},
                                 {regular.get(), POLLIN | POLLOUT | POLLPRI}}};
  OBSERVE(poll(watches.data(), watches.size(), -1));
  for (const pollfd& watch : watches) OBSERVE(watch.revents);
}

TEST(Polling, SelectLeavesOnlyWhatIsReady) {
  const Ends quiet = make_pipe();
  const Ends busy = make_pipe();
  const std::jthread writer([&] {
    let_others_block();
    put(busy.in, "x");
  });
  fd_set readable;
  FD_ZERO(&readable);
  FD_SET(quiet.out.get(), &readable);
  FD_SET(busy.out.get(), &readable);
  fd_set urgent = readable;
  timeval left{100, 0};
  OBSERVE(select(FD_SETSIZE, &readable, nullptr, &urgent, &left));
  OBSERVE(FD_ISSET(quiet.out.get(), &readable));
  OBSERVE(FD_ISSET(busy.out.get(), &readable));
  OBSERVE(FD_ISSET(busy.out.get(), &urgent));
  EXPECT_GT(left.tv_sec, 50);
  FD_SET(60, &readable);
  OBSERVE(select(61, &readable, nullptr, nullptr, nullptr));
  OBSERVE(select(-1, nullptr, nullptr, nullptr, nullptr));
}

}  // namespace
}  // namespace understudy::syscalls
