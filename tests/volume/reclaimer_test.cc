// Freed space goes back to the file system, and never a block that anything still needs.
#include <gtest/gtest.h>

#include <thread>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

// More than it takes to forget what was written.
constexpr int kQuietTicks = 120;

void rest(Volume& volume) {
  for (int i = 0; i < kQuietTicks; ++i) volume.write_back();
}

void checkpoint(Volume& volume) {
  const auto draft = volume.cut(1, {});
  draft->write();
  draft->commit();
}

Inode add_file(Volume& volume, const std::string& name, size_t size, uint8_t value) {
  const Inode file = volume.files().create(kRootInode, name, {.mode = S_IFREG}, {});
  volume.files().write(file, 0, Bytes(size, value), {});
  return file;
}

class OnARealDisk : public testing::Test {
 protected:
  OnARealDisk() {
    create(path_, {}, 0, {});
    volume_.emplace(path_);
  }

  uint64_t taken() const { return Folder(path_)->open("files", Access::kRead)->allocated(); }

  const TemporaryFolder folder_;
  const Path path_ = folder_ / "volume";
  std::optional<Volume> volume_;
};

TEST_F(OnARealDisk, DeletedFilesGiveTheirSpaceBackOnceNoCheckpointHoldsThem) {
  for (int i = 0; i < 8; ++i) add_file(*volume_, std::to_string(i), 8 * kMiB, i);
  checkpoint(*volume_);
  for (int i = 0; i < 7; ++i) volume_->files().unlink(kRootInode, std::to_string(i), {});
  rest(*volume_);
  EXPECT_GE(taken(), 64 * kMiB);
  checkpoint(*volume_);
  rest(*volume_);
  EXPECT_LT(taken(), 25 * kMiB);
  verify(path_);
}

TEST_F(OnARealDisk, AWriteDuringTheCheckpointHoldsNoSpaceBack) {
  add_file(*volume_, "deleted", 64 * kMiB, 1);
  checkpoint(*volume_);
  volume_->files().unlink(kRootInode, "deleted", {});
  const auto draft = volume_->cut(2, {});
  const Inode late = add_file(*volume_, "late", kMiB, 2);
  draft->write();
  draft->commit();
  rest(*volume_);
  EXPECT_LT(taken(), 25 * kMiB);
  Bytes found(kMiB);
  volume_->files().read(late, 0, found);
  EXPECT_TRUE(found == Bytes(kMiB, 2));
}

TEST_F(OnARealDisk, ACheckpointInTheMiddleOfThePunchingHoldsNoSpaceBack) {
  add_file(*volume_, "low", 64 * kMiB, 1);
  add_file(*volume_, "high", 40 * kMiB, 2);
  checkpoint(*volume_);
  volume_->files().unlink(kRootInode, "low", {});
  checkpoint(*volume_);
  for (int i = 0; i < kQuietTicks && taken() > 100 * kMiB; ++i) volume_->write_back();
  volume_->files().unlink(kRootInode, "high", {});
  checkpoint(*volume_);
  rest(*volume_);
  EXPECT_LT(taken(), 25 * kMiB);
}

TEST_F(OnARealDisk, WritesThatACrashLostGiveTheirSpaceBack) {
  add_file(*volume_, "lost", 40 * kMiB, 1);
  volume_.emplace(path_);
  rest(*volume_);
  EXPECT_LT(taken(), 17 * kMiB);
}

TEST_F(OnARealDisk, AnUnfinishedImageIsFreedWithoutARuntime) {
  const auto attach = [this](Index index, size_t size) {
    auto draft = volume_->cut(index, {});
    draft->attach(0, 0, Bytes(size, index));
    draft->write();
    return draft;
  };
  attach(1, 4 * kMiB)->commit();
  attach(2, kMiB)->commit();
  attach(3, 8 * kMiB);
  volume_.reset();
  free_unused_attachments(path_);
  EXPECT_LT(Folder(path_)->open("attachments", Access::kRead)->allocated(), 2 * kMiB);
  verify(path_);
  EXPECT_EQ(Volume(path_).read_attachment(0), Bytes(kMiB, 2));
}

TEST_F(OnARealDisk, ABusyServerKeepsTheSpaceThatItReuses) {
  const Inode file = add_file(*volume_, "busy", 20 * kMiB, 0);
  for (uint8_t round = 1; round < 6; ++round) {
    volume_->files().write(file, 0, Bytes(20 * kMiB, round), {});
    const uint64_t before = taken();
    checkpoint(*volume_);
    for (int i = 0; i < 30; ++i) volume_->write_back();
    EXPECT_GE(taken(), before);
  }
}

TEST(Reclaiming, SparesWhatWasWrittenSinceTheCheckpointAndSurvivesPowerLoss) {
  std::mt19937_64 random(1);
  Replica replica(1, 100);
  const Inode filler = replica.volume->files().create_unnamed({.mode = S_IFREG}, {});
  replica.volume->files().hold(filler);
  replica.volume->files().write(filler, 0, Bytes(40 * kMiB, 1), {});
  replica.volume->files().release(filler);
  checkpoint(*replica.volume);
  const Inode fresh = add_file(*replica.volume, "fresh", 10 * kMiB, 7);
  rest(*replica.volume);
  EXPECT_LT(replica.disk->open("files", Access::kRead)->allocated(), 30 * kMiB);
  Bytes found(10 * kMiB);
  replica.volume->files().read(fresh, 0, found);
  EXPECT_TRUE(found == Bytes(10 * kMiB, 7));
  replica.disk->lose_power(random);
  EXPECT_NO_THROW(verify(replica.disk));
}

TEST(Space, LendsNoStretchThatIsInUseAndAllocatesFromNoneThatIsLent) {
  Space space{Bitmap()};
  const auto first_cut = space.last_committed();
  EXPECT_TRUE(space.with_stretch(*first_cut, 0,
                                 [&] { EXPECT_GE(space.allocate(), Space::kStretchBlocks); }));
  EXPECT_FALSE(space.with_stretch(*first_cut, 1, [] { ADD_FAILURE(); }));
  EXPECT_TRUE(space.with_stretch(*first_cut, 2, [] {}));
  space.cut();
  space.commit_cut({});
  EXPECT_EQ(space.allocate(), 1);
  EXPECT_FALSE(space.with_stretch(*first_cut, 5, [] { ADD_FAILURE(); }));
  EXPECT_FALSE(space.with_stretch(*space.last_committed(), 0, [] { ADD_FAILURE(); }));
  EXPECT_TRUE(space.with_stretch(*space.last_committed(), 5, [] {}));
}

}  // namespace
}  // namespace understudy::volume
