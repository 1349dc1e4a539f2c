#include "base/disk_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "base/disk_turns.h"

namespace understudy {
namespace {

// A disk that serves what comes, a log with one write under way, and one endless piece of work.
struct Model {
  struct Outcome {
    Duration median_wait;  // Of the log's entries.
    Duration longest_wait;
    double log_mb;
    double work_mb;
  };

  uint64_t disk_mb = 343;
  uint64_t log_mb = 170;
  Duration latency = 100us;
  Duration slice = 1ns;  // It is quick until it has spent the bytes of one.
  int trips = 1;         // For each of the log's writes.
  Instant free_at{};

  Instant serve(uint64_t bytes, Instant now) {
    const auto slice_of = [&](Instant time) { return time - time.time_since_epoch() % slice; };
    free_at = std::max(free_at, slice_of(now)) + Duration(bytes * 1000 / disk_mb);
    return std::max(slice_of(free_at), now) + latency;
  }

  // The first seconds do not count.
  Outcome run(Urgency urgency) {
    constexpr Duration kGap = 400us;
    const Instant start(1h);
    const Instant counted_from = start + 3s;
    const uint64_t entry = log_mb * (kGap / 1us);
    DiskPace pace(urgency);
    std::deque<Instant> entries;
    std::vector<Duration> waits{0ns};
    size_t writing = 0;
    int trips_left = 0;
    uint64_t piece = 0;
    uint64_t worked = 0;
    uint64_t logged = 0;
    Instant log_at, piece_began, work_at;
    for (Instant now = start; now < counted_from + 4s; now += 20us) {
      if (entry > 0 && (now - start) % kGap == 0ns) entries.push_back(now);
      if (now >= log_at && trips_left > 0) {
        --trips_left;
        log_at = serve(4 * kKiB, now);
      } else if (now >= log_at) {
        logged += writing * entry;
        for (; writing > 0; --writing, entries.pop_front()) {
          if (now >= counted_from) waits.push_back(now - entries.front());
        }
        if (!entries.empty()) {
          writing = std::min(entries.size(), 2 * kMiB / entry);
          log_at = serve(writing * entry, now);
          trips_left = trips - 1;
        }
      }
      if (now < work_at) continue;
      if (piece > 0) pace.finished(piece, now - piece_began);
      // What the replica allows for the disk changes a little all the time.
      const Duration allowance = (now - start) / 10'000 % 1us;
      const Instant wait = entries.empty() ? Instant() : entries.front() + allowance;
      piece = pace.take(64 * kKiB, 8 * kMiB, {wait, logged}, now);
      piece_began = now;
      work_at = piece > 0 ? serve(piece, now) : pace.due();
      if (now >= counted_from) worked += piece;
    }
    std::ranges::sort(waits);
    return {waits[waits.size() / 2], waits.back(), static_cast<double>(waits.size() * entry) / 4e6,
            static_cast<double>(worked) / 4e6};
  }
};

TEST(DiskPace, WorkTakesWhatTheLogLeavesAndDelaysItLittle) {
  for (const int trips : {1, 3}) {
    const Model::Outcome routine = Model{.trips = trips}.run(Urgency::kRoutine);
    EXPECT_LT(routine.median_wait, 5ms);
    EXPECT_LT(routine.longest_wait, 10ms);
    EXPECT_GT(routine.work_mb, 130);
    const Model::Outcome hurried = Model{.trips = trips}.run(Urgency::kHurried);
    EXPECT_LT(hurried.longest_wait, 20ms);
    EXPECT_GT(hurried.work_mb, 150);
  }
}

TEST(DiskPace, OnANarrowDiskTheShareGoesByTheLogsBytes) {
  const Model::Outcome outcome =
      Model{.disk_mb = 114, .log_mb = 57, .trips = 3}.run(Urgency::kHurried);
  EXPECT_LT(outcome.median_wait, 11ms);
  EXPECT_GT(outcome.work_mb, 40);
}

TEST(DiskPace, WorkLearnsWhatTheLogLeavesOfABudget) {
  for (const Urgency urgency : {Urgency::kRoutine, Urgency::kHurried}) {
    const Model::Outcome outcome = Model{.slice = 100ms}.run(urgency);
    EXPECT_LT(outcome.longest_wait, 35ms);
    EXPECT_GT(outcome.work_mb, 160);
  }
}

TEST(DiskPace, AFullLogLeavesWorkItsShareAndKeepsTheRest) {
  for (const Duration slice : {Duration(1ns), Duration(100ms)}) {
    const Model full{.disk_mb = 150, .slice = slice, .trips = 3};
    const Model::Outcome hurried = Model(full).run(Urgency::kHurried);
    EXPECT_GT(hurried.work_mb, 15);
    EXPECT_GT(hurried.log_mb, 112);
    const Model::Outcome routine = Model(full).run(Urgency::kRoutine);
    EXPECT_GT(routine.work_mb, 8);
    EXPECT_GT(routine.log_mb, 120);
    EXPECT_NEAR(Model(full).run(Urgency::kSpare).work_mb, 3.5, 1.5);
  }
}

TEST(DiskPace, BesideAnIdleLogWorkFillsAQuickOrADistantDisk) {
  EXPECT_GT((Model{.disk_mb = 2000, .log_mb = 0}.run(Urgency::kHurried).work_mb), 1800);
  EXPECT_GT((Model{.log_mb = 0, .latency = 5ms}.run(Urgency::kHurried).work_mb), 200);
}

TEST(DiskPace, APieceStaysShortOnASlowDiskThoughTheLogIsIdle) {
  Model model{.disk_mb = 50, .log_mb = 0};
  EXPECT_GT(model.run(Urgency::kHurried).work_mb, 45);
  EXPECT_LT(model.free_at, Instant(1h) + 7s + 25ms);
}

TEST(DiskTurn, WaitsForALateWriteOfTheLogButNotForEver) {
  EXPECT_EQ(DiskTurn(Urgency::kRoutine, kKiB, kGiB).bytes(), kGiB);
  take_turns_with_log([] { return LogProgress{Instant(1ns)}; });
  const Instant began = Clock::now();
  for (uint64_t done = 0; done < 640 * kKiB;) {
    done += DiskTurn(Urgency::kHurried, 64 * kKiB, 64 * kKiB).bytes();
  }
  EXPECT_GE(Clock::now() - began, 100ms);
  take_turns_with_log(nullptr);
}

}  // namespace
}  // namespace understudy
