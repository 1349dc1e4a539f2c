#include "replica/policy/intake.h"

#include <gtest/gtest.h>

#include <deque>

namespace understudy::replica {
namespace {

// Speeds are in bytes a millisecond. A window opens once its entry is committed.
class IntakeTest : public testing::Test {
 protected:
  static constexpr uint64_t kLoad = 156'000;

  struct Outcome {
    uint64_t speed = 0;
    uint64_t longest_backlog = 0;
    bool was_limited = false;
  };

  Outcome run_for(Duration time) {
    Outcome outcome;
    const uint64_t before = reading.committed;
    for (const Instant end = now + time; now < end; now += 1ms) {
      reading.logged += std::exchange(open, 0);
      entries.push_back(
          {now, reading.logged, std::min(intake.limit().value_or(UINT64_MAX) / 1000, kLoad)});
      const uint64_t most = reading.committed + disk;
      while (!entries.empty() && entries.front().logged_at + reading.latency <= now) {
        reading.committed = std::min(entries.front().through, most);
        if (reading.committed < entries.front().through) break;
        open += entries.front().opens;
        entries.pop_front();
      }
      reading.run[1] = std::min(reading.run[1].value_or(0) + backup, reading.committed);
      intake.look(reading, now);
      outcome.longest_backlog =
          std::max(outcome.longest_backlog, reading.logged - reading.committed);
      outcome.was_limited |= intake.limit().has_value();
    }
    outcome.speed = (reading.committed - before) / (time / 1ms);
    return outcome;
  }

  struct Entry {
    Instant logged_at;
    uint64_t through = 0;
    uint64_t opens = 0;
  };

  uint64_t disk = 4 * kLoad;
  uint64_t backup = 4 * kLoad;
  uint64_t open = 0;
  std::deque<Entry> entries;
  Instant now{1h};
  Intake::Reading reading;
  Intake intake;
};

TEST_F(IntakeTest, ASlowDiskStaysBusyWithAShortBacklog) {
  for (const uint64_t speed : {120'000, 60'000, 20'000}) {
    disk = speed;
    run_for(5s);
    const Outcome slow = run_for(5s);
    EXPECT_GT(slow.speed, speed * 95 / 100);
    EXPECT_LT(slow.longest_backlog, 6'000'000);
    disk = 4 * kLoad;
    run_for(2s);
    EXPECT_FALSE(run_for(1s).was_limited);
  }
}

TEST_F(IntakeTest, DistanceLimitsNobody) {
  reading.latency = 100ms;
  run_for(3s);
  EXPECT_FALSE(run_for(5s).was_limited);
}

TEST_F(IntakeTest, NorDoesAHiccup) {
  run_for(1s);
  disk = 0;
  EXPECT_FALSE(run_for(30ms).was_limited);
  disk = 4 * kLoad;
  EXPECT_FALSE(run_for(1s).was_limited);
}

TEST_F(IntakeTest, ALaggardThatIsALittleTooSlowCatchesUp) {
  backup = kLoad * 9 / 10;
  run_for(5s);
  reading.needs_help[1] = true;
  EXPECT_GT(run_for(5s).speed, kLoad * 2 / 3);
  EXPECT_LT(reading.committed - reading.run[1].value(), 10 * kLoad);
}

TEST_F(IntakeTest, OneThatIsFarTooSlowCostsNothing) {
  backup = kLoad / 2;
  run_for(5s);
  reading.needs_help[1] = true;
  EXPECT_FALSE(run_for(5s).was_limited);
}

}  // namespace
}  // namespace understudy::replica
