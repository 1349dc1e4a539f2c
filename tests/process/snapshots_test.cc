// Snapshots' names, their schedules, and the folders that show them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/process/room.h"
#include "volume/history.h"

namespace understudy::runtime {
namespace {

using testing::HasSubstr;

TEST(Snapshots, NoNameLiesAheadOrIsGivenTwice) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {"pass"});
  const std::string first = take_snapshot(rig);
  const std::string refusal = std::string(volume::kSecondIsUsed) + first;
  EXPECT_EQ(built_in(rig, {"snapshot", "take"}), refusal);
  built_in(rig, {"snapshot", "drop", first});
  EXPECT_EQ(built_in(rig, {"snapshot", "take", first}), refusal);
  rig.let_pass(1s);
  EXPECT_THAT(built_in(rig, {"snapshot", "take", first}),
              testing::AllOf(testing::StartsWith("@GMT"), testing::Gt(first)));
}

TEST(Snapshots, ACommandGetsOneThoughAScheduleUsesEverySecond) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {"pass"});
  built_in(rig, {"snapshot", "schedule", "1", "2"});
  const std::string refusal = take_snapshot(rig);
  ASSERT_TRUE(refusal.starts_with(volume::kSecondIsUsed));
  rig.let_pass(1s);
  const std::string name =
      built_in(rig, {"snapshot", "take", refusal.substr(volume::kSecondIsUsed.size())});
  EXPECT_THAT(built_in(rig, {"snapshot", "list"}), HasSubstr("snapshot " + name + " 0"));
}

TEST(Snapshots, AScheduleCountsFromMidnight) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {"pass"});
  built_in(rig, {"snapshot", "schedule", std::to_string(7h / 1s), "8"});
  for (int hour = 0; hour < 60; ++hour) rig.let_pass(1h), rig.run();
  EXPECT_THAT(built_in(rig, {"snapshot", "list"}),
              testing::ContainsRegex("(snapshot @GMT-[0-9.]*-(00|07|14|21).00.00 25200\n){8}"));
}

TEST(Snapshots, ADroppedOneKeepsOnlyItsOpenFiles) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {"put('large', 6 * MIB), put('gone', 4 * MIB), put('same', 9)", R"(
top = os.open('.snapshots/' + os.listdir('.snapshots')[0], 0)
gone, same = (os.open(name, 0, dir_fd=top) for name in ('gone', 'same'))
os.stat('large', dir_fd=top), os.remove('large'), os.remove('gone')
)",
                         R"(
assert room() > 9 * MIB and error_of(lambda: os.stat('large', dir_fd=top)) == 'ENOENT'
os.remove('same'), fill('filler')
assert os.read(gone, 5 * MIB) == b'x' * 4 * MIB
os.close(gone)
)",
                         "assert room() > 3 * MIB and os.read(same, 99) == b'x' * 9"});
  take_steps(rig);
  const std::array names{take_snapshot(rig), take_snapshot(rig)};
  take_steps(rig);
  built_in(rig, {"snapshot", "drop", names[0]});
  rig.checkpoint();
  built_in(rig, {"snapshot", "drop", names[1]});
  rig.settle();
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ok ok ");
  const Ran end = rig.settle();
  EXPECT_EQ(end.volume.in_snapshots, 0);
  rig.restart();
  EXPECT_EQ(rig.catch_up().digest, end.digest);
}

TEST(Snapshots, AListingOfOneThatIsDroppedFails) {
  Rig rig;
  start_on_small_volume(
      rig, 16 * kMiB,
      {"for number in range(300): os.mknod(f'{number:200}')",
       "next(names := os.scandir('.snapshots/' + os.listdir('.snapshots')[0]))", "list(names)"});
  take_steps(rig);
  const std::string name = take_snapshot(rig);
  take_steps(rig);
  built_in(rig, {"snapshot", "drop", name});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ESTALE ");
}

// Expected to fail: journal/bugs/snapshots-of-state-use-up-the-reserve.md.
TEST(Snapshots, LeaveRoomForTheServersOwnDataOnAFullVolume) {
  constexpr int kSnapshots = 8;
  std::vector<std::string> steps(kSnapshots, "put('state', 60_000, 'r+b')");
  steps.insert(steps.begin(), "put('state', 60_000)\nwith user(ALICE): fill('filler')");
  Rig rig;
  start_on_small_volume(rig, 4 * kMiB, steps);
  take_steps(rig);
  for (int step = 0; step < kSnapshots; ++step) {
    take_snapshot(rig);
    take_steps(rig);
  }
  const std::string outcome = results(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcome, testing::Not(HasSubstr("ENOSPC"))), "ok ok ok ");
}

TEST(Snapshots, KillNoProcessThatStoresToItsMappedFileOnAFullVolume) {
  constexpr int kSnapshots = 8;
  std::vector<std::string> steps(kSnapshots, "state[:] = os.urandom(60_000)");
  steps.insert(steps.begin(), R"(
put('state', 60_000); state = mmap.mmap(os.open('state', os.O_RDWR), 0)
with user(ALICE): fill('filler')
)");
  Rig rig;
  start_on_small_volume(rig, 4 * kMiB, steps);
  take_steps(rig);
  for (int step = 0; step < kSnapshots; ++step) {
    take_snapshot(rig);
    take_steps(rig);
  }
  EXPECT_EQ(results(rig), "ok ok ok ok ok ok ok ok ok ok ");
}

TEST(Snapshots, ShowInDataThatHasBecomeNarrowerOrWider) {
  Rig rig;
  const auto serve = [&](const std::string& folder, const std::string& step) {
    Start start = stepper({"import glob; os.chdir('" + folder + "'); " + step});
    start.server.data = {folder};
    if (folder == "/srv/other") start.server.data.emplace_back("/srv/outer");
    rig.settle({start});
    take_steps(rig);
  };
  serve("/srv/outer/share", "os.mkdir('inner'), os.mknod('inner/file')");
  take_snapshot(rig);
  serve("/srv/outer/share/inner", "assert glob.glob('.snapshots/*/file')");
  serve("/srv/outer", "assert glob.glob('.snapshots/*/share/inner/../../share/inner/file')");
  serve("/srv/other", "assert not os.listdir('.snapshots')");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
