// Checkpoints hold exactly what was there at the cut, whatever fails and whenever.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

TEST(Checkpoint, MatchesTheModelThroughPowerLosses) {
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Replica replica(seed);
    Model committed = replica.model;
    for (int round = 0; round < 12; ++round) {
      FileSystem& files = replica.volume->files();
      replica.model.change(files, 60);
      auto draft = replica.model.cut(*replica.volume);
      const Model at_cut = replica.model;
      replica.model.change(files, 30);
      draft->write();
      replica.model.change(files, 30);
      if (random() % 4 > 0) {
        draft->commit();
        committed = at_cut;
      }
      replica.model.change(files, 30);
      replica.model.expect_equal(files);
      if (random() % 3 > 0) continue;
      draft.reset();
      replica.volume.reset();
      replica.disk->lose_power(random);
      expect_stored(replica.disk, committed);
      replica.model = committed;
      replica.model.hold_again(replica.volume.emplace(replica.disk).files());
    }
  }
}

// Returns whether the disk lasted. `outcomes` collects the states that may be found afterwards.
bool run_checkpoints(const Folder& folder, Model model, std::map<Index, Model>& outcomes) try {
  Volume volume(folder);
  model.hold_again(volume.files());
  for (int round = 0; round < 3; ++round) {
    model.change(volume.files(), 12);
    const auto draft = model.cut(volume);
    const Model at_cut = model;
    model.change(volume.files(), 6);
    draft->write();
    outcomes.emplace(at_cut.index(), at_cut);
    draft->commit();
    outcomes.erase(at_cut.index() - 1);
  }
  return true;
} catch (const SystemError&) {
  return false;
}

TEST(Checkpoint, SurvivesPowerLossAtEveryStep) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    std::mt19937_64 random(seed);
    const Replica start(seed, 60);
    uint64_t steps = 0;
    for (bool finished = false; !finished && !HasFailure(); ++steps) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << steps);
      const auto disk = start.disk->clone();
      std::map<Index, Model> outcomes{{start.model.index(), start.model}};
      disk->fail_after(steps);
      finished = run_checkpoints(disk, start.model, outcomes);
      disk->lose_power(random);
      expect_stored(disk, outcomes.at(read_committed(disk)->index));
    }
    EXPECT_GT(steps, 40);
  }
}

// The second run sees a manifest that may not be durable, and must not reuse the older one's
// blocks.
TEST(Checkpoint, SurvivesAFullDiskAtEveryStepAndThenPowerLoss) {
  std::mt19937_64 random(1);
  const Replica start(1, 60);
  constexpr uint64_t kTriesPerStep = 6;
  for (uint64_t attempt = 0; !HasFailure(); ++attempt) {
    const uint64_t steps = attempt / kTriesPerStep;
    SCOPED_TRACE(steps);
    const auto disk = start.disk->clone();
    std::map<Index, Model> outcomes{{start.model.index(), start.model}};
    disk->fail_after(steps, ENOSPC);
    if (run_checkpoints(disk, start.model, outcomes)) break;
    disk->recover();
    const Model& found = outcomes.at(read_committed(disk)->index);
    {
      Volume volume(disk);
      Model model = found;
      model.hold_again(volume.files());
      model.change(volume.files(), 40);
    }
    disk->lose_power(random);
    expect_stored(disk, found);
  }
}

TEST(Checkpoint, NoOneBadBlockAboveAllFilesHidesThem) {
  Replica replica(1, 300);
  const Inode file = add_random_file(replica, 5000);
  replica.volume.reset();
  const Checkpoint checkpoint = require_manifest(replica.disk).checkpoint;
  for (Pointer next = checkpoint.roots[kFiles]; next.address != 0;) {
    const MutableBytes block = block_of(MutableBytes(replica.disk->content("files")), next.address);
    next = next.height > 0 ? decode_index(block, next, checkpoint.seed)->front() : Pointer();
    std::ranges::fill(block, 0);
    const auto copy = std::make_shared<SimulatedDisk>();
    copy_as_stored(replica.disk, copy);
    verify(copy);
    CommittedFiles rescued(replica.disk);
    EXPECT_EQ(rescued.files().lookup(kRootInode, "file"), file);
  }
  EXPECT_THROW(verify(replica.disk), Damaged);
}

TEST(Checkpoint, TheServersPathNeverSyncs) {
  Replica replica(1, 100);
  const uint64_t syncs = replica.disk->syncs();
  replica.model.change(replica.volume->files(), 500);
  replica.model.cut(*replica.volume);
  EXPECT_EQ(replica.disk->syncs(), syncs);
}

TEST(Checkpoint, CutsAndEvictionsAreInvisible) {
  Replica often(7);
  const auto disk = blank_disk(7);
  Stores stores(disk, Access::kWrite);
  const Manifest blank = require_manifest(disk);
  stores.load(blank);
  stores[kFiles].set_cache_limit(16 * kKiB);
  FileSystem files(stores[kFiles], blank.checkpoint.file_system);
  Model model(7, files);
  for (int round = 0; round < 30; ++round) {
    model.change(files, 50);
    often.model.change(often.volume->files(), 50);
    const auto draft = often.volume->cut(round, {});
    draft->write();
    draft->commit();
    ASSERT_EQ(files.usage().bytes, often.volume->files().usage().bytes);
  }
  model.expect_equal(files);
  EXPECT_LT(stores[kFiles].tree().cached_bytes(), 128 * kKiB);
  EXPECT_EQ(stores[kFiles].freeze().root.hash,
            require_manifest(often.disk).checkpoint.roots[kFiles].hash);
}

TEST(Checkpoint, WhatACutHasNotYetWrittenIsNeverEvicted) {
  const auto disk = blank_disk();
  Store store(disk, kFiles, Access::kWrite);
  store.load(require_manifest(disk));
  store.set_cache_limit(0);
  store.edit(5, 0)[0] = 42;
  store.freeze();
  EXPECT_EQ(store.view(5, 0)[0], 42);
  store.make_durable();
  EXPECT_EQ(store.view(5, 0)[0], 42);
}

TEST(Checkpoint, NothingLeaks) {
  Replica replica(3);
  const uint64_t empty = replica.volume->files().usage().bytes;
  for (int round = 0; round < 5; ++round) replica.advance(300);
  replica.model.remove_everything(replica.volume->files());
  EXPECT_EQ(replica.volume->files().usage().bytes, empty);
  replica.advance(0);
  EXPECT_EQ(Bitmap(require_manifest(replica.disk).used[kFiles]).count() * kBlockSize, empty);
}

TEST(Checkpoint, TheFileStopsGrowingWhenStoredDataIsLevel) {
  Replica replica(1);
  FileSystem& files = replica.volume->files();
  const Inode file = files.create(kRootInode, "file", {.mode = S_IFREG}, {});
  const Bytes megabyte(kMiB, 1);
  for (uint64_t round = 0; round < 100; ++round) {
    files.write(file, round % 4 * kMiB, megabyte, {});
    replica.advance(0);
  }
  EXPECT_LE(replica.disk->content("files").size(), 7 * kMiB);
}

TEST(Checkpoint, WritesOnlyTheAttachmentBlocksThatChanged) {
  const auto disk = blank_disk();
  Bytes memory(4 * kMiB + 100, 1);
  const uint64_t address = 0x7f00'0000'0000;
  {
    Volume volume(disk);
    const auto write = [&] {
      const auto draft = volume.cut(1, {});
      draft->attach(9, address, memory);
      const uint64_t bytes = draft->write();
      draft->commit();
      return bytes;
    };
    EXPECT_GT(write(), memory.size());
    EXPECT_EQ(write(), 0);
    memory[kMiB] = 2;
    EXPECT_LE(write(), 12 * kBlockSize);
  }
  Volume volume(disk);
  EXPECT_EQ(volume.attachment_extents(9), (std::vector<Extent>{{address, memory.size()}}));
  Bytes found(memory.size());
  volume.read_attachment(9, address, found);
  EXPECT_TRUE(found == memory);
}

TEST(Checkpoint, IsWrittenBesideTheServerOnARealDisk) {
  const TemporaryFolder folder;
  create(folder / "volume", {}, 0, {});
  std::optional<Volume> volume(std::in_place, folder / "volume");
  Model model(5, volume->files());
  Model committed = model;
  for (int round = 0; round < 5; ++round) {
    const auto draft = model.cut(*volume);
    committed = model;
    const std::jthread flusher([&] { volume->write_back(); });
    const std::jthread writer([&] {
      draft->write();
      draft->commit();
    });
    model.change(volume->files(), 300);
  }
  volume.reset();
  expect_stored(folder / "volume", committed);
}

}  // namespace
}  // namespace understudy::volume
