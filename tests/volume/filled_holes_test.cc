#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/temporary_folder.h"
#include "volume/builder.h"

namespace understudy::volume {
namespace {

TEST(FilledHoles, AreSearchedAShareAtATime) {
  constexpr int64_t kEnd = 64 * kMiB;
  const TemporaryFolder folder;
  Builder builder(folder / "volume");
  FileSystem& files = builder.files();
  const Inode file = files.create(kRootInode, "sparse", {.mode = S_IFREG}, {});
  ASSERT_EQ(files.write(file, kEnd + kMiB, bytes_of("x"), std::nullopt), 1);
  for (int64_t at = 0; at < kEnd; at += kMiB) {
    files.take_snapshot({kRootInode}, {kByCommand}, {});
    ASSERT_EQ(files.write(file, at, Bytes(kMiB, 1), std::nullopt), kMiB);
  }
  const Inode first = file | tag_for(0);
  const Inode later = file | tag_for(40);
  EXPECT_EQ(files.seek_data(first, 0), kEnd + kMiB);
  EXPECT_EQ(files.seek_data(first, 0, 8 * kMiB), 8 * kMiB);
  EXPECT_EQ(files.seek_data(first, kEnd - kMiB, 8 * kMiB), kEnd + kMiB);
  EXPECT_GT(files.seek_data(first, 5, 1), 5);
  EXPECT_EQ(files.seek_hole(later, 0), 40 * kMiB);
  EXPECT_EQ(files.seek_hole(later, 0, 8 * kMiB), 8 * kMiB);
  EXPECT_EQ(files.seek_hole(file, 0), kEnd);
  EXPECT_EQ(files.seek_hole(file, 0, 8 * kMiB), 8 * kMiB);
}

}  // namespace
}  // namespace understudy::volume
