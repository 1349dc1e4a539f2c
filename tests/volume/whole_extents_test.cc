#include "volume/whole_extents.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include "base/temporary_folder.h"
#include "volume/disk.h"
#include "volume/inode.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kSize = 64 * kMiB;
constexpr uint64_t kGap = 8 * kMiB;  // Between the blocks that stay.

class OnBtrfs : public testing::Test {
 protected:
  void SetUp() override {
    // The mount then goes with this process, however it ends.
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0)
      GTEST_SKIP() << "needs root";
    const std::string script = fmt::format(
        "cd {} && truncate -s 1G image && mkfs.btrfs -q -d {} image >/dev/null && mkdir disk && "
        "mount -o loop image disk",
        top.path().string(), profile);
    if (std::system(script.c_str()) != 0) GTEST_SKIP() << "needs btrfs and a loop device";
    empty = free_bytes();
  }

  void TearDown() override { umount2(disk.c_str(), MNT_DETACH); }

  uint64_t free_bytes() const {
    // The first frees the extents, and the second lets them be used again.
    for (int i = 0; i < 2; ++i) syncfs(open_file(disk, O_RDONLY).get());
    return std::filesystem::space(disk).available;
  }

  // Three times over, as a server that stores files and deletes most of them.
  void expect_freed_room_to_return() {
    const std::unique_ptr<DiskFile> file = Folder(disk)->open("files", Access::kWrite);
    for (uint64_t round = 1; round <= 3; ++round) {
      const uint64_t kept = round * kBlockSize;
      for (uint64_t at = 0; at < kSize; at += kGap)
        file->write(Bytes(kGap - kept + kBlockSize, round), at + kept - kBlockSize);
      file->sync();
      for (uint64_t at = 0; at < kSize; at += kGap) {
        ASSERT_TRUE(file->punch_hole(at + kept, kGap - kept));
        EXPECT_TRUE(file->is_hole(at + kept, kGap - kept));
      }
    }
    EXPECT_LT(empty - free_bytes(), kSize / 4);
    Bytes blocks(3 * kBlockSize);
    file->read(blocks, kSize - kGap);
    for (uint64_t block = 0; block < 3; ++block) EXPECT_EQ(blocks[block * kBlockSize], block + 1);
  }

  bool is_written_in_place() const {
    int flags = 0;
    ioctl(open_file(disk / "files", O_RDONLY).get(), FS_IOC_GETFLAGS, &flags);
    return (flags & FS_NOCOW_FL) != 0;
  }

  const char* profile = "single";
  TemporaryFolder top;
  Path disk = top.path() / "disk";
  uint64_t empty = 0;
};

TEST_F(OnBtrfs, ANewStoreReturnsWhatItFrees) {
  expect_freed_room_to_return();
}

TEST_F(OnBtrfs, SoDoesOneInAFolderThatCompressesOrNeverDoes) {
  for (int flags : {FS_COMPR_FL, FS_NOCOMP_FL}) {
    std::filesystem::remove(disk / "files");
    ASSERT_EQ(ioctl(open_file(disk, O_RDONLY).get(), FS_IOC_SETFLAGS, &flags), 0);
    Folder(disk)->open("files", Access::kWrite);
    EXPECT_TRUE(is_written_in_place());
  }
}

TEST_F(OnBtrfs, SoDoesAFarCopy) {
  keep_self_repair(disk);
  expect_freed_room_to_return();
}

// journal/bugs/btrfs-syncs-a-whole-store-at-once.md
TEST_F(OnBtrfs, ASyncOfOneRangeLeavesTheRestWaiting) {
  const std::unique_ptr<DiskFile> file = Folder(disk)->open("files", Access::kWrite);
  file->write(Bytes(kGap, 1), 0);
  file->sync(0, kMiB);
  alignas(fiemap) std::array<uint8_t, sizeof(fiemap) + sizeof(fiemap_extent)> room{};
  auto* const map = reinterpret_cast<fiemap*>(room.data());
  map->fm_start = kGap - kBlockSize;
  map->fm_length = kBlockSize;
  map->fm_extent_count = 1;
  ASSERT_EQ(ioctl(open_file(disk / "files", O_RDONLY).get(), FS_IOC_FIEMAP, map), 0);
  ASSERT_EQ(map->fm_mapped_extents, 1);
  const bool end_waits = (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_DELALLOC) != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(end_waits), "end_waits");
}

class OnBtrfsWithTwoCopies : public OnBtrfs {
 protected:
  OnBtrfsWithTwoCopies() { profile = "dup"; }
};

TEST_F(OnBtrfsWithTwoCopies, AFarCopyKeepsItsChecksumsAndIsNotCopiedWhenPromoted) {
  keep_self_repair(disk);
  Folder(disk)->open("files", Access::kWrite)->write(Bytes(kMiB, 1), 0);
  make_extents_whole(disk);
  EXPECT_FALSE(is_written_in_place());
}

TEST_F(OnBtrfs, AnOlderStoreIsCopiedOnceAndThenDoesToo) {
  Bytes content(kSize + kBlockSize, 7);
  replace_file(disk / "files", content);
  ASSERT_TRUE(Folder(disk)->open("files", Access::kWrite)->punch_hole(kBlockSize, kSize - kGap));
  content = read_file(disk / "files");
  replace_file(disk / "files.copy", bytes_of("what a crash has left"));
  make_extents_whole(disk);
  EXPECT_TRUE(read_file(disk / "files") == content);
  EXPECT_LT(empty - free_bytes(), kSize / 4);
  std::filesystem::create_hard_link(disk / "files", disk / "same");
  make_extents_whole(disk);
  EXPECT_TRUE(equivalent(disk / "files", disk / "same"));
  expect_freed_room_to_return();
}

}  // namespace
}  // namespace understudy::volume
