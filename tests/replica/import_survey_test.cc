#include "replica/process/import_survey.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/temporary_folder.h"

namespace understudy::replica {
namespace {

// The page is dirty before each store, as those of a busy database are.
void expect_a_store_to_show(const Path& folder) {
  const Path name = folder / "accounts";
  replace_file(name, Bytes(4096));
  const Fd file = open_file(name, O_RDWR);
  auto* page =
      static_cast<volatile char*>(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file.get(), 0));
  const config::Server server{.data = {folder}};
  *page = 1;
  const ImportSurvey before = survey_for_import(server);
  before.flush();
  EXPECT_EQ(survey_for_import(server).changed_since(before), "");
  *page = 2;
  const ImportSurvey after = survey_for_import(server);
  EXPECT_EQ(after.changed_since(before), name);
  munmap(const_cast<char*>(page), 4096);
}

TEST(ImportSurvey, ShowsAStoreThroughAMapping) {
  const TemporaryFolder on_disk;
  expect_a_store_to_show(on_disk.path());
  std::string in_memory = "/dev/shm/understudy-XXXXXX";
  ASSERT_NE(mkdtemp(in_memory.data()), nullptr);
  expect_a_store_to_show(in_memory);
  std::filesystem::remove_all(in_memory);
}

TEST(ImportSurvey, TwoThatFailedDoNotShowThatNothingChanged) {
  const TemporaryFolder folder;
  const config::Server server{.data = {folder.path() / "gone"}};
  EXPECT_NE(survey_for_import(server).changed_since(survey_for_import(server)), "");
}

TEST(ImportSurvey, FindsRecordsThatGoByInodeNumber) {
  for (const char* name : {"file_ntacls.tdb", "xattr.tdb", "share/.streams/00/01"}) {
    const TemporaryFolder folder;
    const auto check = [&] {
      require_no_use_of_inode_numbers(survey_for_import({.data = {folder.path()}}));
    };
    replace_file(folder.path() / "passdb.tdb", {});
    check();
    create_directories((folder.path() / name).parent_path());
    replace_file(folder.path() / name, {});
    EXPECT_THAT(check, testing::ThrowsMessage<Error>(testing::HasSubstr("acl_xattr")));
  }
}

TEST(ImportSurvey, FindsSuchRecordsUnderTheNamesThatSambasConfigurationGivesThem) {
  for (const char* setting : {"xattr_tdb:file", "POSIX : eadb", "streams_depot:directory"}) {
    const TemporaryFolder folder;
    const Path main = folder.path() / "smb.conf", part = folder.path() / "part.conf";
    const Path data = folder.path() / "data";
    config::Server server{.data = {data}};
    server.command = {"/usr/sbin/smbd", "-F", "-s", main};
    const auto check = [&] { require_no_use_of_inode_numbers(survey_for_import(server)); };
    create_directory(data);
    replace_file(data / "lists", {});
    replace_file(main, bytes_of(fmt::format("include = {}\ninclude = {}\n; {} = {}/lists\n",
                                            main.string(), part.string(), setting, data.string())));
    check();
    replace_file(part, bytes_of(fmt::format("  {} = {}/lists \n", setting, data.string())));
    EXPECT_THAT(check, testing::ThrowsMessage<Error>(testing::HasSubstr("data/lists")));
  }
}

}  // namespace
}  // namespace understudy::replica
