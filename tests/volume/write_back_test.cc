#include <gtest/gtest.h>

#include "base/disk_turns.h"
#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

// How many pieces the disk is given for what `write` writes, while the log is stuck.
int pieces_beside_a_late_log(const std::function<void(BlockFile&)>& write) {
  const auto disk = blank_disk();
  BlockFile file(disk, kFiles, Access::kWrite);
  write(file);
  int pieces = 0;
  disk->on_write_back = [&] { ++pieces; };
  take_turns_with_log([] { return LogProgress{Instant(1ns)}; });
  file.write_back();
  file.write_back();
  take_turns_with_log(nullptr);
  return pieces;
}

TEST(WriteBack, GoesInSmallPiecesWhileTheLogIsLate) {
  EXPECT_GE(pieces_beside_a_late_log([](BlockFile& file) { file.write(256, Bytes(kMiB)); }), 8);
}

TEST(WriteBack, TakesNoTurnForWhatIsClean) {
  EXPECT_EQ(pieces_beside_a_late_log([](BlockFile& file) { file.write(300, Bytes(kBlockSize)); }),
            1);
}

}  // namespace
}  // namespace understudy::volume
