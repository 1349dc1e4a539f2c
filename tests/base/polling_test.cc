#include "base/polling.h"

#include <gtest/gtest.h>

#include <thread>

namespace understudy {
namespace {

TEST(Poller, LooksOnlyUntilTheEnd) {
  EXPECT_TRUE(Poller().poll(kNever, [] { return true; }));
  EXPECT_FALSE(Poller().poll(Clock::now(), [] { return true; }));
  EXPECT_FALSE(Poller().poll(Clock::now() + 1ms, [] { return false; }));
}

TEST(Poller, GivesUpForAWhileOnceItHasLostItsProcessor) {
  Poller poller;
  int looks = 0;
  EXPECT_FALSE(poller.poll(kNever, [&] {
    std::this_thread::sleep_for(2ms);
    return ++looks > 1;
  }));
  EXPECT_EQ(looks, 1);
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(poller.poll(kNever, [] { return true; }));
}

TEST(Poller, WaitsForALoopsWorkWhetherItPollsOrSleeps) {
  for (const Instant end : {kNever, Instant()}) {
    EventLoop loop;
    bool has_run = false;
    const std::jthread other([&] {
      std::this_thread::sleep_for(5ms);
      loop.post([&] { has_run = true; });
    });
    Poller().wait(loop, kNever, end);
    EXPECT_TRUE(has_run);
  }
}

}  // namespace
}  // namespace understudy
