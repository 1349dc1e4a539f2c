#include "replica/policy/window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

namespace understudy::replica {
namespace {

// Speeds are in bytes a millisecond.
class WindowTest : public testing::Test {
 protected:
  static constexpr uint64_t kLoad = 156'000;

  struct Outcome {
    uint64_t speed = 0;
    uint64_t longest_backlog = 0;
    uint64_t most_waiting = 0;
  };

  Outcome run_for(Duration time) {
    Outcome outcome;
    const uint64_t before = reading.committed;
    for (const Instant end = now + time; now < end; now += 1ms) {
      waiting = std::min<uint64_t>(waiting + load, 64 * kMiB);
      reading.clients_are_held = waiting > 100 * load;
      reading.logged = logged;
      window.look(reading, now);
      const uint64_t admitted = std::min(waiting, window.room(logged));
      waiting -= admitted;
      entries.push_back({now, logged += admitted});
      const uint64_t most = reading.committed + disk;
      for (; !entries.empty() && entries.front().logged_at + reading.latency + others_queue <= now;
           entries.pop_front()) {
        reading.committed = std::min(entries.front().through, most);
        if (reading.committed < entries.front().through) break;
      }
      reading.stored = std::min(logged, reading.stored + own_disk);
      outcome.longest_backlog = std::max(outcome.longest_backlog, logged - reading.committed);
      outcome.most_waiting = std::max(outcome.most_waiting, waiting);
    }
    outcome.speed = (reading.committed - before) / (time / 1ms);
    return outcome;
  }

  struct Entry {
    Instant logged_at;
    uint64_t through = 0;
  };

  uint64_t load = kLoad;
  uint64_t disk = 4 * kLoad;
  uint64_t own_disk = 40 * kLoad;
  Duration others_queue{};  // Commits wait in it, but it is not in their measured latency.
  uint64_t waiting = 0;
  uint64_t logged = 0;
  std::deque<Entry> entries;
  Instant now{1h};
  Window::Reading reading;
  Window window;
};

TEST_F(WindowTest, ASlowDiskStaysBusyWithAShortBacklog) {
  for (const uint64_t speed : {120'000, 60'000, 40'000, 10'000}) {
    disk = speed;
    EXPECT_LT(run_for(1s).longest_backlog, 9'000'000);
    const Outcome slow = run_for(5s);
    EXPECT_GT(slow.speed, speed * 95 / 100);
    EXPECT_LE(slow.longest_backlog, std::max<uint64_t>(45 * speed, 2700 * kKiB));
    EXPECT_EQ(window.tightest().value().backlog, Backlog::kCommits);
    disk = 4 * kLoad;
    run_for(2s);
    EXPECT_EQ(run_for(1s).most_waiting, 0);
    EXPECT_FALSE(window.tightest());
  }
}

// An expected failure: journal/bugs/uploads-wait-when-disks-fall-behind.md
TEST_F(WindowTest, AVerySlowDiskStillHasALongBacklog) {
  disk = 10'000;
  run_for(1s);
  const uint64_t backlog = run_for(5s).longest_backlog;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog, kMiB), "backlog");
}

TEST_F(WindowTest, CommitsThatStayLateAreNamedThoughNoInputWaits) {
  load = kLoad / 100;
  others_queue = 150ms;
  run_for(200ms);
  EXPECT_FALSE(window.tightest());
  EXPECT_EQ(run_for(1s).most_waiting, 0);
  EXPECT_EQ(window.tightest().value().backlog, Backlog::kCommits);
  others_queue = 0ms;
  run_for(100ms);
  EXPECT_FALSE(window.tightest());
}

TEST_F(WindowTest, DistanceLimitsNobody) {
  reading.latency = 100ms;
  run_for(3s);
  EXPECT_EQ(run_for(5s).most_waiting, 0);
}

TEST_F(WindowTest, NorDoesASlowFlush) {
  reading.latency = 60ms;
  run_for(3s);
  EXPECT_EQ(run_for(5s).most_waiting, 0);
}

TEST_F(WindowTest, NorDoStallsThatKeepComing) {
  reading.latency = 5ms;
  load = kLoad / 2;
  uint64_t most_waiting = 0;
  for (int stall = 0; stall < 50; ++stall) {
    disk = 0;
    run_for(50ms);
    disk = 4 * kLoad;
    most_waiting = std::max(most_waiting, run_for(30ms).most_waiting);
  }
  EXPECT_LT(most_waiting, 50 * load);
}

TEST_F(WindowTest, TheMeanLoadPassesAQueueThatOthersKeepFull) {
  reading.latency = 5ms;
  others_queue = 110ms;
  load = kLoad / 10;
  run_for(10s);
  EXPECT_LT(run_for(5s).most_waiting, 10 * load);
}

TEST_F(WindowTest, AHiccupIsMadeUpAtTheDisksSpeed) {
  run_for(1s);
  disk = 0;
  run_for(30ms);
  disk = 4 * kLoad;
  run_for(11ms);
  EXPECT_EQ(reading.committed, logged);
  EXPECT_EQ(waiting, 0);
}

TEST_F(WindowTest, LittleInputIsNotTakenForASlowDisk) {
  load = 1;
  reading.latency = 3ms;
  run_for(5s);
  disk = load = 1'000'000;
  run_for(60ms);
  EXPECT_GT(run_for(100ms).speed, 950'000);
}

TEST_F(WindowTest, ThePrimarysOwnDiskMayFallFarBehindButNotWithoutBound) {
  own_disk = 0;
  EXPECT_EQ(run_for(400ms).most_waiting, 0);
  own_disk = kLoad / 2;
  run_for(2s);
  EXPECT_EQ(run_for(1s).speed, kLoad / 2);
  EXPECT_EQ(window.tightest().value().backlog, Backlog::kDisk);
}

TEST_F(WindowTest, InputSlowsDownAsTheLogsRoomRunsOutAndNeverPassesIt) {
  constexpr uint64_t kRoom = 200'000'000;
  const auto run_for_a_second = [&](uint64_t checkpoint) {
    const uint64_t before = logged;
    for (int step = 0; step < 100; ++step) {
      reading.log_room = checkpoint + kRoom - logged;
      run_for(10ms);
      EXPECT_LT(logged, checkpoint + kRoom);
    }
    return logged - before;
  };
  for (int second = 0; second < 20; ++second) EXPECT_GT(run_for_a_second(0), 100'000);
  EXPECT_EQ(window.tightest().value().backlog, Backlog::kLog);
  EXPECT_FALSE(window.is_shut());
  EXPECT_GT(run_for_a_second(logged), kRoom / 5) << "a checkpoint has made room";

  reading.log_room = 0;
  EXPECT_EQ(run_for(1s).speed / 1000, 0);
  EXPECT_TRUE(window.is_shut());
}

// The server's files and the log itself take from the free space, so the room falls twice as fast.
TEST_F(WindowTest, SmallRequestsOutlastACheckpointThatBeginsWithTheLeastRoom) {
  constexpr uint64_t kSmallInASecond = 10'000'000;
  reading.log_size = kGiB;
  reading.log_room = kGiB / 2;
  for (int step = 0; step < 800; ++step) {
    const uint64_t before = logged;
    run_for(10ms);
    const uint64_t used = 2 * (logged - before + kSmallInASecond / 100);
    ASSERT_GT(reading.log_room, used) << "after " << step * 10 << " ms";
    reading.log_room -= used;
  }
}

TEST_F(WindowTest, OneBackupsFullLogHoldsNobodyBackAndThePrimarysAsksForAHandOver) {
  reading.log_room = kGiB;
  reading.backups_log_room = {std::nullopt, 0, kGiB};
  EXPECT_EQ(run_for(1s).most_waiting, 0);
  reading.log_room = 10 * kMiB;
  EXPECT_LT(run_for(2s).speed, 5000);
  EXPECT_FALSE(window.waits_for_own_checkpoint()) << "a successor would need one of the two";
  reading.backups_log_room.at(1) = kGiB;
  run_for(1ms);
  EXPECT_TRUE(window.waits_for_own_checkpoint());
}

TEST_F(WindowTest, AFullEntryWaitsForABusyServerOnlyBeforeAFailoverWouldTakeTooLong) {
  reading.own.lag = 400ms;
  run_for(1ms);
  EXPECT_EQ(window.spacing(true), 0ms);
  EXPECT_GT(window.spacing(false), 0ms);
  reading.own.lag = 500ms;
  run_for(1ms);
  EXPECT_GT(window.spacing(true), 0ms);
  EXPECT_EQ(window.tightest().value().backlog, Backlog::kServer);
}

TEST_F(WindowTest, TheServerRestsMostForItsBestBackupButNotForOneThatIsLost) {
  const auto rest_with = [&](Duration one, Duration other) {
    reading.backups = {std::nullopt, Chase::Copy{.lag = one}, Chase::Copy{.lag = other}};
    run_for(1ms);
    return window.rest();
  };
  EXPECT_EQ(rest_with(200ms, 200ms), 0);
  EXPECT_LE(rest_with(0ms, 400ms), 1. / kWorkPerRest);
  EXPECT_GT(rest_with(400ms, 450ms), 1);
  EXPECT_EQ(window.tightest().value().backlog, Backlog::kBackup);
  EXPECT_EQ(window.tightest().value().backup, 1);
  EXPECT_EQ(rest_with(5s, 5s), 0);
}

}  // namespace
}  // namespace understudy::replica
