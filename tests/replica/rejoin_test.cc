#include "replica/policy/rejoin.h"

#include <gtest/gtest.h>

#include <vector>

namespace understudy::replica {
namespace {

using enum Rejoin::State;
using Seconds = std::chrono::duration<double>;

// A primary that logs 100 MB a second, and a joiner whose server is `speed` times as quick.
class RejoinTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 50ms;
  static constexpr uint64_t kLogged = 5'000'000;  // In a tick.

  Rejoin::Lead tick() {
    now += kTick;
    lead.run.bytes += kLogged;
    lead.worked += std::chrono::duration_cast<Duration>(kTick * busy);
    return lead;
  }

  void note_estimate() {
    if (const auto left = rejoin.time_left()) estimates.emplace_back(now, *left);
  }

  void copy_for(Duration span) {
    rejoin.copy_began(own = lead.run);
    for (const Instant end = now + span; now < end; note_estimate()) {
      const Rejoin::Lead heard = tick();
      rejoin.look_while_copying(end - now, heard, now);
    }
    rejoin.copy_ended(true, true);
  }

  // Returns whether it asked for a shortcut.
  bool replay_for(Duration span) {
    bool asks = false;
    for (const Instant end = now + span; now < end && own.bytes < lead.run.bytes; note_estimate()) {
      const Rejoin::Lead heard = tick();
      own.bytes =
          std::min(own.bytes + static_cast<uint64_t>(kLogged * speed / busy), heard.run.bytes);
      const uint64_t gap = heard.run.bytes - own.bytes;
      rejoin.look({.runs = true, .run = own, .lag = kTick * gap / kLogged}, heard, now);
      asks |= rejoin.should_take({.skipped = gap, .log_size = kGiB, .log_room = 1000 * kGiB}, now);
    }
    return asks;
  }

  double busy = 0.5;
  double speed = 1;
  Instant now = Instant() + 1h;
  Rejoin::Lead lead;
  LogPlace own;
  Rejoin rejoin;
  std::vector<std::pair<Instant, Duration>> estimates;
};

TEST_F(RejoinTest, CopiesOnceAndKnowsWhenItEnds) {
  speed = 1.25;
  for (const double share : {0.1, 0.5, 0.7}) {
    for (const Duration copying : {10s, 600s}) {
      busy = share;
      copy_for(copying);
      EXPECT_EQ(rejoin.state(), kRestoring);
      EXPECT_FALSE(replay_for(1h));
      EXPECT_EQ(rejoin.state(), kReplaying);
      EXPECT_TRUE(rejoin.has_backlog());
      EXPECT_GT(estimates.size(), static_cast<size_t>(copying / kTick / 2));
      for (const auto& [at, left] : std::exchange(estimates, {})) {
        EXPECT_NEAR(Seconds(left).count(), Seconds(now - at).count(), 0.2);
      }
      rejoin.caught_up();
      EXPECT_FALSE(rejoin.has_backlog());
    }
  }
}

// Until it runs, a replay is taken to be quicker than that, so the estimate is then too short.
TEST_F(RejoinTest, SoDoesOneThatIsNoQuickerThanThePrimary) {
  for (const double share : {0.1, 0.5, 0.7}) {
    for (const Duration copying : {10s, 600s}) {
      busy = share;
      copy_for(copying);
      const Instant copied = now;
      EXPECT_FALSE(replay_for(1h));
      EXPECT_EQ(own.bytes, lead.run.bytes);
      for (const auto& [at, left] : std::exchange(estimates, {})) {
        const double truth = Seconds(now - at).count();
        EXPECT_LT(Seconds(left).count(), truth + 0.2);
        EXPECT_GT(Seconds(left).count(), (at <= copied ? truth / 2 : truth) - 0.2);
      }
      rejoin.caught_up();
    }
  }
}

TEST_F(RejoinTest, FollowsASlowerServerOnceItRuns) {
  speed = 0.6;
  copy_for(60s);
  replay_for(100s);
  const Instant foretold = now + rejoin.time_left().value();
  replay_for(1h);
  EXPECT_NEAR(Seconds(now - foretold).count(), 0, 1);
}

TEST_F(RejoinTest, AHeadStartLeavesOnlyTheCopyToWaitFor) {
  rejoin.copy_began(lead.run);
  for (const Instant end = now + 4s; now < end;) {
    const Rejoin::Lead heard = tick();
    rejoin.look_while_copying(5s, heard, now);
  }
  EXPECT_GT(rejoin.time_left(), 9s);
  rejoin.ran_ahead(lead.run);
  rejoin.look_while_copying(5s, lead, now);
  EXPECT_EQ(rejoin.time_left(), 5s);
}

TEST_F(RejoinTest, OneThatGainsNothingSaysSoAndKeepsItsLogShortByCopies) {
  speed = 0.4;
  for (int copies = 0; copies < 3; ++copies) {
    copy_for(10s);
    EXPECT_FALSE(replay_for(20s));
    EXPECT_EQ(rejoin.state(), kTooSlow);
    EXPECT_FALSE(rejoin.time_left());
    EXPECT_TRUE(replay_for(10s));
  }
}

TEST_F(RejoinTest, ALargeServerThatGainsSlowlyIsNotCopiedSinceItsLastRestoreWasQuick) {
  busy = 0.9;
  for (const auto& [size, copies] : {std::pair(100 * kMiB, true), std::pair(4 * kGiB, false)}) {
    rejoin.caught_up();
    lead.size = size;
    lead.run.bytes = own.bytes + 4s / kTick * kLogged;
    EXPECT_EQ(replay_for(1h), copies);
  }
}

TEST_F(RejoinTest, AShortGapIsRunAndAWideOneSkipped) {
  for (const auto& [gap, skips] : {std::pair(300 * kMiB, false), std::pair(700 * kMiB, true)}) {
    rejoin.caught_up();
    lead.run.bytes = own.bytes + gap;
    EXPECT_EQ(replay_for(1h), skips);
  }
}

TEST(RejoinFromItsOwnDisk, HasABacklogToKeepInMemory) {
  Rejoin rejoin;
  rejoin.look({.runs = true, .lag = 2s}, std::nullopt, Instant(1h));
  EXPECT_TRUE(rejoin.has_backlog());
}

}  // namespace
}  // namespace understudy::replica
