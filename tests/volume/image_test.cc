// Nothing in an image is dropped in silence.
#include "volume/image.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class Image : public testing::Test {
 protected:
  Image() {
    fs::create_directories(host / "inner");
    replace_file(host / "inner/file", bytes_of("inner"));
    replace_file(host / "file", bytes_of("outer"));
  }

  // The folder's name is lost, and so it is rescued whole.
  static void rescue(const Path& from, const std::string& name, const Path& to) {
    Bytes stored = read_file(from / "files");
    for (size_t at = 0; (at = text_of(stored).find(name, at)) != std::string::npos;) stored[at] = 0;
    write_at(open_file(from / "files", O_WRONLY).get(), stored, 0);
    clone(CommittedFiles(from).files(), {"/"}, to, 0, {}, OnDamage::kSkip);
  }

  Restored restore_with(const std::vector<std::string>& data) {
    return restore(CommittedFiles(image).files(), data, group, 1, {});
  }

  TemporaryFolder folder;
  Path host = folder / "host";
  Path image = folder / "image";
  Path group = folder / "group";
};

TEST_F(Image, ARestoreNamesWhatDataLacks) {
  create(image, {{host, "/srv/one"}, {host, "/srv/two"}, {host, "/var/lib/three"}}, 0, {});
  EXPECT_THAT(restore_with({"/srv", "/var/lib/three/"}).left_out, IsEmpty());
  EXPECT_THAT(restore_with({"/srv/one/inner"}).left_out,
              ElementsAre("/srv/one/file", "/srv/two", "/var/lib/three"));
}

TEST_F(Image, RescuedFilesCountForNoLimit) {
  replace_file(host / "inner/file", Bytes(kMiB, 'x'));
  create(image, {{host / "inner", "/srv/one"}, {host / "inner", std::string(kRescuedRoot)}}, 0, {});
  restore_with({"/srv/one"});
  CommittedFiles restored(group);
  EXPECT_GT(restored.files().usage().bytes, 2 * kMiB);
  EXPECT_THAT(bytes_without_rescued_files(restored.files()),
              testing::AllOf(testing::Gt(kMiB), testing::Lt(3 * kMiB / 2)));
}

TEST_F(Image, APartOfAFolderIsNotRestoredAsTheWhole) {
  create(folder / "disk", {{host, "/srv/one"}}, 1, {});
  clone(CommittedFiles(folder / "disk").files(), {"/srv/one/inner"}, image, 0, {});
  EXPECT_THROW(restore_with({"/srv/one"}), Error);
  EXPECT_THROW(restore_with({"/srv"}), Error);
  EXPECT_EQ(restore_with({"/srv/one/inner"}).copied.bytes, 5);
}

TEST_F(Image, OneThatHasLostADataFolderGivesAllTheRest) {
  create(folder / "disk", {{host, "/one/lost"}, {host, "/one/its-neighbour"}, {host, "/two"}}, 1,
         {});
  Bytes stored = read_file(folder / "disk/files");
  for (size_t at = 0; (at = text_of(stored).find("its-neighbour", at + 1)) != std::string::npos;) {
    if (stored[at - 1] != '/') stored[at] = 0;
  }
  replace_file(folder / "disk/files", stored);
  clone(CommittedFiles(folder / "disk").files(), {"/"}, image, 0, {}, OnDamage::kSkip);
  EXPECT_EQ(restore_with({"/one/lost", "/two"}).copied.bytes, 6 * 5);
}

TEST_F(Image, ARescuedSnapshotHasItsNamelessFiles) {
  Replica replica(1);
  FileSystem& files = replica.volume->files();
  const Inode top = files.create(kRootInode, "top", {.mode = S_IFDIR}, {});
  const Inode file = files.create(top, "its-lost-name", {.mode = S_IFREG}, {});
  files.write(file, 0, bytes_of("then"), {});
  files.take_snapshot({top}, {kByCommand}, {});
  files.write(file, 0, bytes_of("and now"), {});
  replica.advance(0);
  Bytes& stored = replica.disk->content("files");
  stored.at(text_of(stored).find("its-lost-name")) = 0;
  CommittedFiles last(replica.disk);
  last.files().show(last.files().history().snapshots.begin()->first);
  EXPECT_EQ(clone(last.files(), {"/top"}, image, 0, {}, OnDamage::kSkip).bytes, 4);
}

TEST_F(Image, RescuedFilesOutlastARestoreAndASecondRescue) {
  create(folder / "disk", {{host, "/one/first-name"}, {host, "/two/second-name"}}, 1, {});
  rescue(folder / "disk", "first-name", image);
  const Restored restored = restore_with({"/two/second-name"});
  EXPECT_THAT(restored.rescued, ElementsAre("/lost+found"));
  EXPECT_THAT(rescued_folders(CommittedFiles(group).files()), ElementsAre("/lost+found"));

  rescue(group, "second-name", folder / "again");
  CommittedFiles again(folder / "again");
  const std::vector<std::string> rescued = rescued_folders(again.files());
  ASSERT_THAT(rescued, ElementsAre("/lost+found", "/lost+found.2"));
  EXPECT_EQ(export_tree(again.files(), rescued, folder / "out").bytes, 4 * 5);
}

TEST_F(Image, FilesThatShareBlocksStillDoAndKeepTheirOwnContent) {
  std::mt19937 random(1);
  Replica source(1);
  FileSystem& files = source.volume->files();
  constexpr uint64_t kBlocks = 600;
  std::vector<Inode> all{add_random_file(source, kBlocks * kBlockSize + 100)};
  const uint64_t size = files.attributes(all.front()).size;
  for (const char* name : {"a", "copy", "more", "other", "yet another"}) {
    const Inode file = files.create(kRootInode, name, {.mode = S_IFREG}, {});
    ASSERT_EQ(files.share({all[random() % all.size()]}, {file}, kBlocks + 1, size, {}), 0);
    all.push_back(file);
    const uint64_t count = 1 + random() % 99;
    ASSERT_EQ(files.share({file, random() % 200}, {file, 300 + random() % 200}, count, 0, {}), 0);
    files.write(file, random() % size, Bytes(10, 1), {});
    files.punch_hole(file, random() % size, 3 * kBlockSize, {});
  }
  clone(files, {"/"}, image, 0, {});
  verify(image);
  CommittedFiles copied(image);
  EXPECT_LT(copied.files().usage().bytes, 2 * size);
  for (const Inode file : all) {
    Bytes original(2 * size), copy(2 * size);
    EXPECT_EQ(copied.files().read(file, 0, copy), files.read(file, 0, original));
    EXPECT_TRUE(copy == original);
    EXPECT_EQ(copied.files().attributes(file).blocks, files.attributes(file).blocks);
  }
}

TEST_F(Image, QuotasOutlastARestoreEvenIfTheyAreExceeded) {
  create(folder / "disk", {{host, "/srv"}}, 1, {});
  CommittedFiles disk(folder / "disk");
  const auto inner_of = [](FileSystem& files) {
    return files.lookup(files.lookup(kRootInode, "srv"), "inner");
  };
  const Amount none{};
  const Amount some{.blocks = 7, .files = 9};
  disk.files().limit_each_user(some);
  disk.files().limit_user(getuid(), none);
  disk.files().limit_folder(inner_of(disk.files()), none, "/srv/inner");
  clone(disk.files(), {"/srv"}, image, 0, {});
  EXPECT_EQ(restore_with({"/srv"}).copied.bytes, 10);

  CommittedFiles restored(group);
  const Quotas& quotas = restored.files().quotas();
  EXPECT_EQ(quotas.each_user, some);
  EXPECT_EQ(quotas.of_user(getuid()).limit, none);
  ASSERT_TRUE(quotas.folders.contains(inner_of(restored.files())));
  EXPECT_EQ(quotas.folders.at(inner_of(restored.files())).quota.limit, none);
}

}  // namespace
}  // namespace understudy::volume
