// What a file handle is made of outlasts an image and an upgrade: the key, the inode's number and
// its time of birth.
#include "volume/handle_key.h"

#include <gtest/gtest.h>

#include "tests/volume/support.h"
#include "volume/builder.h"
#include "volume/files_only.h"

namespace understudy::volume {
namespace {

constexpr HandleKey kKey{1, 2, 3, 200};

class Handles : public testing::Test {
 protected:
  Handles() {
    Builder builder(original);
    FileSystem& files = builder.files();
    const Inode share = files.create(kRootInode, "share", {.mode = S_IFDIR}, {});
    left_out = files.create(kRootInode, "other", {.mode = S_IFREG}, {});
    for (int i = 0; i < 200; ++i) {
      const std::string name = std::to_string(i);
      const Inode inode = files.create(share, name, {.mode = S_IFREG}, Duration(i));
      if (i % 3 == 1) {
        files.unlink(share, name, {});
        last_removed = inode;
      } else {
        kept[name] = {inode, Duration(i)};
      }
    }
    EXPECT_EQ(recorded_handle_key(files), std::nullopt);
    EXPECT_EQ(record_handle_key(files, kKey), 0);
    builder.commit(1, {});
  }

  void expect_kept(FileSystem& files) {
    EXPECT_EQ(recorded_handle_key(files), kKey);
    for (const auto& [name, identity] : kept) {
      const Inode inode = files.lookup(files.lookup(kRootInode, "share"), name);
      ASSERT_EQ(inode, identity.first) << name;
      EXPECT_EQ(files.attributes(inode).born, identity.second) << name;
    }
    EXPECT_FALSE(files.exists(last_removed));
  }

  TemporaryFolder folder;
  Path original = folder / "original";
  std::map<std::string, std::pair<Inode, FileTime>> kept;
  Inode left_out = 0;
  Inode last_removed = 0;
};

TEST_F(Handles, OutlastAnImage) {
  clone(CommittedFiles(original).files(), {"/share"}, folder / "image", 1, {});
  Volume image(folder / "image");
  expect_kept(image.files());
  EXPECT_FALSE(image.files().exists(left_out));
  EXPECT_GT(image.files().create(kRootInode, "new", {.mode = S_IFREG}, {}), last_removed);
}

TEST_F(Handles, OutlastAnUpgrade) {
  keep_files_only(original, {}, 2, {});
  expect_kept(CommittedFiles(original).files());
}

TEST_F(Handles, AnyNumberMayBeAskedAbout) {
  CommittedFiles committed(original);
  EXPECT_TRUE(committed.files().exists(left_out));
  for (const Inode inode : {Inode{0}, last_removed + 1, Inode{1} << 47, ~Inode{0}}) {
    EXPECT_FALSE(committed.files().exists(inode)) << inode;
  }
}

}  // namespace
}  // namespace understudy::volume
