// The volume knows which of its directories are the server's data folders.
#include "volume/data_folders.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/volume/support.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

using testing::ElementsAre;
using testing::Optional;

class DataFoldersTest : public testing::Test {
 protected:
  // As an earlier release left it: an import of /srv/app/db, and /srv/new added to `data` later.
  void make_unrecorded() {
    const Inode srv = make(kRootInode, "srv");
    const Inode db = make(make(srv, "app"), "db");
    files_.change(db, {.accessed = 1s}, 2s);
    make(db, "tables");
    const Inode added = make(srv, "new");
    make(added, "folder");
    files_.create(added, "file", {.mode = S_IFREG}, 3s);
    make(make(kRootInode, kScratchRoot.substr(1)), "tmp");
  }

  Inode make(Inode parent, std::string_view name) {
    return files_.create(parent, name, {.mode = S_IFDIR | 0755}, 2s);
  }

  DataFolders folders_of_clone(const std::vector<std::string>& paths) {
    const auto disk = std::make_shared<SimulatedDisk>();
    clone(files_, paths, disk, 1, {});
    return data_folders(CommittedFiles(disk).files());
  }

  Volume volume_{blank_disk()};
  FileSystem& files_ = volume_.files();
};

TEST_F(DataFoldersTest, AnImportRecordsThem) {
  const TemporaryFolder host;
  const auto disk = std::make_shared<SimulatedDisk>();
  create(disk, {{host.path(), "/srv/one/"}, {host.path(), "/home"}}, 1, {});
  EXPECT_THAT(recorded_data_folders(CommittedFiles(disk).files()),
              Optional(ElementsAre("/home", "/srv/one")));
}

TEST_F(DataFoldersTest, WithoutARecordTheyAreToldFromTheWayToThem) {
  make_unrecorded();
  EXPECT_EQ(recorded_data_folders(files_), std::nullopt);
  EXPECT_THAT(data_folders(files_), ElementsAre("/srv/app/db", "/srv/new"));
  EXPECT_THAT(folders_of_clone({"/srv"}), ElementsAre("/srv/app/db", "/srv/new"));
}

TEST_F(DataFoldersTest, OneInWhichTheServerHasMadeOnlyFoldersIsNoWay) {
  const Inode added = make(make(kRootInode, "srv"), "new");
  const Inode home = files_.create(added, "home", {.mode = S_IFDIR | 0755}, 3s);
  files_.create(home, "alice", {.mode = S_IFDIR | 0755}, 3s);
  EXPECT_THAT(data_folders(files_), ElementsAre("/srv/new"));
}

TEST_F(DataFoldersTest, ACloneRecordsWhatItHasOfThem) {
  make_unrecorded();
  ASSERT_EQ(record_data_folders(files_, {"/srv/new"}), 0);
  EXPECT_THAT(folders_of_clone({"/srv"}), ElementsAre("/srv/new"));
  EXPECT_THAT(folders_of_clone({"/srv/new/folder", "/srv/app"}), ElementsAre("/srv/new/folder"));
}

}  // namespace
}  // namespace understudy::volume
