// A runtime may run a copy that no disk holds yet, and the folder is none the worse for it.
#include "volume/staged.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "tests/volume/support.h"
#include "volume/used_map.h"

namespace understudy::volume {
namespace {

void checkpoint(Volume& volume, Index index) {
  const auto draft = volume.cut(index, {});
  draft->write();
  draft->commit();
}

// The source has written a draft, and the sink has its last checkpoint.
class StagedCopy : public testing::Test {
 protected:
  StagedCopy() {
    replica.volume->hurry_while(hurries);
    draft = rewrite(*replica.volume, awaited);
    draft->write();
    sink->await(awaited);
  }

  static Bytes content_of(Index index) {
    Bytes content(4 * kMiB);
    std::generate(content.begin(), content.end(), std::mt19937(index));
    return content;
  }

  std::shared_ptr<Draft> rewrite(Volume& volume, Index index) const {
    volume.files().write(file, 0, content_of(index), {});
    return volume.cut(index, {});
  }

  Bytes read(Volume& volume) const {
    Bytes content(4 * kMiB);
    volume.files().read(file, 0, content);
    return content;
  }

  void fetch() {
    sink->stage_copy(kGiB);
    while (!sink->staged() && !sink->done()) ask();
  }

  void ask() {
    if (const auto request = sink->next_request()) sink->receive(source.answer(*request));
  }

  void finish() {
    ask();
    EXPECT_EQ(sink->sync_staged(1h), 0);
  }

  Volume run_ahead() const { return Volume(disk, {}, kMiB, true); }

  const std::atomic<bool> hurries = true;
  std::mt19937_64 random{1};
  Replica replica{1, 100};
  const Inode file = add_random_file(replica, 4 * kMiB);
  const Index awaited = replica.model.index() + 1;
  const std::shared_ptr<SimulatedDisk> disk = replica.disk->clone();
  std::shared_ptr<Draft> draft;
  Source source{replica.disk};
  std::optional<Sink> sink{std::in_place, disk};
};

TEST_F(StagedCopy, RunsAtOnceAndIsCommittedOnlyAfterItsSource) {
  fetch();
  Volume volume = run_ahead();
  EXPECT_EQ(volume.index(), awaited);
  EXPECT_EQ(read(volume), content_of(awaited));
  volume.files().write(file, 0, content_of(0), {});
  finish();
  EXPECT_FALSE(sink->done());
  EXPECT_EQ(read_committed(disk).value().index, awaited - 1);
  draft->commit();
  finish();
  ASSERT_TRUE(sink->done());
  EXPECT_FALSE(has_staged(disk));
  disk->lose_power(random);
  verify(disk);
  Volume again(disk);
  EXPECT_EQ(read(again), content_of(awaited));
}

TEST_F(StagedCopy, IsCommittedOnlyOnceItIsAllSyncedAndThenNeedsNoSource) {
  draft->commit();
  fetch();
  EXPECT_FALSE(sink->next_request());
  int slices = 0;
  for (; sink->sync_staged(0s) != 0; ++slices) EXPECT_FALSE(sink->done());
  EXPECT_GE(slices, 3);
  ASSERT_TRUE(sink->done());
  disk->lose_power(random);
  verify(disk);
  EXPECT_EQ(run_ahead().index(), awaited);
}

TEST_F(StagedCopy, LeavesTheOldCheckpointWholeWhateverTheServerWrites) {
  fetch();
  {
    Volume volume = run_ahead();
    for (Index round = 0; round < 8; ++round) {
      volume.files().write(file, round * 4 * kMiB, content_of(round), {});
    }
  }
  sink.reset();
  verify(disk);
  disk->lose_power(random);
  verify(disk);
  EXPECT_EQ(Volume(disk).index(), awaited - 1);
}

TEST_F(StagedCopy, ThatItsSourceGivesUpIsReplacedByTheNext) {
  fetch();
  run_ahead().files().write(file, 0, content_of(0), {});
  draft = rewrite(*replica.volume, awaited + 1);
  draft->write();
  EXPECT_THROW(ask(), DecodeError);
  sink->restart();
  fetch();
  EXPECT_EQ(sink->staged().value().index, awaited + 1);
  draft->commit();
  finish();
  ASSERT_TRUE(sink->done());
  disk->lose_power(random);
  verify(disk);
  Volume volume(disk);
  EXPECT_EQ(read(volume), content_of(awaited + 1));
}

TEST_F(StagedCopy, IsNotTriedAgainAfterItsProcessHasDied) {
  draft->commit();
  fetch();
  sink.emplace(disk);
  fetch();
  EXPECT_TRUE(sink->done());
  EXPECT_FALSE(has_staged(disk));
}

// A layer that the stored manifest names must not be written over.
TEST_F(StagedCopy, IsFollowedByACommitThatKeepsTheSinksMap) {
  constexpr uint64_t kBlocks = 20'000;
  FileSystem& files = replica.volume->files();
  draft->commit();
  files.write(file, 0, Bytes(kBlocks * kBlockSize, 1), {});
  checkpoint(*replica.volume, awaited + 1);
  sink.reset();
  transfer(replica.disk, disk);
  for (uint64_t block = 0; block < kBlocks; block += 2) {
    files.punch_hole(file, block * kBlockSize, kBlockSize, {});
  }
  checkpoint(*replica.volume, awaited + 2);
  sink.emplace(disk);
  fetch();
  Volume volume = run_ahead();
  finish();
  const Manifest copied = require_manifest(disk);
  ASSERT_FALSE(copied.layers.value.each.empty());
  volume.files().write(file, 0, content_of(0), {});
  checkpoint(volume, awaited + 3);
  EXPECT_TRUE(load_used(disk, copied, kFiles));
  disk->lose_power(random);
  verify(disk);
}

TEST_F(StagedCopy, LetsAnotherWriterIntoARealFolder) {
  const TemporaryFolder folder;
  draft->commit();
  sink.emplace(folder.path());
  fetch();
  Volume volume(folder.path(), {}, kMiB, true);
  EXPECT_EQ(read(volume), content_of(awaited));
  EXPECT_FALSE(has_manifest(folder.path()));
  finish();
  EXPECT_EQ(read_committed(folder.path()).value().index, awaited);
}

TEST_F(StagedCopy, ADraftThatIsGivenUpCostsTheNextNeitherItsBlocksNorTheirWrites) {
  Volume& volume = *replica.volume;
  draft->commit();
  const Inode passing = volume.files().create(kRootInode, "passing", {.mode = S_IFREG}, {});
  volume.files().write(passing, 0, Bytes(40 * kMiB, 1), {});
  EXPECT_FALSE(rewrite(volume, awaited + 1)->write_unless([] { return true; }));
  volume.files().punch_hole(passing, 0, 40 * kMiB, {});
  int steps = 0;
  replica.disk->on_write_back = [&] { ++steps; };
  const std::atomic<bool> never = false;
  volume.hurry_while(never);
  checkpoint(volume, awaited + 2);
  EXPECT_LT(steps, 15);
  replica.disk->lose_power(random);
  verify(replica.disk);
  Volume again(replica.disk);
  EXPECT_EQ(read(again), content_of(awaited + 1));
}

}  // namespace
}  // namespace understudy::volume
