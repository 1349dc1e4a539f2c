// A call that follows the load of its portion must find all that it reads in the page cache.
#include "volume/loader.h"

#include <gmock/gmock.h>

#include <future>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

using testing::Contains;
using testing::IsEmpty;

class LoaderTest : public testing::Test, private ReadWatch {
 protected:
  FileSystem& files() { return volume->files(); }

  Inode make(Inode directory, const std::string& name, uint32_t type = S_IFREG) {
    return files().create(directory, name, {.mode = type}, {});
  }

  // Nothing is in memory then, or in the page cache.
  void reopen() {
    const auto draft = volume->cut(1, {});
    draft->write();
    draft->commit();
    volume.emplace(disk, Helper(), kMiB);
    chill();
  }

  void chill() {
    volume->store_of_files().file().watch_reads(*this);
    disk->empty_cache();
    missed.clear();
  }

  void load(const Portion& portion) {
    std::promise<std::vector<Portion>> done;
    Loader loader(
        volume->store_of_files(), [&](auto portions, bool) { done.set_value(portions); },
        [&](auto portions, auto blocks) {
          unsound = blocks;
          done.set_value(portions);
        });
    loader.load(portion);
    EXPECT_THAT(done.get_future().get(), testing::ElementsAre(portion));
    EXPECT_EQ(loader.backlog(), 0);
  }

  std::shared_ptr<SimulatedDisk> disk = blank_disk();
  std::optional<Volume> volume{std::in_place, disk, Helper(), kMiB};
  std::vector<Portion> missed;
  std::vector<BlockName> unsound;

 private:
  void may_wait(const Place& first, size_t blocks, Cached) override {
    missed.emplace_back();
    std::ranges::copy(portions_with(first, blocks), std::back_inserter(missed));
  }
  void has_read() override {}
  void found_unsound(Address) override {}
};

TEST_F(LoaderTest, ATraceNamesAllThatSharedBlocksNeed) {
  const Inode original = make(kRootInode, "original");
  const Inode copy = make(kRootInode, "copy");
  Bytes bytes(3 * kMiB, 1);
  files().write(original, 0, bytes, {});
  files().share({original}, {copy}, bytes.size() / kBlockSize, bytes.size(), {});
  for (int day = 0; day < 3; ++day) {
    for (int i = 0; i < 300; ++i) make(kRootInode, fmt::format("{} {}", day, i));
    files().take_snapshot({kRootInode}, {kByCommand}, {});
    files().write(copy, day * kMiB, Bytes(100'000, 2), {});
  }
  const auto at_once = [&](const Portion& portion) { return load(portion), true; };
  for (const Inode file : {copy, copy | tag_for(0)}) {
    reopen();
    files().trace_inode(file, at_once);
    files().trace(Portion::of_content(file, 0, bytes.size()), at_once);
    files().read(file, 0, bytes);
    EXPECT_THAT(missed, IsEmpty());
  }
  reopen();
  files().trace_inode(copy, at_once);
  files().trace_change(copy, 0, bytes.size(), at_once);
  files().write(copy, 0, bytes, {});
  EXPECT_THAT(missed, IsEmpty());
}

TEST_F(LoaderTest, LoadsARangeAndLittleElse) {
  const Inode file = make(kRootInode, "file");
  files().write(file, 255 * kMiB, Bytes(3 * kMiB, 1), {});
  reopen();
  load(Portion::of_inode(file));
  const uint64_t before = disk->cached_blocks();
  Bytes read(100 * kKiB);
  const uint64_t start = 256 * kMiB - 10'000;
  load(Portion::of_content(file, start, start + read.size()));
  EXPECT_EQ(disk->cached_blocks() - before, 26 + 5);
  files().read(file, start, read);
  EXPECT_THAT(missed, IsEmpty());

  files().read(file, start + kMiB / 2, read);
  EXPECT_THAT(missed, Contains(Portion::of_content(file, start + kMiB / 2, start + kMiB / 2 + 1)));
}

TEST_F(LoaderTest, FindsWhatWasWrittenSinceTheCheckpoint) {
  const Inode file = make(kRootInode, "file");
  files().write(file, 0, Bytes(4 * kMiB, 1), {});
  reopen();
  for (uint64_t i = 0; i < 1024; ++i) {
    files().write(file, i * 331 % 1024 * kBlockSize, Bytes(kBlockSize, 2), {});
  }
  chill();
  load(Portion::of_content(file, 0, kMiB));
  Bytes read(kMiB);
  files().read(file, 0, read);
  EXPECT_THAT(missed, IsEmpty());
  EXPECT_EQ(read, Bytes(kMiB, 2));
}

TEST_F(LoaderTest, AnIndexIsEnoughToOverwriteOrCutWholeBlocks) {
  const Inode file = make(kRootInode, "file");
  files().write(file, 0, Bytes(3 * kMiB, 1), {});
  reopen();
  load(Portion::of_inode(file));
  const uint64_t before = disk->cached_blocks();
  load(Portion::of_index(file, kMiB, 3 * kMiB));
  EXPECT_EQ(disk->cached_blocks() - before, 3);
  files().write(file, kMiB, Bytes(2 * kBlockSize), {});
  files().truncate(file, 2 * kMiB - kBlockSize, {});
  EXPECT_THAT(missed, IsEmpty());
  files().write(file, 0, Bytes(kBlockSize), {});
  EXPECT_THAT(missed, Contains(Portion::of_index(file, 0, 1)));
}

TEST_F(LoaderTest, LoadsWhatANameOrAListingNeeds) {
  for (const int count : {1, 400, 6000}) {
    const Inode directory = make(kRootInode, std::to_string(count), S_IFDIR);
    const auto name_of = [](int i) { return fmt::format("{:>{}}", i, 4 + i % 250); };
    for (int i = 0; i < count; ++i) {
      const Inode file = make(directory, name_of(i));
      if (i % 397 == 0) std::ignore = files().set_xattr(file, "user.a", Bytes(5000), 0, {});
    }
    for (int i = 0; i < count; i += 397) {
      reopen();
      load(Portion::of_inode(directory));
      load(files().portion_to_look_up(directory, name_of(i)));
      const Inode file = files().lookup(directory, name_of(i));
      load(Portion::of_inode(file));
      load(files().portion_of_xattrs(file));
      EXPECT_EQ(files().xattrs(file).size(), 1);
      EXPECT_THAT(missed, IsEmpty());
      EXPECT_LT(disk->cached_blocks(), 70);
    }
    reopen();
    load(Portion::of_inode(directory));
    int listed = 0;
    for (uint64_t offset = 0; listed < count + 2;) {
      load(files().portion_to_list(directory, offset, 500));
      files().list(directory, offset, [&](const Listed& entry) {
        offset = entry.next;
        return ++listed % 500 != 0;
      });
    }
    EXPECT_THAT(missed, IsEmpty());
  }
}

TEST_F(LoaderTest, NamesJustTheBlockThatCannotBeRead) {
  const Inode file = make(kRootInode, "file");
  files().write(file, 0, Bytes(8 * kBlockSize, 1), {});
  reopen();
  const Pointer bad = volume->store_of_files().tree().find({file, 3})->pointer;
  disk->spoil_sector("files", bad.address * kBlockSize);
  load(Portion::of_content(file, 0, kMiB));
  EXPECT_THAT(unsound, testing::ElementsAre(BlockName{{file, 3}, bad.hash}));
}

TEST_F(LoaderTest, AProbeTellsWhetherContentWasCached) {
  const Inode file = make(kRootInode, "file");
  files().write(file, 0, Bytes(kBlockSize, 1), {});
  reopen();
  Loader loader(volume->store_of_files(), {}, {});
  const Portion portion = Portion::of_content(file, 0, 1);
  for (const Portion& missing : {portion, Portion()}) {
    loader.probe(portion);
    while (loader.is_loading_any_of(portion)) std::this_thread::yield();
    EXPECT_EQ(loader.take_missed(), missing);
  }
}

TEST_F(LoaderTest, EndsWhateverItMeetsAndMarksNoDamage) {
  const Inode file = make(kRootInode, "file");
  files().write(file, kMiB - kBlockSize, Bytes(2 * kBlockSize, 1), {});
  reopen();
  load(Portion::of_content(file + 1, 0, kMiB));
  load(Portion::of_content(file, kGiB, kGiB + 1));
  for (uint64_t offset = kBlockSize; offset < disk->content("files").size(); offset += kBlockSize) {
    disk->content("files")[offset + 12] ^= 1;
    load(Portion::of_content(file, 0, 2 * kMiB));
    disk->spoil_sector("files", offset);
    chill();
    load(Portion::of_content(file, 0, 2 * kMiB));
  }
  EXPECT_EQ(known_damage(disk), std::nullopt);
}

}  // namespace
}  // namespace understudy::volume
