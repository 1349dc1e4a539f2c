#include "log/disk/write_pacer.h"

#include <gtest/gtest.h>

#include <functional>

#include "tests/simulation/world/random.h"

namespace understudy::log {
namespace {

constexpr Duration kWrite = 200us;
constexpr Instant kStart = Instant(1h);

// Says when a write that starts at the given time is let through.
using Disk = std::function<Instant(Instant)>;

// As Linux's control groups do it: so many writes in each slice of time.
Disk throttled(int64_t writes_per_second, Duration slice) {
  return [=, end = kStart, left = int64_t{0}](Instant now) mutable {
    if (left == 0) now = std::max(now, end);
    if (now >= end) {
      end = now + slice;
      left = writes_per_second * slice / 1s;
    }
    --left;
    return now;
  };
}

struct Outcome {
  double stalled = 0;  // Shares of the time.
  double paced = 0;
};

class WritePacerTest : public testing::Test {
 protected:
  // There is always something to write.
  Outcome run(const Disk& disk, Duration length, uint64_t bytes = 4096) {
    Duration stalled{};
    Duration paced{};
    for (const Instant end = now + length; now < end;) {
      const Instant started = std::max(now, pacer.next_start());
      paced += started - now;
      const Instant admitted = disk(started);
      stalled += admitted - started;
      now = admitted + kWrite;
      pacer.wrote(bytes, started, now);
    }
    return {1.0 * stalled / length, 1.0 * paced / length};
  }

  WritePacer pacer;
  Instant now = kStart;
};

TEST_F(WritePacerTest, KeepsWithinABudgetAndUsesMostOfIt) {
  for (const int64_t budget : {300, 1000, 1500, 3500}) {
    for (const Duration slice : {100ms, 1000ms}) {
      pacer = {};
      const Disk disk = throttled(budget, slice);
      run(disk, 30s);
      EXPECT_LT(run(disk, 600s).stalled, 0.01) << budget;
      EXPECT_NEAR(1.0s / pacer.gap() / budget, 0.75, 0.05);
    }
  }
}

TEST_F(WritePacerTest, FollowsABudgetThatChanges) {
  run(throttled(3000, 100ms), 60s);
  const Disk smaller = throttled(1000, 100ms);
  run(smaller, 5s);
  EXPECT_LT(run(smaller, 60s).stalled, 0.01);
  run(std::identity(), 300s);
  EXPECT_EQ(run(std::identity(), 1s).paced, 0);
}

TEST_F(WritePacerTest, IsNotLeftTightByABurstOfOtherWrites) {
  for (Duration before = 1s; before < 12s; before += 100ms) {
    pacer = {};
    const Disk disk = throttled(1500, 100ms);
    run(disk, before);
    run(throttled(200, 100ms), 500ms);
    run(disk, 3s);
    EXPECT_LT(pacer.gap(), 1400us);
  }
}

TEST_F(WritePacerTest, OneStallOfTwoWritesIsNotTwoStalls) {
  pacer.wrote(4096, now, now + 50ms);
  pacer.wrote(4096, now + 1ms, now + 51ms);
  EXPECT_EQ(pacer.gap(), 0ns);
}

TEST_F(WritePacerTest, NeverDelaysADiskThatIsEvenlySlowOrBusyWithBulk) {
  EXPECT_EQ(run([](Instant at) { return at + 50ms; }, 10s).paced, 0);
  EXPECT_EQ(run(throttled(100, 20ms), 10s, 2 * kMiB).paced, 0);
}

TEST_F(WritePacerTest, SeldomDelaysADiskThatStallsOfItsOwnAccord) {
  simulation::Random random(1);
  for (const Duration calm : {3s, 10s, 60s}) {
    pacer = {};
    Instant next = now;
    const Disk noisy = [&](Instant at) {
      if (at < next) return at;
      next = at + (random.one_in(3) ? random.between(calm / 2, calm * 2) : 50ms);
      return at + random.between(Duration(5ms), Duration(30ms));
    };
    EXPECT_LT(run(noisy, 1000s).paced, 1.0s / calm) << calm / 1s;
  }
}

}  // namespace
}  // namespace understudy::log
