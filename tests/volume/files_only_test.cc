// An upgrade keeps a checkpoint's files where they are, and drops the rest.
#include "volume/files_only.h"

#include <gtest/gtest.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

TEST(FilesOnly, KeepsTheFilesAndLeavesOrphansForTheNextStart) {
  Replica replica(1, 200);
  FileSystem& before = replica.volume->files();
  before.hold(before.create_unnamed({.mode = S_IFREG}, {}));
  const auto draft = replica.volume->cut(9, {});
  draft->attach(3, 0, bytes_of("memory"));
  draft->write();
  draft->commit();
  const Usage usage = before.usage();
  replica.volume.reset();

  const uint64_t identity = files_identity(replica.disk, {});
  keep_files_only(replica.disk, {}, 1, {'n'});
  verify(replica.disk);
  EXPECT_EQ(files_identity(replica.disk, {}), identity);
  Volume after(replica.disk);
  EXPECT_EQ(after.index(), 1);
  EXPECT_EQ(after.note(), Bytes{'n'});
  EXPECT_TRUE(after.attachments().empty());
  EXPECT_EQ(after.files().usage().bytes, usage.bytes);
  EXPECT_EQ(after.files().usage().inodes, usage.inodes);
  after.files().free_orphans();
  EXPECT_LT(after.files().usage().inodes, usage.inodes);
}

TEST(FilesOnly, TheIdentityFollowsTheFilesAlone) {
  Replica replica(1, 50);
  const uint64_t first = files_identity(replica.disk, {});
  replica.volume->files().set_limit(kGiB);
  replica.advance(0);
  EXPECT_EQ(files_identity(replica.disk, {}), first);
  add_random_file(replica, 1);
  EXPECT_NE(files_identity(replica.disk, {}), first);
}

}  // namespace
}  // namespace understudy::volume
