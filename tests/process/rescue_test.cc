// After a save has been refused room, the file's old version is in `.snapshots/rescued`.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/process/limits.h"

namespace understudy::runtime {
namespace {

using testing::Contains;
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

TEST_P(Refused, ASaveInPlaceLeavesItsOldVersion) {
  start({R"(
import hashlib
def sums(): print(*[hashlib.md5(open(name, 'rb').read()).hexdigest() for name in NAMES], end=' ')
def copy_over(name, piece, order):
    fd = os.open(name, os.O_WRONLY)
    assert any(error_of(os.pwrite, fd, b'n' * piece, at * piece) for at in order)
NAMES = 'grows', 'holes', 'mixed', 'whole'
for name in NAMES:
    with open(name, 'wb') as file: file.write(os.urandom(200_001))
with open('holes', 'r+b') as file: file.seek(20 * MIB + 5), file.write(os.urandom(9000))
sums(), fill('filler')
)",
         R"(
copy_over('grows', 10_000, range(999)), copy_over('holes', 16384, range(999))
copy_over('mixed', 32768, [0, 2, 1, 4, 9, 3]), copy_over('whole', MIB, range(2))
)"});
  take_steps(rig);
  const Index first = rig.next_index();
  take_steps(rig);
  if (GetParam() == Limit::kUser) expect_the_same_from_each_checkpoint(rig, first);
  const std::string sums = shell(rig, R"(
for name in grows holes mixed whole; do md5sum .snapshots/rescued/*$name | head -c 33; done)");
  EXPECT_EQ(results(rig), "ok ok " + sums + "ok ok ");
}

// Expected to fail: journal/bugs/save-in-place-left-neither-version.md.
TEST(Rescue, HasAVersionThatWasOverwrittenFromItsEnd) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 9000), fill('filler'); fd = os.open('report', os.O_WRONLY)
for at in 4096, 0, 8192: os.pwrite(fd, b'n' * (MIB if at == 8192 else 4096), at)
)"});
  take_steps(rig);
  const std::string outcome = rescued(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "report 9000 "), "report 4904");
}

TEST(Rescue, TakesNoDatabaseForASaveInPlace) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('database', MIB), fill('filler'); fd = os.open('database', os.O_RDWR)
for _ in range(3):
    for page in 0, 5, 200: os.pwrite(fd, b'n' * 4096, page * 4096)
    assert error_of(os.pwrite, fd, b'n' * 4096, MIB) == 'EDQUOT'
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "");
  EXPECT_EQ(results(rig), "ok ok ok ");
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

// What the first try left may have been whole, with a refused append.
TEST(Rescue, HasNothingTwiceHoweverOftenTheSaveIsTriedAgain) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 5000), put('report', 9000)
for _ in range(20): refused_save('report'), put('report', 0)
put('report', 7000), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 5000 report 9000 report 0 report 7000 ");
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Rescue, HasTheLastWholeVersionAfterRetriesThatAllDiffer) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 5000), put('report', 9000)
for size in range(20): put('other', size * 5000), refused_save('report'), put('report', 0)
put('report', 7000), refused_save('report')
)"});
  take_steps(rig);
  // Each of the remains takes about 1.5 MiB, and they stop at a quarter of the gap of 64 MiB.
  std::string expected = "report 5000 report 9000 ";
  for (int remains = 0; remains < 10; ++remains) expected += "report 0 ";
  EXPECT_EQ(rescued(rig), expected + "report 7000 ");
  EXPECT_THAT(rig.notices, Contains(HasSubstr("a version of /srv/share/report was left out")));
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

// Nobody saw how the first was written.
TEST(Rescue, KeepsOneMoreVersionOfAFileThatIsSavedAgainUnchanged) {
  Rig rig;
  start_at_a_quota(rig, {"for _ in range(9): put('report', 9000)\nrefused_save('report')"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 report 9000 ");
}

TEST(Rescue, TakesNoVersionsForEqualThatDifferInAnyWay) {
  for (const std::string change : {"os.pwrite(fd, b'-', 0)", "mmap.mmap(fd, 0).write(b'-')",
                                   "os.ftruncate(fd, 8999), os.ftruncate(fd, 9000)",
                                   "c(libc.fallocate(fd, 3, ctypes.c_long(0), ctypes.c_long(1)))",
                                   "c(libc.fallocate(fd, 16, ctypes.c_long(0), ctypes.c_long(1)))",
                                   R"(put('other', 8999), os.truncate('other', 9000)
fcntl.ioctl(fd, 0x40049409, os.open('other', 0)))"}) {
    Rig rig;
    start_at_a_quota(rig, {R"(
put('report', 1), put('report', 9000); fd = os.open('report', os.O_RDWR)
)" + change + "\nos.close(fd), put('report', 9000), refused_save('report')"});
    take_steps(rig);
    EXPECT_EQ(rescued(rig), "report 1 report 8999 report 9000 ") << change;
  }
}

TEST(Rescue, HasAWholeVersionToWhichAnAppendWasRefused) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 5000), os.write(fd := os.open('report', os.O_WRONLY | os.O_TRUNC), b'x' * 9000)
os.write(fd, bytes(2 * MIB)), refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 5000 report 9000 ");
}

TEST(Rescue, HasTheWholeVersionAfterTriesThatAllocatedAsMuchAndWereCutOff) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('report', 5000), put('report', 900_000)
for size in 7, 9, 8:
    with open('report', 'wb', 0) as file: os.posix_fallocate(file.fileno(), 0, 900_000), file.write(b'x' * size)
refused_save('report')
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 5000 report 900000 report 9 report 8 ");
  EXPECT_THAT(rig.notices, Contains(HasSubstr("/srv/share/report was stopped")));
}

TEST(Rescue, HasTheLatestOfMoreVersionsThanThereIsRoomFor) {
  for (const int mebibytes : {5, 10}) {
    Rig rig;
    start_on_small_volume(rig, 16 * kMiB,
                          {kRefusedSave,
                           fmt::format(R"(
put('report', {0} * MIB), fill('filler')
for less in 1, 2, 3: put('report', {0} * MIB - less * 8192), time.sleep(0.01)
file = open('report', 'wb', 0)
)",
                                       mebibytes),
                           "assert file.write(b'n' * 12 * MIB) < 12 * MIB"});
    take_steps(rig, 3);
    EXPECT_THAT(rescued(rig), testing::EndsWith(fmt::format(" {} ", mebibytes * kMiB - 3 * 8192)));
  }
}

TEST(Rescue, HasTheVersionOfAnOpenSaveBesideAnotherUsersEmptiedFiles) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {R"(
with user(ALICE): put('report', 5 * MIB); file = open('report', 'wb', 0)
with user(BOB):
    for number in range(30): put(str(number), 2 * MIB), put(str(number), 0)
fill('filler')
)",
                         "file.write(b'n' * 6 * MIB)"});
  take_steps(rig, 2);
  EXPECT_EQ(rescued(rig), "report 5242880 ");
}

TEST(Rescue, HasAnotherUsersVersionHoweverMuchOneHasHadRescued) {
  for (const std::string greed : {R"(
for size in range(70): put('mine', MIB + size), refused_save('mine')
)",
                                  R"(
for name in map(str, range(70)):
    put(name, 1)
    for number in range(256): os.setxattr(name, f'user.{number}', b'y'), os.removexattr(name, f'user.{number}')
    fill(name), os.remove(name)
)"}) {
    Rig rig;
    start_at_a_quota(rig, {greed, R"(
libc.setfsuid(0), put('report', 6 * MIB), fill('filler'), refused_save('report', 20 * MIB)
)"});
    take_steps(rig, 2);
    EXPECT_EQ(shell(rig, "cat .snapshots/rescued/*report | wc -c"), "6291456\n");
    EXPECT_THAT(rig.notices, Contains(HasSubstr("user 1000 has so much")));
  }
}

TEST(Rescue, LosesNoFileWhenTheDisksShrinkButRefusesWriters) {
  Rig rig;
  start_at_a_quota(rig, {R"(
for uid in range(2000, 2020):
    with user(uid): put('report', MIB), refused_save('report'), os.remove('report')
)",
                         "libc.setfsuid(0), put('new', 8 * MIB)", "put('new', 8 * MIB)"});
  take_steps(rig);
  run_out_of_disks(rig);
  take_steps(rig);
  EXPECT_EQ(rig.run().volume.rescued_files.value, 20);
  rig.run({VolumeRoom{.configured = 16 * kMiB, .on_every_disk = kGiB, .on_two_disks = kGiB}});
  take_steps(rig);
  EXPECT_EQ(rig.run().volume.rescued_files.value, 20);
  EXPECT_EQ(results(rig), "ok ok ok ENOSPC ok ");
}

TEST(Rescue, CannotBeHiddenByAFolderOfItsName) {
  Rig rig;
  start_at_a_quota(rig, {R"(
put('file', 1), os.mkdir('below'), os.mkdir('below/.snapshots')
for make in (os.mkdir,), (os.symlink, 'file'), (os.link, 'file'), (os.rename, 'below'):
    assert error_of(*make, '.snapshots') == 'EPERM'
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Rescue, VersionsThatShareBlocksOnlyWithEachOtherTakeNoRoom) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {R"(
put('kept', 2 * MIB), clone('kept', 'copy'), put('copy', 1)
for name in 'abcdefghij': put(name, 2 * MIB), clone(name, name * 2), put(name, 1), put(name * 2, 1)
)",
                         R"(
fill('filler')
assert 11 * MIB < os.stat('filler').st_size < 13 * MIB
)"});
  const Index first = rig.next_index();
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ");
  expect_the_same_from_each_checkpoint(rig, first);
}

TEST(Rescue, HasTheStreamsOfAFolderAndOfAFileWhoseEmptyingIsRefused) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
libc.setfsuid(ALICE), os.mkdir('folder'), put('report', 4 * MIB), clone('report', 'copy')
for name in 'folder', 'report': os.setxattr(name, 'user.s', b'x' * 9000), os.removexattr(name, 'user.s')
fill('filler'), fill('folder/filler')
assert error_of(put, 'report', 1) == error_of(os.setxattr, 'folder', 'user.s', bytes(60_000)) == 'ENOSPC'
)"});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "folder:user.s 9000 report:user.s 9000 ");
  EXPECT_EQ(results(rig), "ok ok ");
}

// As an NFS server does, which keeps the descriptor when its client has closed the file.
constexpr const char* kOpenByHandle = R"(
def by_handle(name, flags):
    handle = ctypes.create_string_buffer(struct.pack('i', 128), 136)
    with user(0):
        c(libc.name_to_handle_at(-100, name.encode(), handle, ctypes.byref(ctypes.c_int()), 0))
        fd = libc.open_by_handle_at(-100, handle, flags)
    libc.setfsuid(ALICE)
    return fd
)";

TEST(Rescue, StandsInForTheRoomOfAnNfsServersFileThatRests) {
  for (const std::string written : {"b''", "b'n'"}) {
    Rig rig;
    start_at_a_quota(
        rig, {kOpenByHandle,
              "put('report', MIB), os.write(fd := by_handle('report', os.O_RDWR | os.O_TRUNC), " +
                  written + "), time.sleep(30), put('other', MIB)",
              "time.sleep(15), put('other', MIB)", "os.write(fd, b'n' * MIB)"});
    take_steps(rig, 4);
    EXPECT_THAT(rescued(rig), testing::StartsWith("report 1048576 "));
    EXPECT_EQ(results(rig), "ok ok ok EDQUOT ok ok ");
  }
}

TEST(Rescue, StandsInForNoRoomIfOnlyAnEarlierVersionIsKept) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {kOpenByHandle, R"(
with user(ALICE): put('report', 1), put('report', 8 * MIB), fill('filler')
fd = by_handle('report', os.O_RDWR | os.O_TRUNC)
time.sleep(45), fill('filler')
assert os.write(fd, b'n' * 8 * MIB) == 8 * MIB
)"});
  run_out_of_disks(rig);
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Rescue, KeepsAllOfAnOpenSaveBesideTooManyFiles) {
  Rig rig;
  start_at_a_quota(rig, {R"(
for size in 9000, 1000, 2000, 3000: put('report', size)
file = open('report', 'wb', 0)
with user(0):
    for name in map(str, range(16_400)): put(name, 2), put(name, 1)
file.write(b'n' * 2 * MIB)
)"});
  rig.run({VolumeRoom{.configured = kGiB}});
  take_steps(rig);
  EXPECT_EQ(rescued(rig), "report 9000 report 1000 report 2000 report 3000 ");
  EXPECT_THAT(rig.notices, Contains(HasSubstr("some old versions go early")));
}

TEST(Rescue, HasTheVersionOfEachSaveThatAMoveCutsShort) {
  // It prints how many saves are in the folder and how many it has open, and rescues both.
  const std::string mover = R"(
libc.prctl(15, b'folder-mover')
folder, pid = os.open('folder', 0), os.getpid()
print(*[fcntl.ioctl(folder, 0xb7e0 + call, to) for call, to in ((2, 0), (3, pid), (4, pid), (1, 2))], end='')
)";
  struct Case {
    std::string save;
    std::string counts;
    bool is_nfs = false;
  };
  for (const auto& [save, counts, is_nfs] : std::vector<Case>{
           {"os.truncate(name, 0), os.write(os.open(name, os.O_WRONLY), b'n'), time.sleep(50)",
            "1 1 1 1"},
           {"put(name, 0), os.write(os.open(name, os.O_WRONLY | os.O_APPEND), b'n')", "1 1 1 1"},
           {"put(name, 0), time.sleep(10)", "1 0 0 1"},
           {"put(name, 5000), put(name, 5000, 'ab')", "1 0 0 1"},
           {"put('report', 9000); file = open('report', 'wb')", "0 1 1 0"},
           {"put(name, 9500); file = open(name, 'r+b')", "0 0 0 0"},
           {"put(name, 5000), time.sleep(5)", "0 0 0 0"},
           {"os.write(os.open(name, os.O_RDWR | os.O_TRUNC), b'n'), time.sleep(10)", "1 1 1 1",
            true},
           {"os.write(os.open(name, os.O_RDWR | os.O_TRUNC), bytes(9500)), time.sleep(5)",
            "0 0 0 0", true}}) {
    Rig rig;
    start_at_a_quota(rig, {kOpenByHandle, "os.mkdir('folder'), put('folder/report', 9000)",
                           "by_handle('folder', 0)"});
    take_steps(rig, is_nfs ? 3 : 2);
    built_in(rig, {"quota", "folder", "/srv/share/folder", "9000", "same"});
    const std::string script = fmt::format(
        "import ctypes, fcntl, os, time\nlibc, name = ctypes.CDLL(None), 'folder/report'{}{}{}",
        kRoomHelpers, save, mover);
    EXPECT_EQ(run_job(rig, {.command = {"/usr/bin/python3", "-c", script}}), counts) << save;
    EXPECT_EQ(rescued(rig), counts == "0 0 0 0" ? "" : "report 9000 ") << save;
  }
}

// Each step saves until one save is refused, and prints the file and its last whole content.
constexpr const char* kRandomSaves = R"(
import hashlib, random
chance, whole, saves = random.Random(SEED), {}, {}
def begin(name):
    new = chance.randbytes(chance.choice([len(whole.get(name, b'?')), 1 + chance.randrange(MIB)]))
    if chance.random() < 0.3 and name in whole: os.truncate(name, 0)
    saves[name] = open(name, 'wb', 0), new
    if chance.random() < 0.3: os.posix_fallocate(saves[name][0].fileno(), 0, len(new))
def go_on(name):
    file, new = saves[name]
    if chance.random() < 0.1: return saves.pop(name)[0].close()
    piece = new[file.tell():][:600_000]
    if file.write(piece) < len(piece): raise OSError(errno.ENOSPC, '')
    if file.tell() == len(new): whole[name] = saves.pop(name)[1]; file.close()
def until_refused():
    for _ in range(60):
        uid = chance.choice([ALICE, BOB, 1002])
        name = f'{uid}-{chance.randrange(3)}'
        with user(uid): error = error_of(go_on if name in saves else begin, name)
        time.sleep(chance.random())
        if error and name in saves: saves.pop(name)[0].close()
        if error and name in whole and open(name, 'rb').read() != whole[name]:
            return print(name, hashlib.md5(whole[name]).hexdigest(), end=' ')
    print('- -', end=' ')
)";

class RandomSaves : public testing::TestWithParam<int> {};

TEST_P(RandomSaves, LeaveTheLastWholeContentOrANoticeWithItsName) {
  constexpr int kSteps = 30;
  std::vector<std::string> steps(kSteps, "until_refused()");
  steps.insert(steps.begin(), fmt::format("SEED = {}{}", GetParam(), kRandomSaves));
  Rig rig;
  start_on_small_volume(rig, (GetParam() % 2 == 0 ? 4 : 32) * kMiB, steps);
  limit_each_user(rig, 3 * kMiB / 2);
  take_steps(rig);
  std::vector<std::pair<std::string, std::string>> seen;  // Sums and notices, after each step.
  for (std::string sums; std::ssize(seen) < kSteps;) {
    take_steps(rig);
    sums += shell(rig, "md5sum .snapshots/rescued/*");
    seen.emplace_back(sums, fmt::to_string(fmt::join(rig.notices, "\n")));
    if (seen.size() % 2 == 0) shell(rig, "rm .snapshots/rescued/*");
  }
  std::istringstream said(results(rig).substr(strlen("ok ok ")));
  int refused = 0;
  int found = 0;
  for (const auto& [sums, notices] : seen) {
    std::string name, sum, outcome;
    said >> name >> sum >> outcome;
    ASSERT_EQ(outcome, "ok");
    if (name == "-") continue;
    ++refused;
    if (sums.find(sum) != std::string::npos) {
      ++found;
    } else {
      EXPECT_THAT(notices, HasSubstr("/srv/share/" + name));
    }
  }
  EXPECT_GT(refused, kSteps / 2);
  // Only on the small volume is room for them ever short.
  EXPECT_GE(found, GetParam() % 2 == 0 ? refused / 2 : refused - 1);
}

INSTANTIATE_TEST_SUITE_P(Rescue, RandomSaves, testing::Range(0, seeds(2)));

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
  EXPECT_THAT(rig.notices, Contains(HasSubstr("/srv/share/report was stopped")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "report 8388608 "), "report 8388608");
}

}  // namespace
}  // namespace understudy::runtime
