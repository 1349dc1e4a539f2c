#include <gtest/gtest.h>
#include <sys/stat.h>

#include <ctime>

#include "base/temporary_folder.h"
#include "volume/builder.h"

namespace understudy::volume {
namespace {

TEST(FilledHoles, ArePassedSoonerThanTheyWereFilled) {
  constexpr uint64_t kSnapshots = 512;
  constexpr uint64_t kEnd = kSnapshots * kMiB;
  const TemporaryFolder folder;
  Builder builder(folder / "volume");
  FileSystem& files = builder.files();
  const Inode file = files.create(kRootInode, "sparse", {.mode = S_IFREG}, {});
  ASSERT_EQ(files.write(file, kEnd, bytes_of("x"), std::nullopt), 1);
  const std::clock_t began = std::clock();
  for (uint64_t at = 0; at < kEnd; at += kMiB) {
    files.take_snapshot({kRootInode}, {kByCommand}, {});
    ASSERT_EQ(builder.reserve(file, {at, kMiB}), 0);
  }
  const std::clock_t filled = std::clock();
  EXPECT_EQ(files.seek_data(file | tag_for(0), 0), kEnd);
  EXPECT_LT(std::clock() - filled, 2 * (filled - began));
}

}  // namespace
}  // namespace understudy::volume
