// After a save has been refused room, the file's old version is in `.snapshots/rescued`.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/process/limits.h"

namespace understudy::runtime {
namespace {

using testing::HasSubstr;

// For each rescued file, its path and how many of the old version's bytes, which are "x", it has.
std::string rescued(Rig& rig) {
  return shell(rig, R"(
for file in $(find .snapshots -path '*/rescued/*' -type f 2>/dev/null | sort -t_ -k2n); do
  printf '%s %s ' ${file##*%} $(tr -cd x <$file | wc -c)
done)");
}

constexpr const char* kRefusedSave = R"(
def refused_save(name, size=2 * MIB):
    with open(name, 'wb', 0) as file:
        assert file.write(b'n' * size) < size
)";

void start_at_a_quota(Rig& rig, std::vector<std::string> steps) {
  steps.insert(steps.begin(), std::string(kRefusedSave) + "libc.setfsuid(ALICE)");
  start_on_small_volume(rig, 64 * kMiB, std::move(steps));
  limit_each_user(rig, 3 * kMiB / 2);
  take_steps(rig);
}

void run_out_of_disks(Rig& rig) {
  rig.run({VolumeRoom{.on_every_disk = 16 * kMiB, .on_two_disks = 16 * kMiB}});
}

class Refused : public SavingAtALimit {};

TEST_P(Refused, ASaveThatGrowsLeavesItsOldVersion) {
  start({"put('report', MIB), fill('filler'); file = open('report', 'wb', 0)",
         "assert file.write(b'n' * (MIB + 8192)) == MIB and room() < 8192"});
  take_steps(rig);
  rig.checkpoint();
  EXPECT_EQ(rig.run().volume.rescued_files.value, 0);
  take_steps(rig);
  let_minutes_pass(90);
  EXPECT_EQ(rig.run().volume.rescued_files.value, 1);
  EXPECT_EQ(rescued(rig), "report 1048576 ");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
  expect_the_same_from_the_checkpoint(rig);
}

TEST_P(Refused, ASaveThatClosedItsFileFirstLeavesItsOldVersion) {
  start(
      {"put('one', 500_000), put('two', 600_000), fill('filler'), put('one', 0), "
       "os.truncate('two', 0)",
       "fill('filler'); assert fill('one') and fill('two')"});
  take_steps(rig);
  let_minutes_pass(50);
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "one 500000 two 600000 ");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST_P(Refused, ASaveOverHolesLeavesItsOldVersion) {
  start({kRefusedSave, R"(
for name, length in ('some', 600_000), ('most', 2 * MIB): put(name, 400_000), os.truncate(name, length)
fill('filler'), refused_save('some', 600_000), refused_save('most')
)"});
  take_steps(rig, 2);
  EXPECT_EQ(rescued(rig), "some 400000 most 400000 ");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST(Rescue, KeepsLittleOfSavesThatSeemComplete) {
  Rig rig;
  start_on_small_volume(
      rig, 64 * kMiB,
      {"[put(name, 5 * MIB) for name in 'abcd'], put('a', 0)", "put('b', 5 * MIB)",
       "put('c', 5 * MIB)", "put('d', 5 * MIB)", "fill('filler')", R"(
for name in 'abcd':
    try: open(name, 'ab', 0).write(bytes(9 * MIB))
    except OSError: pass
)"});
  take_steps(rig, 2);
  rig.checkpoint();
  take_steps(rig, 4);
  EXPECT_EQ(rescued(rig), "a 5242880 d 5242880 ");
  expect_the_same_from_the_checkpoint(rig);
}

INSTANTIATE_TEST_SUITE_P(Rescue, Refused,
                         testing::Values(Limit::kVolume, Limit::kDisks, Limit::kUser,
                                         Limit::kFolder));

TEST(Rescue, FollowsEveryKindOfRefusal) {
  for (
      const std::string call :
      {"error_of(os.posix_fallocate, fd, 0, 2 * MIB)",
       "error_of(os.posix_fallocate, fd, 0, 1 << 30)",
       "error_of(fcntl.ioctl, fd, 0x40049409, os.open('source', 0))",
       "error_of(os.copy_file_range, os.open('source', 0), fd, 2 * MIB)",
       R"(os.ftruncate(fd, 2 * MIB) or os.fork() and os.wait()[1] or mmap.mmap(fd, 0).write(bytes(2 * MIB)))"}) {
    Rig rig;
    start_at_a_quota(rig, {R"(
with user(0): put('source', 2 * MIB)
libc.setfsuid(ALICE), put('report', 9000)
fd = os.open('report', os.O_RDWR | os.O_TRUNC)
assert )" + call});
    take_steps(rig);
    rig.settle();
    EXPECT_EQ(rescued(rig), "report 9000 ") << call;
    EXPECT_EQ(results(rig), "ok ok ok ") << call;
  }
}

TEST(Rescue, HasTheLastWholeVersionOnceHoweverOftenTheSaveIsTriedAgain) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 5000), put('report', 9000)
for size in range(20): put('other', size * 5000), refused_save('report'), put('report', 0)
put('report', 7000), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 5000 report 9000 report 7000 ");
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Rescue, HasTheWholeVersionAfterTriesThatWereCutOff) {
  Rig rig;
  start_at_a_quota(rig, {R"(
for size in 900_000, 20_000, *range(100_000, 40_000, -10_000): put('report', size)
refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 900000 report 70000 report 60000 report 50000 ");
}

TEST(Rescue, HasTheWholeVersionAfterTriesThatWereCutOffBeyondItsSize) {
  Rig rig;
  start_at_a_quota(rig, {"for size in 9000, 300_000, 100_000, 200_000: put('report', size)",
                         "for size in 210_000, 220_000, 230_000: put('report', size)",
                         "refused_save('report')"});
  take_steps(rig);
  rig.checkpoint();
  take_steps(rig, 2);
  EXPECT_EQ(rescued(rig), "report 9000 report 300000 report 220000 report 230000 ");
  expect_the_same_from_the_checkpoint(rig);
}

TEST(Rescue, HasTheFirstVersionOfALargeFileAfterLongerFragments) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {kRefusedSave, "for size in 3, 4, 5, 6: put('report', size * MIB)",
                         "refused_save('report', 20 * MIB)"});
  take_steps(rig, 3);
  EXPECT_THAT(rescued(rig), testing::StartsWith("report 3145728 "));
}

TEST(Rescue, KeepsOneVersionOfAFileThatIsSavedAgainAtTheSameSize) {
  Rig rig;
  start_at_a_quota(rig, {"for _ in range(9): put('report', 9000)\nrefused_save('report')"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 ");
}

TEST(Rescue, OutgrownVersionsGiveWayToAnotherFilesOnlyOne) {
  Rig rig;
  start_on_small_volume(
      rig, kGiB,
      {"put('report', MIB), put('report', 0)",
       "for size in range(600_000, 800_000, 50_000): put('draft', size)\nput('draft', 0)",
       "os.chown('draft', BOB, BOB), fill('filler')", "fill('report'), fill('draft')"});
  run_out_of_disks(rig);
  take_steps(rig, 4);
  EXPECT_EQ(rescued(rig), "report 1048576 draft 750000 ");
}

TEST(Rescue, HasTheVersionOfAFileThatWasCutToItsHeader) {
  for (const int header : {1, 512, 4096}) {
    Rig rig;
    start_at_a_quota(rig, {fmt::format(R"(
put('report', 900_000), os.ftruncate(fd := os.open('report', os.O_RDWR), {0})
assert os.read(fd, MIB) == b'x' * {0} and os.fstat(fd).st_blocks == 8
)",
                                       header),
                           "assert os.write(fd, b'n' * 2 * MIB) < 2 * MIB"});
    take_steps(rig);
    rig.checkpoint();
    take_steps(rig);
    EXPECT_EQ(rescued(rig), "report 900000 ") << header;
    EXPECT_EQ(results(rig), "ok ok ok ok ") << header;
    expect_the_same_from_the_checkpoint(rig);
  }
}

TEST(Rescue, ACutToAHeaderLeavesMappingsAndHolesAsOnLinux) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 900_000)
shared = mmap.mmap(fd := os.open('report', os.O_RDWR), 0)
shared[:3] = b'new'
os.ftruncate(fd, 5)
assert shared[:7] == b'newxx\0\0' and os.pread(fd, 9, 0) == b'newxx'
shared[4:5] = b'!'
assert os.pread(fd, 9, 0) == b'newx!'
os.pwrite(fd := os.open('sparse', os.O_CREAT | os.O_RDWR), b'x', 9000), os.ftruncate(fd, 5)
assert os.read(fd, 9) == bytes(5) and os.fstat(fd).st_blocks == 0
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Rescue, HasAVersionThatWasSavedInPlaceOverARefusedOne) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 9000), refused_save('report'), os.truncate('report', os.stat('report').st_size - 1)
put('report', 5000, 'r+b'), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 report 5000 ");
}

TEST(Rescue, FollowsARefusedStream) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 9000), fill('filler'), put('report', 0)
assert error_of(os.setxattr, 'report', 'user.stream', bytes(60_000))
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 ");
}

TEST(Rescue, HasAStreamThatIsRefusedAfterItsDocumentWasClosed) {
  const std::string stream = "b 30000 ";  // What follows the last "%" of its name.
  for (const auto& [save, expected] : std::map<std::string, std::string>{
           {"os.removexattr(*stream), put('report', MIB)", stream + "report 1048576 "},
           {"put('report', MIB), os.removexattr(*stream)", "report 1048576 " + stream},
           {"os.setxattr(*stream, b'')", stream}}) {
    Rig rig;
    start_at_a_quota(rig,
                     {R"(
stream = 'report', 'user.a/b'
put('report', MIB), os.setxattr(*stream, b'x' * 30_000)
)",
                      save, "assert error_of(os.setxattr, *stream, bytes(30_000)) == 'EDQUOT'"});
    take_steps(rig);
    limit_each_user(rig, kMiB / 2);
    take_steps(rig);
    rig.checkpoint();
    EXPECT_EQ(rig.run().volume.rescued_files.value, 0);
    take_steps(rig);
    EXPECT_EQ(results(rig), "ok ok ok ok ok ") << save;
    expect_the_same_from_the_checkpoint(rig);
    EXPECT_EQ(rescued(rig), expected) << save;
    const std::string file = shell(rig, "printf %s .snapshots/rescued/*:user*");
    EXPECT_THAT(file, testing::EndsWith("_srv%share%report:user.a%b"));
    EXPECT_THAT(shell(rig, "cat " + file, Account{1001, 1001}), HasSubstr("Permission denied"));
  }
}

TEST(Rescue, TakesNoFileForRemainsThatHadOnlyLostAnAttribute) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 9000), os.setxattr('report', 'user.tag', b'x')
fd = os.open('report', os.O_WRONLY)
os.removexattr(fd, 'user.tag')
assert error_of(os.posix_fallocate, fd, 0, 1 << 30)
os.close(fd), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report:user.tag 1 report 9000 ");
}

TEST(Rescue, TakesNoWholeSaveForRemainsBecauseSomethingElseWasRefused) {
  for (const std::string refused :
       {"os.setxattr, fd, 'user.stream', bytes(60_000)", "os.posix_fallocate, fd, 0, 1 << 30"}) {
    Rig rig;
    start_at_a_quota(rig, {R"(
put('report', 9000), fill('filler')
os.write(fd := os.open('report', os.O_WRONLY | os.O_TRUNC), b'x' * 8500)
assert error_of()" + refused +
                           R"()
os.close(fd), refused_save('report')
)"});
    take_steps(rig);
    EXPECT_EQ(rescued(rig), "report 9000 report 8500 ") << refused;
  }
}

TEST(Rescue, TakesNoFileForSavedThatHasOnlyBeenGivenItsLength) {
  Rig rig;
  start_on_small_volume(
      rig, 64 * kMiB,
      {"put('a', 5 * MIB), put('b', 5 * MIB)",
       "with open('a', 'wb') as file: file.truncate(6 * MIB)", "put('b', 5 * MIB)",
       "fill('filler'), error_of(put, 'a', 6 * MIB, 'r+b')"});
  take_steps(rig, 4);
  EXPECT_EQ(rescued(rig), "a 5242880 ");
}

TEST(Rescue, KeepsRoomBesideALogThatMeetsItsQuotaInEachRound) {
  Rig rig;
  start_at_a_quota(rig, {R"(
for _ in range(20): fill('log'), os.truncate('log', 0), time.sleep(0.01)
libc.setfsuid(BOB), put('report', MIB), refused_save('report')
)"});
  run_out_of_disks(rig);
  take_steps(rig);
  EXPECT_THAT(rescued(rig), HasSubstr("report 1048576"));
}

TEST(Rescue, HasWhatWasStoredThroughAMapping) {
  Rig rig;
  start_at_a_quota(rig, {R"(
os.ftruncate(fd := os.open('report', os.O_CREAT | os.O_RDWR), 9000)
(mapped := mmap.mmap(fd, 0)).write(b'x' * 9000), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 ");
}

TEST(Rescue, IsForCommandsOfTheServersUserAloneAndOnlyToReadOrRemove) {
  Rig rig;
  start_at_a_quota(rig, {"put('report', 9000), refused_save('report')", R"(
libc.setfsuid(0)
assert len(os.listdir('.snapshots')) == 1 and error_of(os.stat, '.snapshots/rescued') == 'ENOENT'
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  const std::string file = shell(rig, "printf %s .snapshots/rescued/*");
  EXPECT_THAT(file, testing::EndsWith("_srv%share%report"));
  for (const uint32_t uid : {1000, 1001}) {
    for (const char* tool : {"cat ", "stat ", "rm -f "})
      EXPECT_THAT(shell(rig, tool + file, Account{uid, uid}), HasSubstr("Permission denied"));
  }
  EXPECT_EQ(shell(rig, "cd .snapshots/rescued; /bin/pwd; cd -P ../..; /bin/pwd"),
            "/srv/share/.snapshots/rescued\n/srv/share\n");
  for (const char* change :
       {"chmod 644 $f", "truncate -s 1 $f", "touch $f.new", "chmod 777 ${f%/*}"})
    EXPECT_THAT(shell(rig, fmt::format("f={}; {}", file, change)), HasSubstr("Read-only"));
  EXPECT_THAT(shell(rig, fmt::format("ln {} link", file)), HasSubstr("cross-device"));
  EXPECT_EQ(shell(rig, fmt::format("cp {0} report && rm {0} && wc -c <report", file)), "9000\n");
  EXPECT_EQ(rig.run().volume.rescued_files.value, 0);
  EXPECT_EQ(rescued(rig), "");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST(Rescue, LeavesSnapshotsWholeAndOutlastsThem) {
  for (const bool removes_first : {false, true}) {
    Rig rig;
    start_at_a_quota(rig,
                     {"put('report', MIB)", "put('report', MIB // 8, 'ab'), refused_save('report')",
                      "os.remove('report')"});
    const uint64_t empty = rig.run().volume.used;
    take_steps(rig);
    const std::string before = take_snapshot(rig);
    take_steps(rig);
    const std::string after = take_snapshot(rig);
    take_steps(rig);
    rig.checkpoint();
    if (removes_first) shell(rig, "rm .snapshots/rescued/*");
    const auto count_in = [&](const std::string& snapshot, char byte) {
      return shell(rig, fmt::format("tr -cd {} <.snapshots/{}/report | wc -c", byte, snapshot));
    };
    EXPECT_EQ(count_in(before, 'x'), "1048576\n");
    EXPECT_EQ(count_in(after, 'x'), "0\n");
    for (const std::string& name : {after, before}) built_in(rig, {"snapshot", "drop", name});
    EXPECT_LT(rig.settle().volume.used, empty + 64 * kKiB);
    EXPECT_EQ(rescued(rig), removes_first ? "" : "report 1179648 ");
    EXPECT_EQ(results(rig), "ok ok ok ok ok ");
    expect_the_same_from_the_checkpoint(rig);
  }
}

TEST(Rescue, OutlastsTheRuntime) {
  Rig rig;
  start_at_a_quota(rig, {"put('report', MIB), refused_save('report'), os.remove('report')"});
  take_steps(rig);
  results(rig);
  rig.checkpoint();
  rig.restart(false);
  start_on_small_volume(rig, 64 * kMiB, {"pass"});
  EXPECT_EQ(rescued(rig), "report 1048576 ");
  EXPECT_LT(rig.settle().volume.used, kMiB / 2);
}

TEST(Rescue, AnOldVersionTakesNoRoomOnceItsCloneIsGone) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
for name in 'abcdefgh': put(name, 5 * MIB), clone(name, 'copy'), put(name, 0), os.remove('copy')
put('large', 13 * MIB)
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Rescue, AVersionIsForgottenAnHourAfterItsFileWasClosed) {
  Rig rig;
  start_at_a_quota(
      rig, {"put('closed', 9000), put('closed', 1), put('open', 8000); file = open('open', 'wb')",
            "fill('closed'), fill('open')"});
  take_steps(rig);
  rig.let_pass(61min), rig.run();
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "open 8000 ");
}

TEST(Rescue, KeepsOnlyWhatFitsBelowTheCeilingAndTheEarliestFirst) {
  Rig rig;
  start_at_a_quota(
      rig, {R"(
for name in 'abcdefghijklmnopqrstuvwxyz': put(name, 900_000), refused_save(name), os.remove(name), time.sleep(0.01)
)",
            "libc.setfsuid(0), fill('filler'); assert os.stat('filler').st_size > 13 * MIB"});
  run_out_of_disks(rig);
  take_steps(rig, 2);
  EXPECT_EQ(rescued(rig), "a 900000 b 900000 ");
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST(Rescue, EmptyingIsRefusedIfNeitherTheRoomNorTheBytesCanBeKept) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {R"(
put('report', 6 * MIB), os.truncate('report', 8 * MIB), fill('filler')
assert error_of(put, 'report', 0) == 'ENOSPC' and os.stat('report').st_size == 8 * MIB
)"});
  run_out_of_disks(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

// Expected to fail: journal/bugs/a-save-that-seems-over-keeps-no-room.md.
TEST(Rescue, HasAVersionThatTheDisksCannotHoldTwice) {
  Rig rig;
  start_on_small_volume(rig, kGiB,
                        {"put('report', 8 * MIB), fill('filler'), put('report', 0)",
                         "fill('filler'), fill('report')"});
  run_out_of_disks(rig);
  take_steps(rig, 2);
  const std::string outcome = rescued(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "report 8388608 "), "report 8388608");
}

}  // namespace
}  // namespace understudy::runtime
