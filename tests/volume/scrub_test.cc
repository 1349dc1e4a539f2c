// The scrub finds every bad block, and replicas that are damaged in different places mend each
// other.
#include "volume/scrub.h"

#include <gtest/gtest.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

using DiskPointer = std::shared_ptr<SimulatedDisk>;

std::vector<Lender> lenders(const std::vector<Folder>& folders) {
  std::vector<Lender> all;
  all.reserve(folders.size());
  for (const Folder& folder : folders) {
    all.emplace_back([folder](ByteView request) { return Source(folder).answer(request); });
  }
  return all;
}

void run_pass(Scrub& scrub) {
  while (!scrub.advance(50, 1s)) {
  }
}

std::vector<Located> all_blocks(const Folder& folder) {
  CheckpointReader reader(folder, Access::kRead);
  std::vector<Located> blocks;
  for (const Part part : kParts) {
    if (reader.root(part).pointer.address != 0) blocks.push_back(reader.root(part));
  }
  for (size_t next = 0; next < blocks.size(); ++next) {
    const Located block = blocks[next];
    if (block.place.height == 0) continue;
    const auto children = *decode_index(reader.read({&block, 1}), block.pointer, reader.seed());
    for (size_t i = 0; i < children.size(); ++i) {
      if (children[i].address == 0) continue;
      blocks.push_back({block.part, child_of(block.place, i, children[i].height), children[i]});
    }
  }
  return blocks;
}

Located block_at(const Folder& folder, const Place& place) {
  const std::vector<Located> blocks = all_blocks(folder);
  return *std::ranges::find_if(
      blocks, [&](const Located& block) { return block.part == kFiles && block.place == place; });
}

void spoil(const DiskPointer& disk, const Located& block) {
  disk->content(block.part == kFiles ? "files"
                                     : "attachments")[block.pointer.address * kBlockSize + 12] ^= 1;
}

// The same checkpoint at other addresses.
DiskPointer copy_of_checkpoint(const Folder& folder) {
  auto disk = std::make_shared<SimulatedDisk>();
  transfer(folder, disk);
  return disk;
}

void restore_from(const Folder& folder, const std::vector<Folder>& peers) {
  mark_damage(folder, "a test");
  Sink sink(folder);
  restore(folder, sink, lenders(peers));
}

TEST(Scrub, KnowsOfABadBlockAfterARestartUntilItIsMended) {
  const Replica replica(1, 60);
  const DiskPointer disk = replica.disk->clone();
  const std::vector<Located> blocks = all_blocks(disk);
  spoil(disk, *std::ranges::find(blocks, 0, [](auto& block) { return block.place.height; }));
  Scrub scrub(disk);
  run_pass(scrub);
  scrub.mend({});
  EXPECT_EQ(Scrub(disk).flaws(), 1);
  EXPECT_EQ(Scrub(disk).mend(lenders({replica.disk})).mended, 1);
  EXPECT_EQ(Scrub(disk).flaws(), 0);
}

TEST(Scrub, FindsAFlippedBitInAnyBlockAndMendsContentInPlace) {
  const Replica replica(1, 60);
  const DiskPointer peer = copy_of_checkpoint(replica.disk);
  for (const Located& block : all_blocks(replica.disk)) {
    const DiskPointer disk = replica.disk->clone();
    spoil(disk, block);
    Scrub scrub(disk);
    run_pass(scrub);
    ASSERT_EQ(scrub.flaws(), 1);
    const Scrub::Mending mending = scrub.mend(lenders({peer}));
    ASSERT_EQ(mending.needs_rebuild.has_value(), block.place.height > 0);
    if (mending.needs_rebuild) continue;
    ASSERT_EQ(mending.mended, 1);
    ASSERT_EQ(scrub.flaws(), 0);
    ASSERT_TRUE(disk->content("files") == replica.disk->content("files"));
    ASSERT_TRUE(disk->content("attachments") == replica.disk->content("attachments"));
  }
}

TEST(Scrub, MendsASectorThatCannotBeRead) {
  Replica replica(1);
  const Inode file = add_random_file(replica, kMiB);
  const DiskPointer peer = copy_of_checkpoint(replica.disk);
  replica.disk->spoil_sector("files",
                             block_at(replica.disk, {file, 7}).pointer.address * kBlockSize);
  Scrub scrub(replica.disk);
  run_pass(scrub);
  EXPECT_EQ(scrub.mend(lenders({peer})).mended, 1);
  EXPECT_NO_THROW(verify(replica.disk));
}

TEST(Scrub, MendsOneCopyOfTheManifest) {
  const Replica replica(1, 20);
  const Bytes sound = replica.disk->content("manifest");
  replica.disk->content("manifest")[30] ^= 1;
  Scrub scrub(replica.disk);
  EXPECT_EQ(replica.disk->content("manifest"), sound);
  replica.disk->content("manifest")[30] ^= 1;
  run_pass(scrub);
  EXPECT_EQ(replica.disk->content("manifest"), sound);
}

TEST(Scrub, TakesNoCommitForDamageAndMissesNothingOld) {
  Replica replica(2, 500);
  std::mt19937_64 random(1);
  Scrub scrub(replica.disk);
  for (int passes = 0; passes < 3; passes += scrub.advance(1 + random() % 60, 1s) ? 1 : 0) {
    replica.advance(10);
  }
  EXPECT_EQ(scrub.flaws(), 0);

  Replica busy(3);
  const Inode file = add_random_file(busy, 4 * kMiB);
  for (const uint64_t block : {300, 301, 777, 1023}) {
    spoil(busy.disk, block_at(busy.disk, {file, block}));
  }
  Scrub beside(busy.disk);
  for (uint8_t value = 0; !beside.advance(20, 1s); ++value) {
    busy.volume->files().write(file, 2 * kMiB, Bytes(kMiB / 2, value), {});
    busy.advance(0);
  }
  EXPECT_EQ(beside.flaws(), 4);
}

TEST(Scrub, GoesOnFromItsSavedPosition) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 8 * kMiB);
  const Located early = block_at(replica.disk, {file, 5});
  spoil(replica.disk, block_at(replica.disk, {file, 2000}));
  Scrub first(replica.disk);
  EXPECT_FALSE(first.advance(1000, 1s));
  first.save_position();
  spoil(replica.disk, early);
  Scrub second(replica.disk);
  run_pass(second);
  EXPECT_EQ(second.flaws(), 1);
  EXPECT_LT(second.blocks_read(), 1100);
  EXPECT_EQ(Scrub(replica.disk).position().last_pass, 1s);
}

TEST(Scrub, NeverWritesOverABlockThatWasReusedWhileItBorrowed) {
  Replica replica(1);
  const Inode file = add_random_file(replica, kMiB);
  const DiskPointer peer = copy_of_checkpoint(replica.disk);
  spoil(replica.disk, block_at(replica.disk, {file, 100}));
  Scrub scrub(replica.disk);
  run_pass(scrub);
  const std::vector<Lender> slow{[&](ByteView request) {
    for (uint8_t value = 0; value < 2; ++value) {
      replica.volume->files().write(file, 0, Bytes(kMiB, value), {});
      replica.advance(0);
    }
    return Source(peer).answer(request);
  }};
  EXPECT_EQ(scrub.mend(slow).mended, 0);
  EXPECT_EQ(scrub.flaws(), 0);
  EXPECT_NO_THROW(verify(replica.disk));
}

TEST(Scrub, AsksForARebuildOnlyIfThatWouldHelp) {
  Replica replica(1);
  const Inode file = add_random_file(replica, kMiB);
  const DiskPointer alike = copy_of_checkpoint(replica.disk);
  const DiskPointer disk = copy_of_checkpoint(replica.disk);
  for (const DiskPointer& each : {disk, alike}) spoil(each, block_at(each, {file, 9}));
  replica.volume->files().write(file, 9 * kBlockSize, Bytes(10, 1), {});
  replica.advance(0);
  Scrub scrub(disk);
  run_pass(scrub);
  const Folder empty = std::make_shared<SimulatedDisk>();
  EXPECT_FALSE(scrub.mend(lenders({alike, empty})).needs_rebuild);
  EXPECT_EQ(scrub.flaws(), 1);
  EXPECT_NO_THROW(read_committed(disk));
  EXPECT_TRUE(scrub.mend(lenders({alike, replica.disk})).needs_rebuild);
}

TEST(Scrub, ReadsARealDiskBesideItsVolume) {
  const TemporaryFolder folder;
  const Replica peer(4, 200);
  transfer(peer.disk, folder / "volume");
  const Volume running(folder / "volume");
  const Located last = all_blocks(folder / "volume").back();
  BlockFile(folder / "volume", last.part, Access::kMend)
      .write(last.pointer.address, Bytes(kBlockSize, 0xee));
  Scrub scrub(folder / "volume");
  run_pass(scrub);
  EXPECT_EQ(scrub.mend(lenders({peer.disk})).mended, 1);
  EXPECT_NO_THROW(verify(folder / "volume"));
}

// Index blocks are hit as often as content, so that much of what is sound lies out of reach.
TEST(Restore, SucceedsWheneverEachBlockIsSoundSomewhere) {
  for (uint64_t seed = 1; seed <= 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Replica replica(seed, 100);
    const std::array disks{replica.disk->clone(), copy_of_checkpoint(replica.disk),
                           copy_of_checkpoint(replica.disk)};
    for (size_t which = 0; which < disks.size(); ++which) {
      const std::vector<Located> blocks = all_blocks(disks[which]);
      std::mt19937_64 alike(seed);
      for (const Located& block : blocks) {
        if (alike() % 3 != which && random() % 4 == 0) spoil(disks[which], block);
      }
    }
    restore_from(disks[0], {disks[1], disks[2]});
    EXPECT_EQ(read_committed(disks[0])->index, replica.model.index());
    expect_stored(disks[0], replica.model);
  }
}

TEST(Restore, BorrowsFromOlderAndNewerCheckpoints) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 2 * kMiB);
  const auto change = [&](uint64_t block) {
    replica.volume->files().write(file, block * kBlockSize, Bytes(10, 1), {});
    replica.advance(0);
    return copy_of_checkpoint(replica.disk);
  };
  const DiskPointer older = change(0);
  const DiskPointer disk = change(1);
  const Index index = replica.model.index();
  const DiskPointer newer = change(2);
  for (const Located& block :
       {block_at(disk, {file, 1}), block_at(disk, {file, 2}), block_at(disk, {file, 256, 1})}) {
    spoil(disk, block);
  }
  EXPECT_THROW(restore_from(disk, {older}), Damaged);
  EXPECT_THROW(read_committed(disk), Damaged);
  restore_from(disk, {older, newer});
  EXPECT_EQ(read_committed(disk)->index, index);
  EXPECT_NO_THROW(verify(disk));
}

TEST(Restore, TakesNoWrongBlockFromALender) {
  Replica replica(1);
  const Inode file = add_random_file(replica, kMiB);
  const DiskPointer disk = copy_of_checkpoint(replica.disk);
  spoil(disk, block_at(disk, {file, 1}));
  mark_damage(disk, "a test");
  Sink sink(disk);
  const Lender garbling = [&](ByteView request) {
    Bytes answer = Source(replica.disk).answer(request);
    answer.back() ^= 1;
    return answer;
  };
  EXPECT_THROW(restore(disk, sink, {garbling}), Damaged);
}

}  // namespace
}  // namespace understudy::volume
