// The map of used blocks, in a store so large that it has layers. The bulk is only marked as used.
#include <gtest/gtest.h>

#include "tests/volume/support.h"
#include "volume/scrub.h"

namespace understudy::volume {
namespace {

class UsedBlocks : public testing::Test {
 protected:
  UsedBlocks() { replica.volume.reset(); }

  void open() { stores.emplace(disk, Access::kWrite).load(require_manifest(disk)); }

  void change(int blocks) {
    Space& space = (*stores)[kFiles].space();
    while (blocks-- > 0) {
      const Address address = 100'000 + random() % 4'000'000;
      space.is_live(address) ? space.release(address) : space.occupy(address);
    }
  }

  void commit() { stores->commit_now(checkpoint); }
  Bitmap::Runs live() { return (*stores)[kFiles].space().cut()->runs(); }
  std::optional<Bitmap::Runs> stored() { return load_used(disk, require_manifest(disk), kFiles); }

  void add_layer() {
    open();
    change(20'000);
    commit();
  }

  Replica replica{1, 100};
  std::shared_ptr<SimulatedDisk> disk = replica.disk;
  Checkpoint checkpoint = require_manifest(disk).checkpoint;
  std::optional<Stores> stores;
  std::mt19937_64 random{1};
};

TEST_F(UsedBlocks, ACommitWritesLittleMoreThanWhatChanged) {
  open();
  change(400'000);
  commit();
  const Bytes base = disk->content("used.0");
  for (int round = 0; round < 30; ++round) {
    change(2000);
    commit();
    ASSERT_LT(disk->content("manifest").size(), 80 * kKiB);
    ASSERT_LE(require_manifest(disk).layers.value.each.size(), 4);
    if (round % 7 != 0) continue;
    const Bitmap::Runs before = live();
    open();
    ASSERT_EQ(live(), before);
    ASSERT_EQ(CommittedFiles(disk).files().usage().bytes,
              (*stores)[kFiles].tree().blocks() * kBlockSize);
  }
  EXPECT_EQ(disk->content("used.0"), base);
}

TEST_F(UsedBlocks, SurviveAPowerLossAtEveryStepOfAMerge) {
  add_layer();
  const Bitmap::Runs before = live();
  for (uint64_t steps = 0;; ++steps) {
    stores.reset();
    disk = replica.disk->clone();
    open();
    change(20'000);
    const Bitmap::Runs after = live();
    disk->fail_after(steps);
    try {
      commit();
      EXPECT_EQ(stored(), after);
      break;
    } catch (const SystemError&) {
      stores.reset();
      disk->lose_power(random);
    }
    ASSERT_TRUE(stored() == before || stored() == after) << steps;
  }
  EXPECT_EQ(disk->load("used.0"), std::nullopt);
}

TEST_F(UsedBlocks, TheScrubMendsOneCopyOfALayerAndReportsTheLossOfBoth) {
  add_layer();
  const Bytes sound = disk->content("used.0");
  for (const size_t at : {size_t{0}, sound.size() - 1}) {
    disk->content("used.0")[at] ^= 1;
    EXPECT_TRUE(Scrub(disk).advance(1'000'000, {}));
    EXPECT_EQ(disk->content("used.0"), sound);
  }
  disk->remove("used.0");
  EXPECT_THROW(Scrub(disk).advance(1'000'000, {}), Damaged);
  change(20'000);
  commit();
  EXPECT_EQ(stored(), live());
}

TEST_F(UsedBlocks, AreCountedAgainIfALayerIsLost) {
  const uint64_t bytes = Volume(disk).files().usage().bytes;
  add_layer();
  stores.reset();
  disk->remove("used.0");
  const auto copy = std::make_shared<SimulatedDisk>();
  copy_as_stored(disk, copy);
  verify(copy);
  EXPECT_EQ(Volume(copy).files().usage().bytes, bytes);
  EXPECT_THROW(Volume{disk}, Damaged);
  {
    Sink sink(disk);
    restore(disk, sink, {});
  }
  expect_stored(disk, replica.model);
  EXPECT_EQ(Volume(disk).files().usage().bytes, bytes);
}

}  // namespace
}  // namespace understudy::volume
