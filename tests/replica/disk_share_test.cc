#include "replica/process/disk_share.h"

#include <gtest/gtest.h>

#include <list>

#include "base/temporary_folder.h"
#include "replica/process/state_folder.h"

namespace understudy::replica {
namespace {

// Other replicas may run on this machine, so the count can be higher.
TEST(DiskShare, CountsRunningReplicasUnderOtherParents) {
  constexpr uint64_t kFolders = 8;
  const TemporaryFolder scratch;
  std::list<StateFolder> states;
  while (states.size() < kFolders)
    states.emplace_back(scratch / std::to_string(states.size()) / "a", "group");
  EXPECT_GE(DiskShare::measure(states.front().path()).sharers, kFolders);
}

TEST(DiskShare, LearnsWhatTheOthersStoreWhereverTheyAre) {
  const TemporaryFolder scratch;
  const StateFolder own(scratch / "here" / "a", "group");
  const StateFolder elsewhere(scratch / "there" / "a", "group");
  const Fd announcement = DiskShare::announce(elsewhere.path(), 12'345 * kMiB);
  EXPECT_EQ(std::ranges::count(DiskShare::measure(own.path()).others_files, 12'345 * kMiB), 1);
}

TEST(DiskShare, ABusyReplicaGetsWhatIdleOnesDoNotNeed) {
  DiskShare share{
      .free = 66 * kGiB, .sharers = 128, .others_files = std::vector<uint64_t>(127, kMiB)};
  EXPECT_EQ(share.bytes(), share.free / 128);
  while (share.files + 32 * kMiB <= share.volume_room(share.fit_log(kGiB), 4 * kGiB)) {
    share.taken = share.files += 32 * kMiB;
    share.free -= 32 * kMiB;
  }
  EXPECT_GT(share.files, 20 * kGiB);
}

TEST(DiskShare, BusyReplicasAndUnknownOnesShareEqually) {
  const DiskShare share{
      .free = 12 * kGiB, .sharers = 4, .files = 9 * kGiB, .others_files = {0, 5 * kGiB}};
  EXPECT_EQ(share.part_of_free(), 4 * kGiB);
}

}  // namespace
}  // namespace understudy::replica
