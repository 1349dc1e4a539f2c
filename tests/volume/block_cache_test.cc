// Writing behind changes what reaches the file and when, and nothing that the server can see.
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "base/worker.h"
#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

constexpr size_t kSmallCache = kMiB;

Inode create_file(FileSystem& files, std::string_view name = "file") {
  return files.create(kRootInode, name, {.mode = S_IFREG}, {});
}

uint64_t checkpoint(Volume& volume, Index index = 1) {
  const auto draft = volume.cut(index, {});
  const uint64_t bytes = draft->write();
  draft->commit();
  return bytes;
}

// Unaligned writes, reads and truncations that go round a small cache many times.
class Churn {
 public:
  Churn(FileSystem& files, uint64_t seed) : file_(create_file(files)), random_(seed) {}

  void run(FileSystem& files, int steps) {
    for (; steps > 0; --steps) {
      const size_t offset = random_() % (2 * kMiB);
      Bytes bytes(1 + random_() % (random_() % 2 == 0 ? 100 : 150'000));
      const uint64_t draw = random_() % 40;
      if (draw == 0) {
        files.truncate(file_, offset, {});
        content_.resize(offset);
      } else if (draw < 20) {
        std::iota(bytes.begin(), bytes.end(), random_());
        ASSERT_EQ(files.write(file_, offset, bytes, {}), bytes.size());
        content_.resize(std::max(content_.size(), offset + bytes.size()));
        std::ranges::copy(bytes, &content_[offset]);
      } else {
        for (int times = 0; times < 3; ++times) expect_range(files, offset, bytes.size());
      }
    }
  }

  void expect_all(FileSystem& files) const { expect_range(files, 0, content_.size() + 1); }

 private:
  void expect_range(FileSystem& files, size_t offset, size_t size) const {
    Bytes found(size);
    found.resize(files.read(file_, offset, found));
    const ByteView rest = ByteView(content_).subspan(std::min(offset, content_.size()));
    ASSERT_TRUE(found == copy_of(rest.first(std::min(size, rest.size()))));
  }

  Inode file_;
  std::mt19937_64 random_;
  Bytes content_;
};

void expect_committed(const Folder& folder, const Churn& churn) {
  verify(folder);
  churn.expect_all(Volume(folder).files());
}

TEST(BlockCache, AHelperAndACheckpointWriteBesideTheServer) {
  const TemporaryFolder folder;
  create(folder / "volume", {}, 0, {});
  std::optional<Churn> committed;
  {
    std::optional<Worker> helper(std::in_place);
    Volume volume(
        folder / "volume", [&](auto job) { helper->submit(job); }, kSmallCache);
    Churn churn(volume.files(), 1);
    for (int round = 0; round < 6; ++round) {
      const auto draft = volume.cut(round, {});
      committed = churn;
      const std::jthread writer([&] {
        draft->write();
        draft->commit();
      });
      churn.run(volume.files(), 300);
    }
    helper.reset();
  }
  expect_committed(folder / "volume", *committed);
}

TEST(BlockCache, ALateOrFailingHelperNeverSpoilsACheckpoint) {
  int failures = 0;
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto disk = blank_disk(seed);
    std::map<Index, Churn> outcomes;
    try {
      std::vector<std::function<void()>> jobs;
      Volume volume(
          disk, [&](auto job) { jobs.push_back(job); }, kSmallCache);
      Churn churn(volume.files(), seed);
      const auto work = [&] {
        churn.run(volume.files(), random() % 40);
        if (random() % 2 == 0) return;
        for (const auto& job : std::exchange(jobs, {})) job();
      };
      for (Index index = 1; index <= 5; ++index) {
        if (index == 2) disk->fail_after(random() % 200, ENOSPC);
        work();
        const auto draft = volume.cut(index, {});
        outcomes.emplace(index, churn);
        work();
        draft->write();
        work();
        draft->commit();
      }
    } catch (const SystemError&) {
      ++failures;
    }
    disk->lose_power(random);
    expect_committed(disk, outcomes.at(read_committed(disk)->index));
  }
  EXPECT_GT(failures, 10);
}

TEST(BlockCache, ACheckpointFailsIfTheHelperCouldNotWriteItsBlocks) {
  const auto disk = blank_disk();
  std::function<void()> job;
  Volume volume(
      disk, [&](auto next) { job = next; }, kSmallCache);
  volume.files().write(create_file(volume.files()), 0, Bytes(kSmallCache * 3 / 4, 1), {});
  const auto draft = volume.cut(1, {});
  disk->fail_after(0);
  EXPECT_THROW(job(), SystemError);
  EXPECT_THROW(draft->write(), SystemError);
}

TEST(BlockCache, WhatIsOverwrittenOrDeletedInTimeNeverReachesTheFile) {
  int wake_ups = 0;
  Volume volume(blank_disk(), [&](auto) { ++wake_ups; });
  FileSystem& files = volume.files();
  const Inode kept = create_file(files);
  for (int i = 0; i < 10'000; ++i) files.write(kept, i % 8 * 512, Bytes(512, i), {});
  files.write(create_file(files, "brief"), 0, Bytes(4 * kMiB, 1), {});
  files.unlink(kRootInode, "brief", {});
  EXPECT_LE(checkpoint(volume), 16 * kBlockSize);
  EXPECT_EQ(wake_ups, 0);
}

TEST(Space, ShortLivedFilesShareTheirBlocks) {
  const auto disk = blank_disk();
  Volume volume(disk, {}, kSmallCache);
  FileSystem& files = volume.files();
  files.write(create_file(files, "room"), 0, Bytes(20 * kMiB, 1), {});
  files.unlink(kRootInode, "room", {});
  checkpoint(volume);
  for (int round = 0; round < 20; ++round) {
    files.write(create_file(files), 0, Bytes(2 * kMiB, 2), {});
    files.unlink(kRootInode, "file", {});
  }
  EXPECT_LE(std::ranges::count(disk->content("files"), 2), 2 * kMiB + kBlockSize);
}

TEST(BlockCache, EmptiesItselfWhenIdle) {
  const auto disk = blank_disk();
  Volume volume(disk, [](auto job) { job(); });
  Churn churn(volume.files(), 1);
  for (Duration now = 0s; now < 20s; now += 1s) {
    churn.run(volume.files(), 10);
    volume.tend(now);
  }
  EXPECT_LT(disk->content("files").size(), 16 * kBlockSize);
  for (Duration now = 20s; now < 40s; now += 1s) volume.tend(now);
  const uint64_t before = disk->bytes_read();
  churn.expect_all(volume.files());
  EXPECT_GT(disk->bytes_read(), before + 100 * kKiB);
  churn.run(volume.files(), 100);
  checkpoint(volume);
  expect_committed(disk, churn);
}

TEST(BlockCache, KeepsWhatIsReadAgainAndNotWhatPassesThrough) {
  const auto disk = blank_disk();
  Inode file = 0;
  {
    Volume volume(disk);
    file = create_file(volume.files());
    volume.files().write(file, 0, Bytes(4 * kSmallCache, 1), {});
    checkpoint(volume);
  }
  Volume volume(disk, {}, kSmallCache);
  Bytes piece(64 * kKiB);
  const auto bytes_fetched_for = [&](uint64_t offset) {
    const uint64_t before = disk->bytes_read();
    volume.files().read(file, offset, piece);
    return disk->bytes_read() - before;
  };
  bytes_fetched_for(0);
  EXPECT_EQ(bytes_fetched_for(0), piece.size());
  for (int pass = 0; pass < 3; ++pass) {
    for (size_t at = piece.size(); at < 4 * kSmallCache; at += piece.size()) {
      EXPECT_GE(bytes_fetched_for(at), piece.size());
    }
  }
  EXPECT_EQ(bytes_fetched_for(0), 0);
}

TEST(WriteHash, FollowsEveryByteWrittenAndNothingElse) {
  Volume volume(blank_disk());
  FileSystem& files = volume.files();
  const Inode file = create_file(files);
  const auto hash_of_writing = [&](ByteView bytes) {
    files.write(file, 100, bytes, {});
    return files.last_write_hash();
  };
  Bytes bytes(300 * kKiB, 1);
  const uint64_t first = hash_of_writing(bytes);
  std::set<uint64_t> hashes{first};
  for (size_t at = 0; at < bytes.size(); at += kBlockSize / 2) {
    Bytes changed = bytes;
    changed[at] = 2;
    EXPECT_TRUE(hashes.insert(hash_of_writing(changed)).second) << at;
  }
  files.write(file, 0, Bytes(2 * bytes.size(), 3), {});
  checkpoint(volume);
  EXPECT_EQ(hash_of_writing(bytes), first);
}

TEST(WriteBack, EndsThoughTheFileGrowsAsFast) {
  for (const bool is_hurried : {false, true}) {
    const auto disk = blank_disk();
    BlockFile file(disk, kFiles, Access::kWrite);
    const std::atomic<bool> hurries = is_hurried;
    file.hurry_while(hurries);
    Address steps = 0;
    const auto grow = [&] {
      if (steps < 48) file.write(steps++ * kMiB / kBlockSize + 1, Bytes(kBlockSize));
    };
    while (steps < 6) grow();
    disk->on_write_back = grow;
    file.mark();
    file.sync_marked();
    EXPECT_LE(steps, 12);
  }
}

// Each seed is a test, so that shards can share them.
using MarkedWrites = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, MarkedWrites, testing::Range<uint64_t>(1, 11));

TEST_P(MarkedWrites, AreAllSyncedAndLittleElseIs) {
  constexpr Address kSteps = 100;
  std::mt19937_64 random(GetParam());
  const auto disk = blank_disk();
  BlockFile file(disk, kFiles, Access::kWrite);
  disk->sync_names();
  const auto address = [](Address step) { return step * kMiB / kBlockSize + 1; };
  const auto write_some = [&](uint8_t value, std::map<Address, uint8_t>& into) {
    for (int i = 0; i < 20; ++i) {
      const Address step = 1 + random() % kSteps;
      file.write(address(step) + value, Bytes(kBlockSize, value));
      into[step] = value;
    }
  };
  std::map<Address, uint8_t> marked;
  write_some(1, marked);
  file.write_back();
  file.mark();  // Of a checkpoint that is given up.
  write_some(2, marked);
  file.mark();
  std::map<Address, uint8_t> later;
  write_some(3, later);
  file.sync_marked();
  for (const auto& [step, value] : marked) {
    EXPECT_TRUE(disk->is_durable("files", (address(step) + value) * kBlockSize));
  }
  for (const auto& [step, value] : later) {
    EXPECT_EQ(disk->is_durable("files", (address(step) + value) * kBlockSize),
              marked.contains(step));
  }
  file.mark();
  file.sync_marked();
  for (const auto& [step, value] : later) {
    EXPECT_TRUE(disk->is_durable("files", (address(step) + value) * kBlockSize));
  }
}

TEST(WriteBack, WaitsUntilAStepHasBeenLeftAlone) {
  const auto disk = blank_disk();
  BlockFile file(disk, kFiles, Access::kWrite);
  const auto writes_back = [&] {
    disk->fail_after(0);
    try {
      file.write_back_settled();
    } catch (const SystemError&) {
      return true;
    }
    disk->recover();
    return false;
  };
  for (int tick = 0; tick < 200; ++tick) {
    file.write(1, Bytes(kBlockSize));
    ASSERT_FALSE(writes_back());
  }
  int ticks = 0;
  while (!writes_back()) ASSERT_LT(++ticks, 100);
}

}  // namespace
}  // namespace understudy::volume
