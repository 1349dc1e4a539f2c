#include "replica/process/disk_share.h"

#include <gtest/gtest.h>
#include <sys/mount.h>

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

TEST(DiskShare, SubvolumesOfOneBtrfsShareIt) {
  const TemporaryFolder top;
  // The mount then goes with this process, however it ends.
  if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0)
    GTEST_SKIP() << "needs root";
  const std::string script = fmt::format(
      "cd {} && truncate -s 1G image && mkfs.btrfs -q image >/dev/null && mkdir disk && "
      "mount -o loop image disk && mkdir disk/far && cd disk && "
      "for name in a b stopped far/c far/d; do btrfs -q subvolume create $name; done",
      top.path().string());
  if (std::system(script.c_str()) != 0) GTEST_SKIP() << "needs btrfs and a loop device";
  {
    const Path disk = top / "disk";
    std::list<StateFolder> states;
    for (const char* name : {"a", "b", "stopped"}) states.emplace_back(disk / name, "group");
    states.pop_back();
    EXPECT_EQ(DiskShare::measure(disk / "a").sharers, 3);
    for (const char* name : {"stopped", "far/c", "far/d"})
      states.emplace_back(disk / name, "group");
    EXPECT_EQ(DiskShare::measure(disk / "a").sharers, 5);
    EXPECT_EQ(DiskShare::device_of(disk / "a"), DiskShare::device_of(disk / "far/c"));
  }
  umount2((top / "disk").c_str(), MNT_DETACH);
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
