#include "volume/scratch.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/volume/support.h"
#include "volume/builder.h"

namespace understudy::volume {
namespace {

TEST(Scratch, ADeepFolderIsChosenByOnePathAndCopiedWithoutItsPipes) {
  constexpr uint64_t kDepth = 100;
  const TemporaryFolder folder;
  Builder builder(folder / "volume");
  FileSystem& files = builder.files();
  Inode at = kRootInode;
  for (const char* name : {".scratch", "tmp"}) at = files.create(at, name, {.mode = S_IFDIR}, {});
  for (uint64_t depth = 0; depth < kDepth; ++depth) {
    at = files.create(at, "deep", {.mode = S_IFDIR}, {});
    files.create(at, "file", {.mode = S_IFREG}, {});
    files.create(at, "pipe", {.mode = S_IFIFO}, {});
  }
  const std::vector<std::string> paths = own_scratch_paths(files, true);
  EXPECT_THAT(paths, testing::ElementsAre("/.scratch/tmp/deep"));
  EXPECT_EQ(clone(files, paths, folder / "image", 0, {}, OnDamage::kThrow).files, 2 * kDepth);
}

}  // namespace
}  // namespace understudy::volume
