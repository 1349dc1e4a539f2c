#include "volume/right_of_way.h"

#include <gtest/gtest.h>

#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

TEST(RightOfWay, AStepWaitsForALateWriteOfTheLogButNotForEver) {
  static LogWait wait;
  give_right_of_way(wait);
  const auto disk = blank_disk();
  BlockFile file(disk, kFiles, Access::kWrite);
  const auto time_a_step = [&] {
    file.write(1, Bytes(kBlockSize));
    const Instant began = Clock::now();
    file.write_back();
    return Clock::now() - began;
  };
  wait = Clock::now() - 1s;
  EXPECT_GE(time_a_step(), 100ms);
  wait = Instant();
}

}  // namespace
}  // namespace understudy::volume
