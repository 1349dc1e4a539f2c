// The pool of pages holds just what full images would, in less room.
#include <gmock/gmock.h>

#include "check/replay.h"
#include "runtime/channel/attachments.h"
#include "tests/process/workers.h"
#include "volume/transfer.h"
#include "volume/volume.h"

namespace understudy::runtime {
namespace {

uint64_t stored_bytes(const Path& state) {
  volume::Volume volume(state / "volume");
  uint64_t bytes = 0;
  for (const volume::AttachmentId id : volume.attachments()) {
    for (const volume::Extent extent : volume.attachment_extents(id)) bytes += extent.length;
  }
  return bytes;
}

uint64_t copy_checkpoint(const Rig& rig, const TemporaryFolder& to) {
  return volume::transfer(rig.state() / "volume", to / "volume").fetched;
}

TEST(Pool, HoldsWhatFullImagesDoThroughEveryKindOfChange) {
  Rig full;
  Rig pooled;
  const TemporaryFolder of_full;
  const TemporaryFolder of_pooled;
  join(pooled, full);
  replace_file(full.state() / kFullImagesMarker, {});
  full.restart();
  start_workers(full);
  pooled.follow(full);
  for (int round = 0; round < kRounds; ++round) {
    full.checkpoint();
    pooled.cut();  // The workers change their memory while it is being saved.
    take_steps(full);
    pooled.follow(full);
    pooled.commit();
    copy_checkpoint(full, of_full);
    copy_checkpoint(pooled, of_pooled);
    ASSERT_EQ(check::compare_checkpoints(of_full.path(), of_pooled.path()), std::nullopt) << round;
    EXPECT_LT(stored_bytes(of_pooled.path()), stored_bytes(of_full.path()) / 3 * 2) << round;
    if (round % 2 == 0) continue;
    pooled.restart();
    pooled.follow(full);
  }
  EXPECT_THAT(full.output(), testing::Not(testing::HasSubstr("E")));
}

TEST(Pool, ReplicasWithOtherHistoriesHaveLittleToSendEachOther) {
  Rig first;
  Rig second;
  const TemporaryFolder copy;
  join(second, first);
  start_workers(first);
  first.checkpoint();
  take_steps(first, 2);
  second.follow(first);
  first.checkpoint();
  second.checkpoint();
  const uint64_t whole = copy_checkpoint(first, copy);
  EXPECT_LT(copy_checkpoint(second, copy), whole / 20);
}

}  // namespace
}  // namespace understudy::runtime
