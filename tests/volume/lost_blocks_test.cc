// A lost block must show in the same way whatever is cached, and must harm nothing else.
#include <gmock/gmock.h>

#include "tests/volume/support.h"
#include "volume/last_copy.h"
#include "volume/scrub.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kLargeSize = 2 * kMiB + 100;

class LostBlocks : public testing::Test {
 protected:
  void SetUp() override { plant(); }

  FileSystem& files() { return volume->files(); }

  void plant() {
    volume.reset();
    volume.emplace(disk = blank_disk(), Helper(), kMiB);
    folder = files().create(kRootInode, "folder", {.mode = S_IFDIR}, {});
    large = files().create(kRootInode, "large", {.mode = S_IFREG}, {});
    for (const uint64_t at : {uint64_t{0}, kMiB, kLargeSize - 3 * kBlockSize}) {
      files().write(large, at, Bytes(3 * kBlockSize, 7), {});
    }
    for (int i = 0; i < 300; ++i) last = files().create(folder, name(i), {.mode = S_IFREG}, {});
    files().write(last, 0, Bytes(100, 7), {});
    std::ignore = files().set_xattr(last, "user.a", Bytes(1), 0, {});
    commit();
  }

  static std::string name(int number) { return fmt::format("a rather long name {}", number); }

  void commit() {
    const auto draft = volume->cut(++index, {});
    draft->write();
    draft->commit();
  }

  void reopen() {
    const std::vector<BlockName> lost = files().lost();
    commit();
    volume.emplace(disk, Helper(), kMiB);
    files().set_lost(lost);
  }

  std::vector<BlockName> all_blocks() {
    std::vector<BlockName> all;
    for (Address address = 1; address < 200; ++address) {
      if (const auto found = volume->store_of_files().tree().name_of(address))
        all.push_back(*found);
    }
    EXPECT_EQ(all.size() * kBlockSize, files().usage().bytes);
    return all;
  }

  BlockName block_at(const Place& place) {
    return {place, volume->store_of_files().tree().find(place)->pointer.hash};
  }

  int64_t read(Inode file, uint64_t offset, size_t size) {
    Bytes bytes(size);
    return files().read(file, offset, bytes);
  }

  std::vector<std::function<int64_t()>> calls() {
    return {
        [&] { return read(large, 1, kLargeSize); },
        [&] { return read(last, 0, 10); },
        [&] { return files().list(folder, 0, [](auto&) { return true; }); },
        [&] { return files().write(large, 10, Bytes(2 * kBlockSize), {}); },
        [&] { return files().set_xattr(last, "user.b", Bytes(1), 0, {}); },
        [&] { return files().rename(folder, name(1), folder, name(299), 0, {}); },
        [&] { return files().rename(folder, name(100), kRootInode, "moved", 0, {}); },
        [&] { return files().link(large, folder, "link", {}); },
        [&] { return files().punch_hole(large, kMiB + 5, 2 * kBlockSize, {}); },
        [&] { return files().allocate(large, kMiB - kBlockSize, 9 * kBlockSize, false, {}); },
        [&] { return files().truncate(large, kBlockSize + 1, {}); },
        [&] { return files().unlink(folder, name(200), {}); },
    };
  }

  static int64_t result_of(const std::function<int64_t()>& call) try {
    return call();
  } catch (const Lost&) {
    return -EIO;
  }

  uint64_t hash() {
    commit();
    return volume->store_of_files().tree().root().hash;
  }

  void spoil(SimulatedDisk& on, const BlockName& block) {
    const Address address = volume->store_of_files().tree().find(block.place)->pointer.address;
    on.content("files")[address * kBlockSize] ^= 1;
  }

  static uint64_t rebuild(const Folder& from, const Folder& to, std::vector<Lender> lenders = {}) {
    Sink sink(to);
    sink.get_past_damage(std::move(lenders), OnDamage::kSkip);
    return transfer(from, sink).lost;
  }

  static Lender lender(const Folder& folder) {
    return [folder](ByteView request) { return Source(folder).answer(request); };
  }

  std::shared_ptr<SimulatedDisk> disk;
  std::optional<Volume> volume;
  Index index = 0;
  Inode folder = 0, large = 0, last = 0;
};

TEST_F(LostBlocks, EachShowsAlikeInWarmAndColdCopiesAndAFailedCallChangesNothing) {
  for (const BlockName& block : all_blocks()) {
    SCOPED_TRACE(
        fmt::format("{} {} {}", block.place.object, block.place.block, block.place.height));
    plant();
    files().set_lost({block});
    ASSERT_THAT(files().lost(), testing::ElementsAre(block));
    std::vector<int64_t> results;
    for (const auto& call : calls()) results.push_back(result_of(call));
    const uint64_t warm = hash();

    plant();
    files().set_lost({block});
    for (size_t i = 0; const auto& call : calls()) {
      reopen();
      ASSERT_EQ(result_of(call), results[i++]);
    }
    ASSERT_EQ(hash(), warm);
    files().set_lost({});
    files().free_orphans();
    const uint64_t once_found = hash();

    plant();
    for (size_t i = 0; const auto& call : calls()) {
      if (results[i++] != -EIO) call();
    }
    ASSERT_EQ(hash(), once_found);
  }
}

TEST_F(LostBlocks, EachIsCopiedAsLostAndTheCopyActsAsItsSource) {
  for (const BlockName& block : all_blocks()) {
    const auto [object, number, height] = block.place;
    SCOPED_TRACE(fmt::format("{} {} {}", object, number, height));
    plant();
    const auto sound = disk->clone(), source = disk->clone(), marked = disk->clone();
    const auto empty = std::make_shared<SimulatedDisk>();
    spoil(*source, block);
    spoil(*marked, block);
    mark_damage(marked, "rot");
    if (object == 0 && number == 0) {
      EXPECT_THROW(rebuild(source, empty), Damaged);
      continue;
    }
    ASSERT_EQ(rebuild(source, empty), 1);
    ASSERT_EQ(rebuild(empty, marked), 1);

    const auto healed = empty->clone();
    Scrub scrub(healed);
    scrub.advance(1000, {});
    if (const auto reason = scrub.mend(std::array{lender(sound)}).needs_rebuild) {
      mark_damage(healed, *reason);
      ASSERT_EQ(rebuild(sound, healed), 0);
    }
    verify(healed);
    ASSERT_EQ(Volume(healed).files().usage().bytes, files().usage().bytes);

    std::set<std::vector<int64_t>> outcomes;
    for (const auto& each : {source, empty, marked}) {
      volume.emplace(disk = each, Helper(), kMiB).files().set_lost({block});
      std::vector<int64_t> seen;
      for (const auto& call : calls()) {
        seen.push_back(result_of(call));
        seen.push_back(files().usage().bytes);
      }
      seen.push_back(hash());
      outcomes.insert(seen);
    }
    ASSERT_EQ(outcomes.size(), 1);
  }
}

TEST_F(LostBlocks, NoneIsCopiedAsLostThatALenderHas) {
  const auto third = std::make_shared<SimulatedDisk>();
  transfer(disk, third);
  for (const BlockName& block : all_blocks()) {
    const auto source = disk->clone(), empty = std::make_shared<SimulatedDisk>();
    spoil(*source, block);
    ASSERT_EQ(rebuild(source, empty, {lender(third)}), 0);
    verify(empty);
    ASSERT_EQ(Volume(empty).files().usage().bytes, files().usage().bytes);
  }
}

TEST_F(LostBlocks, NoneIsCopiedAsLostThatOnlyTheSinkHasOutOfReach) {
  const auto source = disk->clone(), own = disk->clone();
  spoil(*source, block_at({large, kFanout, 1}));
  spoil(*own, block_at({large, 0, 2}));
  mark_damage(own, "rot");
  EXPECT_EQ(rebuild(source, own), 0);
  verify(own);
}

TEST_F(LostBlocks, NoneIsCopiedAsLostThatTheSinkHasInAnotherPlace) {
  const auto older = disk->clone();
  ASSERT_EQ(files().unlink(kRootInode, "large", {}), 0);
  files().write(last, 0, Bytes(kBlockSize, 7), {});
  commit();
  spoil(*disk, block_at({last}));
  EXPECT_EQ(rebuild(disk, older), 0);
  verify(older);
}

TEST_F(LostBlocks, ASinkThatCouldNotReadTheManifestOverwritesNothing) {
  const auto own = disk->clone();
  files().write(large, 0, Bytes(kMiB, 9), {});
  commit();
  const Bytes manifest = own->load("manifest").value();
  own->replace("manifest", Bytes(manifest.size()));
  Sink sink(own);
  own->replace("manifest", manifest);
  for (Source source(disk); !sink.done(); verify(own->clone())) {
    sink.receive(source.answer(sink.next_request().value()));
  }
  EXPECT_EQ(Volume(own->clone()).files().usage().bytes, files().usage().bytes);
}

TEST_F(LostBlocks, NorIsItUsedForMending) {
  const auto own = disk->clone();
  const Bytes manifest = own->load("manifest").value();
  own->replace("manifest", Bytes(manifest.size()));
  Sink sink(own);
  own->replace("manifest", manifest);
  EXPECT_THROW(restore(own, sink, {}), SystemError);
  verify(own->clone());
}

TEST_F(LostBlocks, NoneIsCopiedAsLostThatOnlyASinkWithoutItsManifestHas) {
  files().write(last, 0, Bytes(100, 8), {});
  commit();
  const auto own = disk->clone();
  own->replace("manifest", Bytes(kBlockSize));
  spoil(*disk, block_at({last}));
  EXPECT_EQ(rebuild(disk, own), 0);
  verify(own);
}

TEST_F(LostBlocks, AnOlderCopyOfWhatLayBelowALostIndexIsNotGivenUp) {
  const auto older = disk->clone();
  files().write(large, kMiB, Bytes(1), {});
  commit();
  spoil(*disk, block_at({large, kFanout, 1}));
  EXPECT_THROW(rebuild(disk, older), Damaged);
  verify(older);
  EXPECT_EQ(read_committed(older)->index, index - 1);
}

TEST_F(LostBlocks, ARebuildKeepsItsOwnCopyOfOneThatOnlyReadsWronglyForNow) {
  const BlockName block = block_at({last});
  const auto source = disk->clone(), own = disk->clone();
  spoil(*source, block);
  spoil(*own, block);
  mark_damage(own, "rot");
  EXPECT_EQ(rebuild(source, own), 1);
  spoil(*own, block);
  verify(own);
}

TEST_F(LostBlocks, NoneIsCopiedAsLostThatTheSinkCannotReadInAnotherPlace) {
  files().write(last, 0, Bytes(100, 8), {});
  commit();
  const auto older = disk->clone();
  const Address address = volume->store_of_files().tree().find({last})->pointer.address;
  ASSERT_EQ(files().truncate(last, 0, {}), 0);
  files().write(large, 5 * kMiB, Bytes(100, 8), {});
  commit();
  spoil(*disk, block_at({large, 5 * kMiB / kBlockSize}));
  older->spoil_sector("files", address * kBlockSize);
  EXPECT_THROW(rebuild(disk, older), Damaged);
  EXPECT_EQ(read_committed(older)->index, index - 1);
}

TEST_F(LostBlocks, OneThatIsNowhereDoesNotStopTheMendingOfOthers) {
  const BlockName lost = block_at({last});
  const auto own = disk->clone(), peer = disk->clone();
  spoil(*peer, lost);
  for (const BlockName& block : {lost, block_at({large, 1}), block_at({large, kFanout, 1})}) {
    spoil(*own, block);
  }
  mark_damage(own, "rot");
  Sink sink(own);
  restore(own, sink, {lender(peer)}, OnDamage::kSkip);
  EXPECT_EQ(sink.progress().lost, 1);
  spoil(*own, lost);
  verify(own);
}

TEST_F(LostBlocks, MendingGivesUpNoIndexBlock) {
  const BlockName lost = block_at({large, kFanout, 1});
  const auto own = disk->clone();
  spoil(*own, lost);
  mark_damage(own, "rot");
  Sink sink(own);
  EXPECT_THROW(restore(own, sink, {}, OnDamage::kSkip), Damaged);
  spoil(*own, lost);
  verify(own);
}

TEST_F(LostBlocks, NorDoesALostIndexBlockStopTheMendingOfOthers) {
  const BlockName lost = block_at({large, kFanout, 1});
  const auto own = disk->clone(), peer = disk->clone();
  spoil(*peer, lost);
  for (const BlockName& block : {lost, block_at({last}), block_at({0, 0, 1})}) {
    spoil(*own, block);
  }
  mark_damage(own, "rot");
  Sink sink(own);
  EXPECT_THROW(restore(own, sink, {lender(peer)}, OnDamage::kSkip), Damaged);
  spoil(*own, lost);
  verify(own);
}

TEST_F(LostBlocks, ACheckpointIsDispensableUnlessItMayHaveTheLastCopyOfOne) {
  for (const BlockName& block : all_blocks()) {
    SCOPED_TRACE(
        fmt::format("{} {} {}", block.place.object, block.place.block, block.place.height));
    const auto bad = disk->clone();
    spoil(*bad, block);
    EXPECT_NO_THROW(require_dispensable(disk, lender(bad), lender(disk)));
    EXPECT_THROW(require_dispensable(disk, lender(bad), lender(bad)), Damaged);
    if (block.place.height > 0) continue;
    EXPECT_NO_THROW(require_dispensable(bad, lender(bad), lender(bad)));
  }
}

TEST_F(LostBlocks, ThatIsFoundOutThoughTheSourceKeepsCommitting) {
  const auto own = disk->clone();
  const BlockName block = block_at({last});
  spoil(*disk, block);
  Source source(disk);
  int commits = 0;
  const Lender busy = [&](ByteView request) {
    for (const int last_commit = std::min(commits + 2, 8); commits < last_commit; ++commits) {
      files().write(large, 0, Bytes(kBlockSize, commits), {});
      commit();
    }
    return source.answer(request);
  };
  EXPECT_THROW(require_dispensable(own, busy, lender(disk)), Damaged);
}

TEST_F(LostBlocks, BlocksWithTheSameContentStayReadable) {
  files().set_lost({block_at({large, 1})});
  EXPECT_EQ(read(large, 5, kBlockSize - 5), kBlockSize - 5);
  EXPECT_THROW(read(large, 5, kBlockSize), Lost);
  EXPECT_EQ(read(large, 2 * kBlockSize, kMiB), kMiB);
}

TEST_F(LostBlocks, WritingTheSameContentAgainEndsTheLoss) {
  files().set_lost({block_at({large, 1})});
  EXPECT_EQ(files().write(large, kBlockSize, Bytes(kBlockSize, 7), {}), kBlockSize);
  reopen();
  EXPECT_EQ(read(large, 0, kMiB), kMiB);
}

TEST_F(LostBlocks, RemovingTheFileEndsTheLoss) {
  files().set_lost({block_at({large, 1})});
  EXPECT_EQ(files().unlink(kRootInode, "large", {}), 0);
  EXPECT_THAT(files().lost(), testing::IsEmpty());
}

TEST_F(LostBlocks, AFileWithoutItsIndexLosesItsNameAndKeepsItsRoom) {
  files().set_lost({block_at({large, kFanout, 1})});
  EXPECT_EQ(files().unlink(kRootInode, "large", {}), 0);
  files().free_orphans();
  EXPECT_EQ(files().lookup(kRootInode, "large"), -ENOENT);
  EXPECT_TRUE(files().is_orphan(large));
}

TEST_F(LostBlocks, NewFilesPassOverLostInodes) {
  files().set_lost({block_at({0, last / 32})});
  const Inode fresh = files().create(folder, "new", {.mode = S_IFREG}, {});
  EXPECT_EQ(fresh, last / 32 * 32 + 32);
}

}  // namespace
}  // namespace understudy::volume
