// The file system's answers, with Linux as the judge where it can be.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

class FileSystemTest : public testing::Test {
 protected:
  Inode make(const std::string& name, uint32_t type = S_IFREG) {
    const int64_t inode = files.create(kRootInode, name, {.mode = type | 0755}, {});
    INVARIANT(inode > 0);
    return inode;
  }

  Replica replica{1};
  FileSystem& files = replica.volume->files();
};

// A name in a directory that exists, both in the volume and on the host.
struct Name {
  Inode directory = kRootInode;
  std::string name;
  Path host;
};

Name random_name(FileSystem& files, const Path& root, std::mt19937_64& random) {
  for (Name at{.host = root};;) {
    at.name = std::string(1, static_cast<char>('a' + random() % 3));
    at.host /= at.name;
    const int64_t inode = files.lookup(at.directory, at.name);
    if (inode < 0 || !S_ISDIR(files.attributes(inode).mode) || random() % 3 == 0) return at;
    at.directory = inode;
  }
}

TEST_F(FileSystemTest, NamesFailAsLinuxDoes) {
  const TemporaryFolder folder;
  std::mt19937_64 random(1);
  std::set<int> seen;
  const auto expect_same = [&](int64_t ours, int linux_result) {
    const int expected = linux_result < 0 ? -errno : 0;
    seen.insert(expected);
    ASSERT_EQ(std::min<int64_t>(ours, 0), expected);
  };
  for (int step = 0; step < 6000 && !HasFailure(); ++step) {
    const Name a = random_name(files, folder / "", random);
    const Name b = random_name(files, folder / "", random);
    const uint64_t roll = random() % 8;
    SCOPED_TRACE(testing::Message() << "call " << roll << " on " << a.host << ", " << b.host);
    if (roll == 0) {
      const int64_t ours = files.create(a.directory, a.name, {.mode = S_IFDIR}, {});
      expect_same(ours, ::mkdir(a.host.c_str(), 0755));
    } else if (roll == 1) {
      const int64_t ours = files.create(a.directory, a.name, {.mode = S_IFREG}, {});
      expect_same(ours, ::mknod(a.host.c_str(), S_IFREG | 0644, 0));
    } else if (roll == 2) {
      const int ours = files.unlink(a.directory, a.name, {});
      expect_same(ours, ::unlink(a.host.c_str()));
    } else if (roll == 3) {
      const int ours = files.remove_directory(a.directory, a.name, {});
      expect_same(ours, ::rmdir(a.host.c_str()));
    } else if (roll == 4) {
      const int64_t inode = files.lookup(a.directory, a.name);
      const int64_t ours = inode < 0 ? inode : files.link(inode, b.directory, b.name, {});
      expect_same(ours, ::link(a.host.c_str(), b.host.c_str()));
    } else {
      const unsigned flags = std::array{0, RENAME_NOREPLACE, RENAME_EXCHANGE}[roll - 5];
      const int ours = files.rename(a.directory, a.name, b.directory, b.name, flags, {});
      expect_same(ours, ::renameat2(AT_FDCWD, a.host.c_str(), AT_FDCWD, b.host.c_str(), flags));
    }
  }
  EXPECT_EQ(seen, (std::set{0, -ENOENT, -EEXIST, -EISDIR, -ENOTDIR, -ENOTEMPTY, -EINVAL, -EPERM}));
}

TEST_F(FileSystemTest, RefusesBadNames) {
  const auto create = [&](std::string_view name) {
    return files.create(kRootInode, name, {.mode = S_IFREG}, {});
  };
  EXPECT_EQ(create(""), -ENOENT);
  EXPECT_EQ(create(".."), -EEXIST);
  EXPECT_EQ(create("a/b"), -EINVAL);
  EXPECT_EQ(create(std::string(256, 'a')), -ENAMETOOLONG);
  EXPECT_EQ(files.unlink(kRootInode, ".", {}), -EISDIR);
}

TEST_F(FileSystemTest, AListingMissesAndRepeatsNothingWhileTheDirectoryChanges) {
  std::set<std::string> lasting;
  for (int i = 0; i < 3000; ++i) make(*lasting.insert("old" + std::to_string(i)).first);
  std::multiset<std::string> listed;
  uint64_t offset = 2;
  for (int added = 0, count = 1; count > 0;) {
    count = 0;
    std::string last;
    files.list(kRootInode, offset, [&](const Listed& entry) {
      last = entry.name;
      if (last.starts_with("old")) listed.insert(last);
      offset = entry.next;
      return ++count < 20;
    });
    files.unlink(kRootInode, last, {});
    for (int i = 0; i < 10; ++i) make("new" + std::to_string(added++));
  }
  EXPECT_TRUE(std::ranges::equal(listed, lasting));
}

TEST_F(FileSystemTest, AFullVolumeRefusesGrowthButNotOverwrites) {
  const Inode file = make("file");
  const Bytes megabyte(kMiB, 1);
  files.set_limit(files.usage().bytes + 10 * kBlockSize);
  EXPECT_EQ(files.write(file, 100, megabyte, {}), 10 * kBlockSize - 100);
  EXPECT_EQ(files.write(file, 10 * kBlockSize, megabyte, {}), -ENOSPC);
  EXPECT_EQ(files.create(kRootInode, "more", {.mode = S_IFREG}, {}), -ENOSPC);
  EXPECT_EQ(files.allocate(file, 0, kMiB, false, {}), -ENOSPC);
  EXPECT_EQ(files.set_xattr(file, "user.a", {}, 0, {}), -ENOSPC);
  replica.advance(0);
  EXPECT_EQ(files.write(file, 0, megabyte, {}), 10 * kBlockSize);
  EXPECT_EQ(files.unlink(kRootInode, "file", {}), 0);
  EXPECT_GT(files.create(kRootInode, "more", {.mode = S_IFREG}, {}), file);
}

TEST_F(FileSystemTest, TimesKeepTheirWholeRangeBesideTheLargestNumbers) {
  const Inode file = files.create(
      kRootInode, "file", {.mode = S_IFREG, .uid = ~0U, .gid = ~0U, .device = UINT64_MAX}, {});
  files.truncate(file, kLargestFile, {});
  std::vector<timespec> times = {{INT64_MIN, 0},
                                 {INT64_MAX, 999'999'999},
                                 {9'223'372'036, 854'775'807},
                                 {9'223'372'036, 854'775'808},
                                 {-9'223'372'037, 145'224'192},
                                 {-9'223'372'037, 145'224'191},
                                 {-1, 999'999'999}};
  std::mt19937_64 random(1);
  for (int i = 0; i < 10'000; ++i) {
    times.push_back(
        {static_cast<int64_t>(random()) >> i % 64, static_cast<int64_t>(random() % 1'000'000'000)});
  }
  for (const FileTime time : times) {
    files.change(file, {.accessed = time, .modified = time}, time);
    const Attributes found = files.attributes(file);
    ASSERT_EQ(std::tie(found.accessed, found.modified, found.changed), std::tie(time, time, time));
  }
}

TEST_F(FileSystemTest, AllocationFillsOnlyHoles) {
  const Inode file = make("file");
  files.write(file, 2 * kMiB, bytes_of("kept"), 1s);
  EXPECT_EQ(files.seek_hole(file, 5), 5);
  EXPECT_EQ(files.allocate(file, 10, 3 * kMiB, true, std::nullopt), 0);
  const Attributes attributes = files.attributes(file);
  EXPECT_EQ(attributes.size, 2 * kMiB + 4);
  EXPECT_EQ(attributes.blocks, 3 * kMiB / kBlockSize + 1);
  EXPECT_EQ(attributes.modified, 1s);
  EXPECT_EQ(files.seek_hole(file, 5), attributes.size);
  Bytes found(4);
  files.read(file, 2 * kMiB, found);
  EXPECT_EQ(text_of(found), "kept");
}

TEST_F(FileSystemTest, OffsetsStopAtTheLargestFile) {
  const Inode file = make("file");
  EXPECT_EQ(files.write(file, kLargestFile - 1, bytes_of("ab"), {}), 1);
  EXPECT_EQ(files.write(file, kLargestFile, bytes_of("ab"), {}), -EFBIG);
  EXPECT_EQ(files.truncate(file, kLargestFile + 1, {}), -EFBIG);
  EXPECT_EQ(files.punch_hole(file, 1, UINT64_MAX, {}), -EFBIG);
  EXPECT_EQ(files.seek_data(file, 0), kLargestFile - kBlockSize);
}

TEST_F(FileSystemTest, OrphansLastUntilNobodyHoldsThemAgain) {
  const Inode file = files.create_unnamed({.mode = S_IFREG}, {});
  const Inode abandoned = files.create_unnamed({.mode = S_IFREG}, {});
  files.hold(file);
  files.hold(abandoned);
  replica.advance(0);
  Volume reopened(replica.disk->clone());
  reopened.files().hold(file);
  reopened.files().free_orphans();
  EXPECT_EQ(reopened.files().usage().inodes, 2);
  reopened.files().release(file);
  EXPECT_EQ(reopened.files().usage().inodes, 1);
}

TEST_F(FileSystemTest, ARemovedDirectoryTakesNoNames) {
  const Inode directory = files.create(make("a", S_IFDIR), "b", {.mode = S_IFDIR}, {});
  EXPECT_EQ(files.path_of(directory), "/a/b");
  files.hold(directory);
  EXPECT_EQ(files.remove_directory(files.lookup(directory, ".."), "b", {}), 0);
  EXPECT_EQ(files.path_of(directory), std::nullopt);
  EXPECT_EQ(files.create(directory, "c", {.mode = S_IFREG}, {}), -ENOENT);
  EXPECT_EQ(files.rename(kRootInode, "a", directory, "c", 0, {}), -ENOENT);
}

TEST_F(FileSystemTest, XattrFlagsAreHonoured) {
  const Inode file = make("file");
  EXPECT_EQ(files.set_xattr(file, "user.a", bytes_of("1"), XATTR_REPLACE, {}), -ENODATA);
  EXPECT_EQ(files.set_xattr(file, "user.a", bytes_of("1"), XATTR_CREATE, {}), 0);
  EXPECT_EQ(files.set_xattr(file, "user.a", bytes_of("2"), XATTR_CREATE, {}), -EEXIST);
  EXPECT_EQ(files.remove_xattr(file, "user.b", {}), -ENODATA);
  EXPECT_EQ(text_of(files.xattrs(file).at("user.a")), "1");
}

}  // namespace
}  // namespace understudy::volume
