// Quotas against a count of the whole tree.
#include <gtest/gtest.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

class Limited : public testing::Test {
 protected:
  FileSystem& files() { return volume->files(); }
  int64_t make(Inode directory, const std::string& name, uint32_t type, uint32_t uid = 1) {
    return files().create(directory, name, {.mode = type, .uid = uid}, {});
  }
  int64_t write(Inode file, uint64_t first, uint64_t blocks) {
    const int64_t count = files().write(file, first * kBlockSize, Bytes(blocks * kBlockSize), {});
    return count < 0 ? count : count / int64_t{kBlockSize};
  }

  struct Name {
    Inode directory;
    std::string name;
    Inode inode;
    uint64_t next;
  };

  std::vector<Name> names_in(Inode directory, uint64_t offset = 0) {
    std::vector<Name> names;
    files().list(directory, std::max<uint64_t>(offset, 2), [&](const Listed& entry) {
      names.push_back({directory, std::string(entry.name), entry.inode, entry.next});
      return true;
    });
    return names;
  }

  // The top comes first.
  std::vector<Name> all_from(Inode top) {
    std::vector<Name> all{{0, "", top}};
    for (size_t i = 0; i < all.size(); ++i)
      std::ranges::copy(names_in(all[i].inode), std::back_inserter(all));
    return all;
  }

  void count(size_t steps = SIZE_MAX) {
    for (; steps > 0 && !files().quotas().uncounted.empty(); --steps) {
      const auto next = files().quotas().uncounted.upper_bound(Quotas::kEverything);
      if (next == files().quotas().uncounted.end())
        return files().note_counted(Quotas::kEverything, std::nullopt);
      const auto [directory, offset] = *next;
      const std::vector<Name> rest = names_in(directory, offset);
      if (!rest.empty()) files().count_child(directory, rest[0].inode);
      files().note_counted(directory, rest.empty() ? std::nullopt : std::optional(rest[0].next));
    }
  }

  Amount recount(Inode top, std::optional<uint32_t> uid = {}) {
    Amount amount;
    for (const Name& each : all_from(top)) {
      const Attributes found = files().attributes(each.inode);
      if (uid.value_or(found.uid) != found.uid) continue;
      amount = {amount.blocks + found.blocks + overhead_of(files(), each.inode) +
                    files().xattrs(each.inode).size(),
                amount.files + 1};
    }
    return amount;
  }

  void commit() {
    const auto draft = volume->cut(++index, {});
    draft->write();
    draft->commit();
  }

  void change_at_random() {
    const std::vector<Name> all = all_from(kRootInode);
    const Name& one = all[random() % all.size()];
    const Name& other = all[random() % all.size()];
    const Inode directory = S_ISDIR(files().mode_of(other.inode)) ? other.inode : other.directory;
    const std::string name = std::to_string(random() % 6);
    const Amount limit = random() % 3 == 0 ? kUnlimited : Amount{random() % 200, random() % 40};
    const bool is_directory = S_ISDIR(files().mode_of(one.inode));
    const uint32_t uid = random() % 3;
    const std::function<int64_t()> changes[] = {
        [&] { return make(directory, name, S_IFDIR, uid); },
        [&] { return make(directory, name, S_IFREG, uid); },
        [&] { return write(one.inode, random() % 16, 8); },
        [&] { return files().allocate(one.inode, 0, 1 + random() % 99'000, true, {}); },
        [&] { return files().set_xattr(one.inode, "user.x", bytes_of("x"), 0, {}); },
        [&] { return files().truncate(one.inode, random() % 30'000, {}); },
        [&] { return files().change(one.inode, {.uid = uid}, {}), 0; },
        [&] { return files().limit_user(uid, limit), 0; },
        [&] {
          return is_directory
                 ? files().limit_folder(one.inode, one.directory ? limit : kUnlimited, ""),
                 0 : 0;
        },
        [&] { return count(3), 0; },
        [&] { return files().rename(one.directory, one.name, directory, name, 0, {}); },
        [&] {
          return files().rename(one.directory, one.name, directory, name, RENAME_EXCHANGE, {});
        },
        [&] {
          return is_directory ? files().remove_directory(one.directory, one.name, {})
                              : files().unlink(one.directory, one.name, {});
        }};
    constexpr size_t kGrowing = 5;
    const size_t chosen = random() % (std::size(changes) - (one.directory == 0 ? 3 : 0));
    const Quotas before = files().quotas();
    ++results[std::min<int64_t>(changes[chosen](), 0)];
    if (chosen >= kGrowing) return;
    const auto expect_within = [](const Quota& was, const Quota& is) {
      EXPECT_LE(is.used.blocks, std::max(was.used.blocks, was.limit.blocks));
      EXPECT_LE(is.used.files, std::max(was.used.files, was.limit.files));
    };
    for (const uint32_t each : {0, 1, 2})
      expect_within(before.of_user(each), files().quotas().of_user(each));
    for (const auto& [inode, was] : before.folders)
      expect_within(was.quota, files().quotas().folders.at(inode).quota);
  }

  std::shared_ptr<SimulatedDisk> disk = blank_disk();
  std::optional<Volume> volume{std::in_place, disk};
  Index index = 0;
  std::mt19937_64 random;
  std::map<int64_t, int> results;
};

TEST_F(Limited, CountsAreExactThroughMovesPowerLossesAndAFullVolume) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    random.seed(seed);
    volume.emplace(disk = blank_disk(seed));
    files().set_limit(seed % 2 ? 200 * kKiB : kGiB);
    files().limit_folder(kRootInode, kUnlimited, "");
    commit();
    for (int round = 0; round < 12; ++round) {
      for (int step = 0; step < 100; ++step) {
        change_at_random();
        if (step == 60) commit();
      }
      if (random() % 3 == 0) {
        volume.reset();
        disk->lose_power(random);
        volume.emplace(disk);
      }
      count();
      for (const uint32_t uid : {0, 1, 2})
        EXPECT_EQ(files().quotas().of_user(uid).used, recount(kRootInode, uid));
      for (const auto& [inode, folder] : files().quotas().folders)
        EXPECT_EQ(folder.quota.used, recount(inode));
    }
  }
  EXPECT_GT(results[-EDQUOT], 100);
  EXPECT_GT(results[-ENOSPC], 100);
}

TEST_F(Limited, AtItsLimitAnOwnerCanStillOverwriteAndOthersGoOn) {
  const Inode file = make(kRootInode, "file", S_IFREG);
  EXPECT_EQ(write(file, 0, 4), 4);
  files().limit_each_user({10, 2});
  files().limit_folder(kRootInode, kUnlimited, "");
  count();
  EXPECT_EQ(write(file, 4, 20), 6);
  EXPECT_EQ(write(file, 10, 1), -EDQUOT);
  EXPECT_EQ(write(file, 0, 10), 10);
  EXPECT_EQ(write(make(kRootInode, "other's", S_IFREG, 2), 0, 20), 10);
  EXPECT_EQ(write(make(kRootInode, "root's", S_IFREG, 0), 0, 20), 20);
  EXPECT_GT(files().create_unnamed({.mode = S_IFREG, .uid = 1}, {}, kRootInode), 0);
  EXPECT_EQ(make(kRootInode, "third", S_IFREG), -EDQUOT);
}

TEST_F(Limited, NeitherAMoveNorALinkGetsAroundAFoldersLimit) {
  const Inode outer = make(kRootInode, "outer", S_IFDIR);
  const Inode inner = make(outer, "inner", S_IFDIR);
  files().limit_folder(inner, {100, 100}, "");
  files().limit_folder(outer, {10, 100}, "");
  count();
  const Inode file = make(inner, "file", S_IFREG);
  EXPECT_EQ(write(file, 0, 20), 8);
  EXPECT_EQ(files().link(file, kRootInode, "link", {}), -EXDEV);
  EXPECT_EQ(files().rename(inner, "file", outer, "file", 0, {}), 0);
  EXPECT_EQ(files().rename(outer, "file", kRootInode, "file", 0, {}), 0);
  EXPECT_EQ(write(file, 8, 1), 1);
  EXPECT_EQ(files().rename(kRootInode, "file", inner, "file", 0, {}), -EDQUOT);
  for (const Inode folder : {inner, outer}) files().limit_folder(folder, kUnlimited, "");
  EXPECT_EQ(files().link(file, inner, "link", {}), 0);
  EXPECT_EQ(files().link(file, kRootInode, "uncounted", {}), 0);
  EXPECT_EQ(files().quotas().of_user(1).used, (Amount{11, 3}));
}

TEST_F(Limited, LinksAndMovesWithinAFolderWorkWhileItIsCounted) {
  const Inode mail = make(kRootInode, "mail", S_IFDIR);
  const Inode queue = make(mail, "queue", S_IFDIR);
  const Inode box = make(make(mail, "user", S_IFDIR), "box", S_IFDIR);
  const Inode message = make(queue, "message", S_IFREG);
  EXPECT_EQ(write(make(box, "large", S_IFREG), 0, 20), 20);
  files().limit_folder(mail, {10, 100}, "");
  files().count_child(mail, queue);
  files().count_child(queue, message);
  EXPECT_EQ(files().link(message, box, "new", {}), 0);
  EXPECT_EQ(files().rename(box, "large", queue, "large", 0, {}), 0);
}

TEST_F(Limited, AFileThatIsLeftWithItsOtherNameIsCountedThereOnceItIsFound) {
  const Inode folder = make(kRootInode, "folder", S_IFDIR);
  const Inode other = make(kRootInode, "other", S_IFDIR);
  for (const char* name : {"one", "two"})
    files().link(make(other, name, S_IFREG), folder, name, {});
  for (const Inode each : {kRootInode, folder}) {
    files().limit_folder(each, {100, 100}, "");
    count();
  }
  for (const char* name : {"one", "two"}) files().unlink(folder, name, {});
  files().note_found(other, files().lookup(other, "one"));
  EXPECT_EQ(files().quotas().folders.at(folder).quota.used.files, 2);
  files().count_anew();
  count();
  EXPECT_EQ(files().quotas().folders.at(folder).quota.used, recount(folder));
}

TEST_F(Limited, TheIndexOfSparseFilesAndTheBucketsOfDirectoriesAreCountedExactly) {
  const std::array<Inode, 2> both{Inode(make(kRootInode, "one", S_IFREG)),
                                  Inode(make(kRootInode, "two", S_IFREG))};
  const auto any_block = [&] { return (random() % 3 << (random() % 5 * 8)) + random() % 2 * 255; };
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    const Inode file = both[step % 2];
    const uint64_t at = any_block() * kBlockSize;
    const std::string name = fmt::format("{:250}", random() % 80);
    const std::function<int64_t()> changes[] = {
        [&] { return write(file, any_block(), 2); },
        [&] { return files().allocate(file, at, 5000, true, {}); },
        [&] { return files().zero_range(file, at, 5000, false, {}); },
        [&] { return files().own_block(file, any_block()), 0; },
        [&] { return files().punch_hole(file, at, any_block() * kBlockSize, {}); },
        [&] { return random() % 8 == 0 ? files().truncate(file, at, {}) : 0; },
        [&] { return random() % 16 == 0 ? files().set_content_aside(file, {}) : 0; },
        [&] {
          return files().share({both[1 - step % 2], any_block()}, {file, any_block()}, 3, 0, {});
        },
        [&] { return files().take_snapshot({kRootInode}, {kByCommand}, {}); },
        [&] { return files().link(file, kRootInode, name, {}); },
        [&] { return files().unlink(kRootInode, name, {}); }};
    changes[random() % std::size(changes)]();
    if (step < 500) continue;
    files().limit_folder(kRootInode, kUnlimited, "");
    count();
    uint64_t blocks = 0;
    for (const Inode each : {kRootInode, both[0], both[1]})
      blocks += files().attributes(each).blocks + overhead_of(files(), each);
    EXPECT_EQ(files().quotas().folders.at(kRootInode).quota.used.blocks, blocks) << step;
  }
}

TEST_F(Limited, AFullFolderTakesASmallerFileInPlaceOfALarger) {
  const Inode folder = make(kRootInode, "folder", S_IFDIR);
  files().limit_folder(folder, {10, 2}, "");
  EXPECT_EQ(write(make(folder, "file", S_IFREG), 0, 20), 9);
  EXPECT_EQ(write(make(kRootInode, "new", S_IFREG), 0, 5), 5);
  EXPECT_EQ(files().rename(kRootInode, "new", folder, "file", 0, {}), 0);
}

}  // namespace
}  // namespace understudy::volume
