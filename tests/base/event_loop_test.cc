#include "base/event_loop.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <thread>

namespace understudy {
namespace {

TEST(EventLoop, NoPostIsMissedWhetherItSleepsOrNot) {
  constexpr int kPosts = 5000;
  EventLoop loop;
  std::atomic<int> ran = 0;
  const std::jthread poster([&] {
    for (int i = 1; i <= kPosts; ++i) {
      loop.post([&] { ++ran; });
      while (ran < i) std::this_thread::yield();
    }
  });
  while (ran < kPosts) loop.wait(kNever);
  EXPECT_EQ(loop.wait(Clock::now() + 1ms), 0);
}

TEST(EventLoop, AWakeEndsOneWait) {
  EventLoop loop;
  loop.wake();
  loop.wake();
  EXPECT_EQ(loop.wait(kNever), 1);
  EXPECT_EQ(loop.wait(Instant()), 0);
}

TEST(EventLoop, AHandlerMayForgetAnotherThatIsReady) {
  EventLoop loop;
  const std::array<Fd, 2> ready{Fd(eventfd(1, 0)), Fd(eventfd(1, 0))};
  for (const Fd& fd : ready) {
    loop.watch(fd.get(), EPOLLIN, [&](uint32_t) {
      for (const Fd& each : ready) loop.forget(each.get());
    });
  }
  EXPECT_EQ(loop.wait(kNever), 1);
}

}  // namespace
}  // namespace understudy
