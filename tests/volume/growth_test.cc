// What must not take longer, or all at once, as more is stored.
#include <gtest/gtest.h>

#include "base/temporary_folder.h"
#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

TEST(Bitmap, CopiesStayAsTheyWere) {
  std::mt19937 random(1);
  Bitmap bitmap;
  std::set<Address> model;
  std::vector<std::pair<Bitmap, std::set<Address>>> copies;
  for (int step = 0; step < 3000; ++step) {
    const Address address = (random() % 4 << 18) + (1 << 18) - 100 + random() % 200;
    if (model.insert(address).second) {
      bitmap.set(address);
    } else {
      bitmap.clear(address);
      model.erase(address);
    }
    if (step % 100 == 0) copies.emplace_back(bitmap, model);
    if (step % 1000 != 999) continue;
    bitmap.add(copies[3].first);
    model.insert(copies[3].second.begin(), copies[3].second.end());
  }
  for (const auto& [copy, expected] : copies) {
    const Bitmap decoded(copy.runs());
    EXPECT_EQ(copy.count(), expected.size());
    EXPECT_EQ(decoded.count(), expected.size());
    for (const Address address : expected) ASSERT_TRUE(copy.test(address) && decoded.test(address));
  }
}

TEST(Bitmap, IsTheSamePackedOrNot) {
  std::mt19937 random(1);
  Bitmap::Runs runs{0};
  std::vector<bool> model;
  while (runs.size() < 30'000) {
    runs.push_back(1 + random() % (runs.size() > 10'000 && random() % 1500 == 0 ? 600'000 : 70));
    model.resize(model.size() + runs.back(), runs.size() % 2 == 0);
  }
  Bitmap bitmap(runs);
  EXPECT_EQ(bitmap.runs(), runs);
  for (int step = 0; step < 50; ++step) {
    const Address address = random() % model.size();
    model[address] ? bitmap.clear(address) : bitmap.set(address);
    model[address].flip();
    const Bitmap::Runs before = Bitmap(bitmap).runs();
    bitmap.pack_some();
    ASSERT_EQ(bitmap.runs(), before);
  }
  EXPECT_EQ(bitmap.count(), std::count(model.begin(), model.end(), true));
  for (Address at = 0; at < model.size(); ++at) ASSERT_EQ(bitmap.test(at), model[at]) << at;
}

TEST(Space, NewBlocksAreNotScatteredOverTheGapsOfOldOnes) {
  Bitmap::Runs runs;
  for (int i = 0; i < 1000; ++i) runs.insert(runs.end(), {1, 127});
  Space space{Bitmap(runs)};
  const Address first = space.allocate();
  for (Address next = first + 1; next < first + 1000; ++next) ASSERT_EQ(space.allocate(), next);
}

class SmallCache : public testing::Test {
 protected:
  SmallCache() { store.load(require_manifest(disk)); }

  std::shared_ptr<SimulatedDisk> disk = blank_disk(7);
  Store store{disk, kFiles, Access::kWrite};
};

TEST_F(SmallCache, KeepsWhatIsInUseWhileMuchPassesThrough) {
  for (uint64_t block = 0; block < 3000; ++block) store.edit(5, block)[0] = 1;
  store.spill();
  store.set_cache_limit(kMiB);
  for (uint64_t block = 10; block < 3000; ++block) {
    store.view(5, block);
    const uint64_t before = disk->bytes_read();
    store.view(5, block % 10);
    ASSERT_TRUE(block < 500 || disk->bytes_read() == before) << block;
  }
  EXPECT_LT(store.tree().cached_bytes(), kMiB + 64 * kKiB);
}

TEST_F(SmallCache, LeavesACutLittleToSeal) {
  store.cache_content(kMiB, {});
  for (uint64_t block = 0; block < 8000; ++block) store.edit(5, block)[0] = block;
  EXPECT_FALSE(store.tree().exceeds({.cached_bytes = SIZE_MAX, .dirty_blocks = 2200}));
}

// Blocks that leave the tree wait in the ring, and their addresses are soon used again.
TEST_F(SmallCache, MetadataThatPassesThroughTheRingIsInvisible) {
  store.cache_content(2 * kMiB, {});
  store.set_cache_limit(8 * kKiB);
  Replica plain(7);
  FileSystem files(store, require_manifest(disk).checkpoint.file_system);
  Model model(7, files);
  for (int round = 0; round < 100; ++round) {
    model.change(files, 1 + round % 20);
    plain.model.change(plain.volume->files(), 1 + round % 20);
    ASSERT_EQ(files.usage().bytes, plain.volume->files().usage().bytes);
    store.freeze();
    store.make_durable();
    store.committed({});
  }
  model.expect_equal(files);
  EXPECT_EQ(store.tree().root().hash, plain.volume->store_of_files().freeze().root.hash);
  EXPECT_EQ(store.tree().prune(), std::nullopt);
}

TEST(LargeFile, IsEmptiedWithoutReadingItsIndex) {
  Replica replica(1);
  const uint64_t empty = replica.volume->files().usage().bytes;
  const Inode file = add_random_file(replica, 3 * kMiB);
  FileSystem& files = replica.volume.emplace(replica.disk).files();
  files.attributes(file);
  const uint64_t before = replica.disk->bytes_read();
  const Inode aside = files.set_content_aside(file, {});
  files.hold(aside);
  EXPECT_EQ(replica.disk->bytes_read(), before);
  EXPECT_EQ(files.attributes(file).blocks, 0);
  EXPECT_EQ(files.next_block(file, 0), std::nullopt);
  EXPECT_EQ(files.attributes(aside).blocks * kBlockSize, 3 * kMiB);
  files.release(aside);
  files.unlink(kRootInode, "file", {});
  EXPECT_EQ(files.usage().bytes, empty);
}

TEST(LargeFile, IsAllocatedAndCopiedWithoutItsZeros) {
  Replica replica(1);
  FileSystem& files = replica.volume->files();
  const Inode file = files.create(kRootInode, "file", {.mode = S_IFREG}, {});
  const uint64_t empty = files.usage().bytes;
  files.write(file, kMiB, bytes_of("old"), {});
  ASSERT_EQ(files.allocate(file, 0, 256 * kMiB, false, {}), 0);
  files.write(file, kMiB + 5000, bytes_of("new"), {});
  EXPECT_EQ(files.attributes(file).blocks * kBlockSize, 256 * kMiB);
  replica.advance(0);
  EXPECT_LT(replica.disk->content("files").size(), 2 * kMiB);

  const auto disk = std::make_shared<SimulatedDisk>();
  EXPECT_LT(transfer(replica.disk, disk).fetched, 2 * kMiB);
  verify(disk);
  Volume copy(disk);
  EXPECT_EQ(copy.files().usage().bytes, files.usage().bytes);
  const uint64_t before = disk->bytes_read();
  EXPECT_EQ(copy.files().seek_hole(file, 0), 256 * kMiB);
  EXPECT_LT(disk->bytes_read() - before, 20 * kBlockSize);
  Bytes content(5005, 1);
  copy.files().read(file, kMiB - 1, content);
  EXPECT_EQ(text_of(content), '\0' + ("old" + std::string(4997, 0)) + "new" + '\0');
  copy.files().truncate(file, 0, {});
  EXPECT_EQ(copy.files().usage().bytes, empty);
}

// A transfer keeps whichever of the two its sink has, so replicas differ in this.
TEST(BlankBlocks, CannotBeToldFromStoredZeros) {
  Replica replica(1);
  const Inode file = add_random_file(replica, kMiB);
  const std::array disks{replica.disk->clone(), replica.disk->clone(), replica.disk->clone()};
  std::mt19937_64 random(1);
  for (Index index = 100; index < 160; ++index) {
    const uint64_t offset = random() % (3 * kMiB), length = 1 + random() % kMiB,
                   draw = random() % 5;
    for (int side = 0; side < 2; ++side) {
      Volume volume(disks.at(side));
      FileSystem& files = volume.files();
      if (draw == 0) files.write(file, offset, Bytes(length / 8, index), {});
      if (draw == 1) files.punch_hole(file, offset, length, {});
      if (draw == 2) files.truncate(file, offset, {});
      if (draw > 2) files.allocate(file, offset, length, false, {});
      if (Bytes content(length); draw > 2 && side == 1) {
        files.read(file, offset, content);
        files.write(file, offset, content, {});
      }
      const auto draft = volume.cut(index, {});
      draft->write();
      draft->commit();
    }
    transfer(disks.at(random() % 2), disks[2]);
    for (const auto& disk : disks) {
      verify(disk);
      ASSERT_EQ(require_manifest(disk).checkpoint.files_hash(),
                require_manifest(disks[1]).checkpoint.files_hash());
      ASSERT_EQ(Volume(disk).files().usage().bytes, CommittedFiles(disks[1]).files().usage().bytes);
    }
  }
}

TEST(LargeFile, KeepsItsRoomOnTheDiskUntilItIsWritten) {
  const TemporaryFolder folder;
  create(folder.path(), {}, 1, {});
  Volume volume(folder.path());
  const auto reserved = [&] {
    volume.write_back();
    struct stat status {};
    ::stat((folder / "reserve").c_str(), &status);
    return status.st_blocks * S_BLKSIZE / kMiB;
  };
  const Inode file = volume.files().create(kRootInode, "file", {.mode = S_IFREG}, {});
  volume.files().allocate(file, 0, 12 * kMiB, false, {});
  EXPECT_EQ(reserved(), 12);
  volume.files().write(file, 0, Bytes(4 * kMiB, 1), {});
  EXPECT_EQ(reserved(), 8);
  volume.files().truncate(file, 0, {});
  EXPECT_EQ(reserved(), 0);
}

TEST(LargeStore, OneBadBlockCostsLittleReading) {
  Replica peer(1);
  const Inode file = add_random_file(peer, 4 * kMiB);
  const auto disk = peer.disk->clone();
  Manifest manifest = require_manifest(disk);
  manifest.used[kFiles].insert(manifest.used[kFiles].end(), {10'000, 2'000'000});
  save_manifest(disk, manifest);
  const Slot* slot = peer.volume->store_of_files().tree().find({file, 300});
  disk->content("files")[slot->pointer.address * kBlockSize] ^= 1;

  Bytes content(4 * kMiB);
  EXPECT_THROW(Volume(disk).files().read(file, 0, content), Damaged);
  const uint64_t before = disk->bytes_read();
  transfer(peer.disk, disk);
  EXPECT_LT(disk->bytes_read() - before, 20 * kBlockSize);
  EXPECT_EQ(Volume(disk).files().read(file, 0, content), content.size());
}

TEST(LargeFolder, IsCopiedWithOneReadOfEachBlock) {
  Replica replica(1);
  for (int i = 0; i < 5000; ++i) {
    replica.volume->files().create(kRootInode, std::to_string(i), {.mode = S_IFREG}, {});
  }
  replica.advance(0);
  Store store(replica.disk, kFiles, Access::kRead);
  const Manifest manifest = require_manifest(replica.disk);
  store.load(manifest);
  store.set_cache_limit(64 * kKiB);
  FileSystem files(store, manifest.checkpoint.file_system);
  const uint64_t before = replica.disk->bytes_read();
  EXPECT_EQ(clone(files, {"/"}, std::make_shared<SimulatedDisk>(), 1, {}).files, 5000);
  EXPECT_LT(replica.disk->bytes_read() - before, files.usage().bytes * 5 / 4);
}

TEST(LargeFolder, IsNotSearchedForThePathOfAChild) {
  Replica replica(1);
  for (int i = 0; i < 5000; ++i) {
    replica.volume->files().create(kRootInode, std::to_string(i), {.mode = S_IFDIR}, {});
  }
  replica.advance(0);
  FileSystem& files = replica.volume.emplace(replica.disk).files();
  for (const std::string name : {"1", "2", "3"}) {
    const Inode child = files.lookup(kRootInode, name);
    files.attributes(child);
    const uint64_t before = replica.disk->reads();
    EXPECT_EQ(files.path_of(child), "/" + name);
    EXPECT_EQ(replica.disk->reads(), before);
  }
  const Inode child = files.lookup(kRootInode, "1");
  files.rename(kRootInode, "1", kRootInode, "2", RENAME_EXCHANGE, {});
  EXPECT_EQ(files.path_of(child), "/2");
}

TEST(FirstCopy, GoesOnAfterPowerIsLostAtAnyStep) {
  Replica replica(1);
  add_random_file(replica, 4 * kMiB);
  std::mt19937_64 random(1);
  uint64_t least = UINT64_MAX;
  for (uint64_t steps = 0;; ++steps) {
    const auto disk = std::make_shared<SimulatedDisk>();
    disk->fail_after(steps);
    try {
      Sink sink(disk);
      sink.risk_at_most(kMiB);
      transfer(replica.disk, sink);
      break;
    } catch (const SystemError&) {
      disk->lose_power(random);
    }
    if (!read_committed(disk)) least = std::min(least, transfer(replica.disk, disk).fetched);
    verify(disk);
    ASSERT_EQ(require_manifest(disk).checkpoint.files_hash(),
              require_manifest(replica.disk).checkpoint.files_hash());
    ASSERT_EQ(Volume(disk).files().usage().bytes, replica.volume->files().usage().bytes);
  }
  EXPECT_LT(least, 2 * kMiB);
}

TEST(ColdSource, ReadsTheDiskInOrderAndAsksForAllOfARequestAtOnce) {
  Replica replica(1);
  const Inode file = add_random_file(replica, 4 * kMiB);
  for (uint64_t i = 0; i < 1024; ++i) {
    replica.volume->files().write(file, i * 331 % 1024 * kBlockSize, Bytes(kBlockSize, 2), {});
  }
  replica.advance(0);
  replica.disk->empty_cache();
  const uint64_t before = replica.disk->reads();
  transfer(replica.disk, std::make_shared<SimulatedDisk>());
  EXPECT_EQ(replica.disk->unannounced_reads(), 0);
  EXPECT_LT(replica.disk->reads() - before, 100);
}

}  // namespace
}  // namespace understudy::volume
