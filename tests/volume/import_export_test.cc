// A tree comes out of the volume as it went in.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <future>
#include <random>

#include "tests/volume/support.h"
#include "volume/builder.h"

namespace {
std::atomic<int> holes_sought = 0;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" off_t lseek(int fd, off_t offset, int whence) noexcept {
  if (whence == SEEK_HOLE) ++holes_sought;
  return ::syscall(SYS_lseek, fd, offset, whence);
}

namespace understudy::volume {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::map<Path, std::string> describe(const Path& root) {
  std::map<Path, std::string> tree;
  for (const Path& path : std::vector<Path>(fs::recursive_directory_iterator(root), {})) {
    struct stat status {};
    must(::lstat(path.c_str(), &status), "lstat");
    std::array<char, 16> xattr{};
    ::lgetxattr(path.c_str(), "user.colour", xattr.data(), xattr.size() - 1);
    std::string& text = tree[path.lexically_relative(root)];
    text = fmt::format("{:o} {} {} {}.{} {} ", status.st_mode, status.st_uid, status.st_nlink,
                       status.st_mtim.tv_sec, status.st_mtim.tv_nsec, xattr.data());
    if (S_ISREG(status.st_mode)) text += text_of(read_file(path));
    if (S_ISLNK(status.st_mode)) text += fs::read_symlink(path);
  }
  return tree;
}

class ImportExport : public testing::Test {
 protected:
  ImportExport() {
    fs::create_directories(data / "inner/empty");
    replace_file(data / "inner/file", Bytes(kMiB + 5, 'x'), 0640);
    replace_file(data / "odd\nname", {}, 0400);
    write_at(open_file(data / "sparse", O_WRONLY | O_CREAT).get(), bytes_of("end"), 16 * kMiB);
    fs::create_hard_link(data / "inner/file", data / "again");
    fs::create_symlink("../nowhere", data / "inner/link");
    ::mkfifo((data / "fifo").c_str(), 0600);
    ::setxattr((data / "inner").c_str(), "user.colour", "red", 3, 0);
  }

  TemporaryFolder folder;
  Path data = folder / "data";
  Path volume = folder / "state/volume";
};

TEST_F(ImportExport, RoundTripsThroughATransfer) {
  const Copied in =
      create(volume, {{data, "/srv/share"}, {data / "inner", "/srv/share/inner"}}, 1, {7});
  EXPECT_LT(in.bytes, 2 * kMiB);
  EXPECT_EQ(read_committed(volume)->note, Bytes{7});
  {
    Sink sink(folder / "copy");
    transfer(volume, sink);
  }
  const Copied out =
      export_tree(folder / "copy", {"/srv/share/inner", "/srv/share"}, folder / "out");
  EXPECT_EQ(out.files, in.files);
  EXPECT_LT(out.bytes, 2 * kMiB);
  EXPECT_TRUE(describe(folder / "out/srv/share") == describe(data));
}

// More of everything than is under way at once.
TEST_F(ImportExport, KeepsAndCountsManyFilesOfAllSizes) {
  std::mt19937_64 random(1);
  std::vector<Path> folders{data};
  for (int i = 0; i < 3000; ++i) {
    const Path path = folders[random() % folders.size()] / std::to_string(i);
    if (i % 50 == 0) {
      fs::create_directory(folders.emplace_back(path));
      continue;
    }
    Bytes content(random() % (i % 500 == 1 ? 7 * kMiB : i % 10 == 1 ? 20'000 : 1), i);
    for (size_t at = 0; at < content.size(); at += 1000) content[at] = random();
    write_at(open_file(path, O_WRONLY | O_CREAT).get(), content, 0);
    if (i % 70 == 1) fs::create_hard_link(path, data / fmt::format("link{}", i));
  }
  const auto expected = describe(data);
  const uint64_t files = create(volume, {{data, "/a"}}, 1, {}).files;
  EXPECT_EQ(files, expected.size() + 1 - 44);  // The further names do not count.
  const Follower follower;
  const Copied out = export_tree(CommittedFiles(volume).files(), {"/a"}, folder / "out",
                                 OnDamage::kThrow, follower);
  EXPECT_EQ(out.files, files);
  EXPECT_EQ(follower.tally->bytes, out.bytes);
  EXPECT_TRUE(describe(folder / "out/a") == expected);
}

TEST_F(ImportExport, AFileThatIsSlowToReadHoldsUpNoOther) {
  std::promise<void> other_began;
  std::once_flag once;
  const auto inspect = [&](const std::string& path, ByteView piece) {
    if (path.ends_with("/sparse")) std::call_once(once, [&] { other_began.set_value(); });
    if (!path.ends_with("/again") || !piece.empty()) return;
    EXPECT_EQ(other_began.get_future().wait_for(60s), std::future_status::ready);
  };
  create(volume, {{data, "/a", inspect}}, 1, {});
}

TEST_F(ImportExport, ARefusalOnAnyThreadCommitsNothing) {
  const auto inspect = [](const std::string&, ByteView piece) {
    if (text_of(piece).ends_with("end")) throw Error("refused");
  };
  EXPECT_THROW(create(volume, {{data, "/a", inspect}}, 1, {}), Error);
  EXPECT_FALSE(read_committed(volume));
}

TEST_F(ImportExport, SkipsADamagedFileOnlyIfAsked) {
  create(volume, {{data, "/a"}}, 1, {});
  const size_t offset = text_of(read_file(volume / "files")).find(std::string(100, 'x'));
  write_at(open_file(volume / "files", O_WRONLY).get(), bytes_of("y"), offset);
  EXPECT_THROW(export_tree(volume, {"/a"}, folder / "strict"), Damaged);
  EXPECT_EQ(export_tree(volume, {"/a"}, folder / "out", OnDamage::kSkip).damaged, 2);
  std::map<Path, std::string> expected = describe(data);
  expected.erase("inner/file");
  expected.erase("again");
  EXPECT_TRUE(describe(folder / "out/a") == expected);
}

TEST_F(ImportExport, RescuesEveryFileOfAFolderWithADamagedBlockOfNames) {
  constexpr int kFiles = 1000;
  fs::create_directory(folder / "mail");
  for (int i = 0; i < kFiles; ++i) {
    const Fd file = open_file(folder / "mail" / fmt::format("letter-{}", i), O_WRONLY | O_CREAT);
    write_at(file.get(), bytes_of(std::to_string(i)), 0);
  }
  create(volume, {{folder / "mail", "/a"}}, 1, {});
  const size_t offset = text_of(read_file(volume / "files")).find("letter-500");
  write_at(open_file(volume / "files", O_WRONLY).get(), bytes_of("y"), offset);
  EXPECT_THROW(export_tree(volume, {"/a"}, folder / "strict"), Damaged);
  EXPECT_THAT(export_tree(volume, {"/a"}, folder / "out", OnDamage::kSkip).losses,
              HasSubstr("/lost+found has"));
  std::multiset<std::string> contents;
  for (const Path& file : fs::directory_iterator(folder / "out/a")) {
    EXPECT_EQ(file.filename(), "letter-" + *contents.emplace(text_of(read_file(file))));
  }
  EXPECT_GT(contents.size(), kFiles / 2);
  for (const Path& file : fs::directory_iterator(folder / "out/lost+found")) {
    contents.emplace(text_of(read_file(file)));
  }
  for (int i = 0; i < kFiles; ++i) ASSERT_EQ(contents.count(std::to_string(i)), 1) << i;
  EXPECT_EQ(fs::status(folder / "out/lost+found").permissions(), fs::perms::owner_all);
}

TEST_F(ImportExport, RescuesAFolderWhoseOwnNameIsDamaged) {
  create(volume, {{data, "/the-only-name"}}, 1, {});
  Bytes stored = read_file(volume / "files");
  for (size_t at = 0; (at = text_of(stored).find("the-only-name", at)) != std::string::npos;) {
    stored[at] = 'y';
  }
  write_at(open_file(volume / "files", O_WRONLY).get(), stored, 0);
  EXPECT_GT(export_tree(volume, {"/the-only-name"}, folder / "out", OnDamage::kSkip).damaged, 0);
  EXPECT_TRUE(describe(*fs::directory_iterator(folder / "out/lost+found")) == describe(data));
}

TEST_F(ImportExport, ACloneStoresAFilesAttributesAtOnce) {
  Builder builder(folder / "many");
  FileSystem& files = builder.files();
  const Inode file = files.create(kRootInode, "file", {.mode = S_IFREG | 0600}, {});
  FileSystem::Xattrs many;
  for (int i = 0; i < 4000; ++i) many[fmt::format("user.{}", i)] = {};
  ASSERT_EQ(files.store_xattrs(file, many, {}), 0);
  const auto cost_of = [](const auto& work) {
    const std::clock_t start = std::clock();
    work();
    return std::clock() - start;
  };
  const auto copying = cost_of([&] { clone(files, {"/file"}, folder / "copy", 1, {}); });
  const auto rewriting = cost_of([&] {
    for (int i = 0; i < 400; ++i) std::ignore = files.set_xattr(file, "user.0", {}, 0, {});
  });
  EXPECT_LT(copying, rewriting);
  CommittedFiles copy(folder / "copy");
  EXPECT_EQ(copy.files().xattrs(copy.files().lookup(kRootInode, "file")), many);
}

// On tmpfs each search costs as much as the rest of the file.
TEST_F(ImportExport, KeepsReservedBlocks) {
  const auto mebibytes_of = [](const Path& path) {
    struct stat status {};
    must(::stat(path.c_str(), &status), "stat");
    return status.st_blocks * 512 / kMiB;
  };
  const Fd journal = open_file(data / "journal", O_WRONLY | O_CREAT);
  ASSERT_EQ(::fallocate(journal.get(), 0, 0, 3 * kMiB), 0);
  write_at(journal.get(), bytes_of("record"), kMiB);
  const Fd log = open_file(data / "log", O_WRONLY | O_CREAT);
  write_at(log.get(), bytes_of("line"), 0);
  ASSERT_EQ(::fallocate(log.get(), FALLOC_FL_KEEP_SIZE, 0, 2 * kMiB), 0);

  create(volume, {{data, "/a"}}, 1, {});
  clone(CommittedFiles(volume).files(), {"/a"}, folder / "image", 1, {}, OnDamage::kThrow, {});
  export_tree(folder / "image", {"/a"}, folder / "out");
  EXPECT_TRUE(describe(folder / "out/a") == describe(data));
  EXPECT_EQ(mebibytes_of(folder / "out/a/journal"), 3);
  // A file system without FIEMAP cannot say where they are.
  if (fiemap map{.fm_length = 1}; ::ioctl(log.get(), FS_IOC_FIEMAP, &map) == 0) {
    EXPECT_EQ(mebibytes_of(folder / "out/a/log"), 2);
  }
  EXPECT_EQ(mebibytes_of(folder / "out/a/sparse"), 0);
}

TEST_F(ImportExport, SeeksEachHoleOnce) {
  replace_file(data / "inner/empty/dense", Bytes(8 * kMiB, 'x'));
  holes_sought = 0;
  create(volume, {{data / "inner/empty", "/a"}}, 1, {});
  EXPECT_EQ(holes_sought, 1);
}

TEST_F(ImportExport, NamesWhatIsWrong) {
  EXPECT_THAT(
      [&] {
        create(volume, {{folder / "missing", "/a"}}, 1, {});
      },
      ThrowsMessage<Error>(HasSubstr("is not a directory")));
  EXPECT_THAT(
      [&] {
        create(data / "volume", {{data, "/a"}}, 1, {});
      },
      ThrowsMessage<Error>(HasSubstr("inside the data folder")));
  create(volume, {{data, "/a"}}, 1, {});
  EXPECT_THAT([&] { export_tree(volume, {"/a"}, data); },
              ThrowsMessage<Error>(HasSubstr("is not empty")));
  EXPECT_THAT([&] { export_tree(volume, {"/b"}, folder / "out"); },
              ThrowsMessage<Error>(HasSubstr("do not include /b")));
}

}  // namespace
}  // namespace understudy::volume
