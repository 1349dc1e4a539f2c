#include "replica/process/disk_share.h"

#include <gtest/gtest-spi.h>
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

class DiskShareOnBtrfs : public testing::Test {
 protected:
  void SetUp() override {
    // The mount then goes with this process, however it ends.
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0)
      GTEST_SKIP() << "needs root";
    if (!run("truncate -s 1G image && mkfs.btrfs -q image >/dev/null && mkdir disk && "
             "mount -o loop image disk && mkdir disk/far && cd disk && "
             "for name in a b stopped far/c far/d; do btrfs -q subvolume create $name; done")) {
      GTEST_SKIP() << "needs btrfs and a loop device";
    }
  }

  void TearDown() override { umount2(disk.c_str(), MNT_DETACH); }

  bool run(std::string_view script) const {
    return std::system(fmt::format("cd {} && {}", top.path().string(), script).c_str()) == 0;
  }

  const TemporaryFolder top;
  const Path disk = top / "disk";
};

TEST_F(DiskShareOnBtrfs, SubvolumesShareIt) {
  std::list<StateFolder> states;
  for (const char* name : {"a", "b", "stopped"}) states.emplace_back(disk / name, "group");
  states.pop_back();
  EXPECT_EQ(DiskShare::measure(disk / "a").sharers, 3);
  for (const char* name : {"stopped", "far/c", "far/d"}) states.emplace_back(disk / name, "group");
  EXPECT_EQ(DiskShare::measure(disk / "a").sharers, 5);
  EXPECT_EQ(DiskShare::device_of(disk / "a"), DiskShare::device_of(disk / "far/c"));
}

TEST_F(DiskShareOnBtrfs, ALimitOnASubvolumeIsTheSizeOfItsDisk) {
  ASSERT_TRUE(
      run("btrfs quota enable disk && btrfs quota rescan -w disk >/dev/null && "
          "btrfs qgroup limit 100M disk/a && btrfs qgroup limit -e 100M disk/b"));
  for (const char* name : {"a", "b"}) {
    const StateFolder state(disk / name, "group");
    replace_file(state.path() / "file", Bytes(40 * kMiB, 1));
    ASSERT_TRUE(run("sync -f disk"));
    const DiskShare share = DiskShare::measure(state.path());
    EXPECT_LE(share.part_of_free(), 60 * kMiB) << name;
    EXPECT_GT(share.part_of_free(), 50 * kMiB) << name;
  }
  EXPECT_GT(DiskShare::measure(disk / "far/c").free, 500 * kMiB);
}

TEST_F(DiskShareOnBtrfs, SoIsOneOnSeveralSubvolumesTogether) {
  ASSERT_TRUE(
      run("btrfs quota enable disk && btrfs qgroup create 1/1 disk && "
          "btrfs subvolume create -i 1/1 disk/e >/dev/null && "
          "btrfs qgroup limit 100M 1/1 disk"));
  // journal/bugs/quota-on-a-state-folder-takes-the-group-down.md
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(DiskShare::measure(disk / "e").free, 100 * kMiB), "free");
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
