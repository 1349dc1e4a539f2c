#include "replica/policy/copy_window.h"

#include <gtest/gtest.h>

#include <random>

namespace understudy::replica {
namespace {

constexpr uint64_t kAnswer = 512 * kKiB;

// One queue, which serves the copy's answers and the log's bytes as they come.
struct Path {
  struct Result {
    double rate = 0;
    Duration longest_wait{};  // Of the log.
  };

  Duration time_for(uint64_t bytes) const { return Duration(1s) * bytes / capacity; }

  Result copy_for(Duration span, uint64_t limit = 0) {
    Result result;
    uint64_t bytes = 0;
    for (const Instant end = now + span; now < end; now += kTick) {
      busy_until = std::max(busy_until, now) + time_for(log * (kTick / 1us) / 1'000'000);
      if (now > end - span / 2)
        result.longest_wait = std::max(result.longest_wait, busy_until - now);
      while (now >= go_on_at) {
        for (; window.is_open() && now >= go_on_at; window.asked(now)) {
          busy_until += time_for(kAnswer);
          arrivals.push_back(busy_until + round_trip + jitter * (random() % 1000) / 1000);
          if (stall_odds != 0 && random() % stall_odds == 0) arrivals.back() += kStall;
        }
        if (arrivals.front() > now) break;
        arrivals.pop_front();
        go_on_at = window.answered(kAnswer, 0ns, limit, now);
        bytes += kAnswer;
      }
    }
    result.rate = static_cast<double>(bytes) / std::chrono::duration<double>(span).count();
    return result;
  }

  static constexpr Duration kTick = 50us;
  static constexpr Duration kStall = 50ms;

  uint64_t capacity = 0;
  uint64_t log = 0;
  Duration round_trip{};
  Duration jitter{};
  uint64_t stall_odds = 0;
  std::mt19937 random;
  CopyWindow window;
  Instant now = Instant() + 1h;
  Instant busy_until;
  Instant go_on_at;
  std::deque<Instant> arrivals;
};

TEST(CopyWindow, TakesWhatTheLogLeavesAndKeepsItsWaitShort) {
  for (const uint64_t capacity : {30'000'000, 125'000'000, 340'000'000, 2'000'000'000}) {
    for (const uint64_t tenths : {0, 5, 9}) {
      for (const Duration round_trip : {100us, 2000us}) {
        Path path{capacity, capacity / 10 * tenths, round_trip};
        const auto [rate, wait] = path.copy_for(60s);
        EXPECT_GT(rate, 0.85 * static_cast<double>(capacity - path.log));
        EXPECT_LT(wait, 6ms + 3 * path.time_for(kAnswer)) << capacity << " " << tenths;
      }
    }
  }
}

TEST(CopyWindow, FollowsAPathThatBecomesLonger) {
  Path path{100'000'000, 0, 1ms};
  path.copy_for(2s);
  path.round_trip = 50ms;
  EXPECT_GT(path.copy_for(10s).rate, 85e6);
}

TEST(CopyWindow, FollowsAPathThatBecomesShorter) {
  Path path{100'000'000, 0, 50ms};
  path.copy_for(5s);
  path.round_trip = 1ms;
  EXPECT_LT(path.copy_for(60s).longest_wait, 6ms + 3 * path.time_for(kAnswer));
}

TEST(CopyWindow, FillsAPathWhoseRoundTripsWaver) {
  for (const Duration jitter : {10ms, 40ms}) {
    Path path{200'000'000, 80'000'000, 3ms, jitter};
    EXPECT_GT(path.copy_for(30s).rate, 80e6);
  }
}

TEST(CopyWindow, AStallIsNoQueue) {
  for (const uint64_t odds : {10, 30, 100}) {
    Path path{.capacity = 200'000'000, .log = 80'000'000, .round_trip = 3ms, .stall_odds = odds};
    EXPECT_GT(path.copy_for(30s).rate, 60e6);
  }
}

TEST(CopyWindow, KeepsToALimit) {
  for (const Duration round_trip : {100us, 20'000us}) {
    Path path{1'000'000'000, 0, round_trip};
    for (const uint64_t limit : {200'000'000, 5'000'000}) {
      EXPECT_NEAR(path.copy_for(20s, limit).rate / static_cast<double>(limit), 1, 0.1);
    }
  }
}

}  // namespace
}  // namespace understudy::replica
