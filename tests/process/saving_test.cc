// An emptied file keeps its room while it is open for writing. rescue_test.cc has the other saves.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/process/limits.h"

namespace understudy::runtime {
namespace {

// Each leaves `fd` open on the report, to be written from its start.
class WayToSave : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(WayToSave, KeepsTheRoomFromOtherWriters) {
  const auto [cut, has_quota] = GetParam();
  Rig rig;
  start_on_small_volume(
      rig, 16 * kMiB,
      {"with user(ALICE): put('report', 5 * MIB), put('own', 1), put('bobs', 1)", cut, R"(
os.chown('bobs', BOB, BOB)
for name in 'own', 'bobs', '/tmp/spool': fill(name)
error_of(os.setxattr, 'report', 'user.DOSATTRIB', b'archive')
assert os.pwrite(fd, b'n' * 5 * MIB, 0) == 5 * MIB
)"});
  take_steps(rig);
  if (has_quota) limit_each_user(rig, 4 * kMiB);
  take_steps(rig);
  rig.checkpoint();
  take_steps(rig);
  EXPECT_LE(rig.run().volume.used, 16 * kMiB);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
  expect_the_same_from_the_checkpoint(rig);
}

INSTANTIATE_TEST_SUITE_P(
    Saving, WayToSave,
    testing::Combine(
        testing::Values("fd = os.open('report', os.O_WRONLY | os.O_TRUNC); os.ftruncate(fd, 0)",
                        "fd = os.open('report', os.O_WRONLY); os.ftruncate(fd, 1)",
                        "fd = os.open('report', os.O_RDWR); os.read(fd, 9); os.ftruncate(fd, 0)",
                        "fd = os.open('report', os.O_WRONLY | os.O_APPEND); os.ftruncate(fd, 0)",
                        "fd = os.open('report', os.O_WRONLY); os.truncate('report', 0)",
                        "fd = os.open('report', os.O_WRONLY); os.system('truncate -s 0 report')\n"
                        "put('report', 9000, 'r+b')"),
        testing::Bool()));

TEST(Saving, ASharedFileIsEmptiedOnlyIfThereIsRoomForItsCopy) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {"put('kept', 4 * MIB), put('changed', 2 * MIB)", R"(
put('cloned', 2 * MIB), clone('cloned', 'clone'), put('changed', 2 * MIB, 'r+b'), fill('filler')
for name in 'kept', 'cloned', 'clone':
    before = os.stat(name)
    assert error_of(put, name, 1) == error_of(os.truncate, name, 0) == 'ENOSPC'
    assert os.stat(name) == before
put('changed', 2 * MIB), os.remove('clone'), fill('filler'), put('cloned', 2 * MIB)
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ALongCloneHoldsNoOtherFilesBlocks) {
  Rig rig;
  start_on_small_volume(rig, 64 * kMiB, {R"(
put('large', 40 * MIB)
with user(ALICE): put('report', 200_000), fill('filler')
(copier := threading.Thread(target=clone, args=('large', 'copy'))).start()
with user(ALICE):
    while copier.is_alive(): put('report', 200_000, 'r+b'), put('report', 200_000), os.sched_yield()
assert os.stat('copy').st_size == 40 * MIB
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, ARenameFindsTheFileWholeOrEmpty) {
  Rig rig;
  start_on_small_volume(
      rig, 500 * kMiB,
      {"os.posix_fallocate(os.open('dump', os.O_CREAT | os.O_WRONLY), 0, 300 * MIB)",
       R"(
put('dump', 1, 'r+b')
def race(is_too_early):
    (saver := threading.Thread(target=put, args=('dump', 3))).start()
    while os.sched_yield() or is_too_early(): pass
    os.rename('dump', 'archived'), saver.join()
    return {name: os.stat(name).st_size for name in os.listdir()}
assert race(lambda: False) == {'archived': 300 * MIB, 'dump': 3}
os.rename('archived', 'dump')
assert race(lambda: os.stat('dump').st_size == 300 * MIB) == {'archived': 3}
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ASlowSaveKeepsItsRoomButABusyLogOrAnIdleFileDoesNot) {
  Rig rig;
  const std::string goes_on = "for fd in upload, log: os.write(fd, b'n' * 8192)";
  start_on_small_volume(rig, 16 * kMiB,
                        {R"(
for name in 'upload', 'log', 'idle', 'closed': put(name, 2 * MIB)
log = os.open('log', os.O_WRONLY | os.O_APPEND)
fill('filler')
upload = os.open('upload', os.O_WRONLY | os.O_TRUNC)
os.truncate('log', 0), os.truncate('idle', 0), put('closed', 0)
assert round(room() / MIB) == 6
)",
                         goes_on, goes_on, goes_on, goes_on, R"(
assert round(room() / MIB) == 6
fill('filler')
assert os.pwrite(upload, b'n' * 2 * MIB, 0) == 2 * MIB
)"});
  for (int step = 0; step < 6; ++step) {
    take_steps(rig);
    rig.let_pass(50s);
  }
  EXPECT_EQ(results(rig), "ok ok ok ok ok ok ok ");
}

TEST(Saving, RoomThatIsStillBeingFreedIsWaitedFor) {
  Rig rig;
  const std::string removes = R"(
error_of(os.remove, 'new'), put('old', 40 * MIB), clone('old', 'copy')
os.remove('copy'), os.remove('old')
with open('new', 'w+b', 0) as new: )";
  start_on_small_volume(
      rig, 64 * kMiB,
      {removes + "os.posix_fallocate(new.fileno(), 0, 40 * MIB)",
       removes + "assert new.write(b'n' * 40 * MIB) == 40 * MIB",
       removes + "new.truncate(40 * MIB), mmap.mmap(new.fileno(), 0).write(b'n' * 40 * MIB)"});
  take_steps(rig, 3);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST(Saving, ATrimmedDatabaseOrALogThatAnotherEmptiesKeepsNoRoom) {
  Rig rig;
  start_on_small_volume(rig, 64 * kMiB, {R"(
put('database', 20 * MIB), os.write(log := os.open('log', os.O_CREAT | os.O_WRONLY | os.O_TRUNC), bytes(20 * MIB))
fill('filler'), os.ftruncate(database := os.open('database', os.O_WRONLY), 8192)
assert round(room() / MIB) == 20
put('log', 0), os.write(log, b'alive')
assert round(room() / MIB) == 40
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, ADatabaseCanEmptyATableThatASnapshotHolds) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {"os.pwrite(table := os.open('table', os.O_CREAT | os.O_RDWR), "
                         "b'x' * 9 * MIB, 0)",
                         "assert room() > 4 * MIB\nos.ftruncate(table, 0)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, AnotherProcessThatWasUsingAFileKeepsNoRoomForIt) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
child(lambda: os.pwrite(os.open('table', os.O_CREAT | os.O_RDWR), b'x' * 9 * MIB, 0))
os.truncate('table', 0), put('next', 9 * MIB)
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, AShortCloneLeavesAnotherCallsRoomAlone) {
  Rig rig;
  start_on_small_volume(rig, 512 * kMiB, {R"(
os.posix_fallocate(fd := os.open('disk', os.O_CREAT | os.O_RDWR), 0, 200 * MIB)
for at in 0, 200 * MIB - 1: os.pwrite(fd, b'x', at)
clone('disk', 'copy'), put('piece', 4096)
mapped = mmap.mmap(fd, 4096)
(caller := threading.Thread(target=libc.fallocate, args=(fd, 16, ctypes.c_long(0), ctypes.c_long(200 * MIB)))).start()
while os.pread(fd, 1, 0) == b'x': os.sched_yield()
before = room()
fcntl.ioctl(fd, 0x4020940d, struct.pack('4q', os.open('piece', 0), 0, 0, 4096))
assert room() < before + MIB and os.pread(fd, 1, 200 * MIB - 1) == b'x'
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, ATableThatADatabaseHasDroppedKeepsNoRoom) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {"os.pwrite(os.open('table', os.O_CREAT | os.O_RDWR), b'x' * 9 * MIB, 0)\n"
                         "os.truncate('table', 0)",
                         "put('next', 9 * MIB)"});
  take_steps(rig);
  for (int minute = 0; minute < 2; ++minute) rig.let_pass(61s), rig.run();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ASaveCanGoBackToItsHeaderAfterASnapshot) {
  Rig rig;
  start_on_small_volume(
      rig, 16 * kMiB,
      {"put('zip', 2 * MIB), fill('filler'); file = open('zip', 'wb', 0); file.write(b'n' * MIB)",
       "fill('filler'), file.write(b'n' * MIB), file.seek(14), file.write(b'checksum')"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ACopyOverAsManyBlocksNeedsNoRoom) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
put('source', MIB), put('document', MIB), fill('filler')
os.posix_fallocate(fd := os.open('document', os.O_WRONLY | os.O_TRUNC), 0, MIB), fill('filler')
assert os.copy_file_range(os.open('source', os.O_RDONLY), fd, MIB) == MIB
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, ALongCallThatIsRefusedHasChangedNothing) {
  Rig rig;
  start_on_small_volume(rig, 300 * kMiB,
                        {R"(
def allocate(name, start, size): os.posix_fallocate(os.open(name, os.O_CREAT | os.O_WRONLY), start, size)
with user(ALICE):
    put('large', MIB), allocate('large', 0, 130 * MIB), put('small', MIB)
    before = os.stat('large'), os.stat('small')
    assert error_of(allocate, 'large', 130 * MIB, 128 * MIB) == 'EDQUOT'
    assert error_of(fcntl.ioctl, open('small', 'r+'), 0x40049409, os.open('large', 0)) == 'EDQUOT'
    assert (os.stat('large'), os.stat('small')) == before
)",
                         R"(
with user(ALICE): allocate('filler', 0, room() - 2 * MIB), fill('filler')
os.truncate('large', 5000)
)"});
  limit_each_user(rig, 200 * kMiB);
  take_steps(rig);
  limit_each_user(rig, kGiB);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ALongCallOnASparseFileIsRefusedForTheHolesInItsRange) {
  Rig rig;
  start_on_small_volume(rig, kGiB, {R"(
libc.setfsuid(ALICE)
os.posix_fallocate(fd := os.open('disk', os.O_CREAT | os.O_RDWR), 500 * MIB, 130 * MIB)
def copy(start, size): fcntl.ioctl(fd, 0x4020940d, struct.pack('4q', fd, start * MIB, size * MIB, 0))
before = os.fstat(fd)
assert error_of(os.posix_fallocate, fd, 0, 100 * MIB) == error_of(copy, 450, 150) == 'EDQUOT'
assert os.fstat(fd).st_blocks == before.st_blocks
copy(400, 130), os.posix_fallocate(fd, 470 * MIB, 160 * MIB)
)"});
  limit_each_user(rig, 200 * kMiB);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, NoOtherWriterStopsALongCallThatClearsSharedBlocks) {
  Rig rig;
  start_on_small_volume(rig, 512 * kMiB, {R"(
os.posix_fallocate(fd := os.open('disk', os.O_CREAT | os.O_RDWR), 0, 200 * MIB)
for at in 0, 200 * MIB - 1: os.pwrite(fd, b'x', at)
clone('disk', 'copy')
rival = os.open('rival', os.O_CREAT | os.O_RDWR)
(caller := threading.Thread(target=libc.fallocate, args=(fd, 16, ctypes.c_long(0), ctypes.c_long(200 * MIB)))).start()
while os.pread(fd, 1, 0) == b'x': os.sched_yield()
error_of(os.posix_fallocate, rival, 0, room() - 2 * MIB), caller.join()
assert os.pread(fd, 1, 200 * MIB - 1) != b'x'
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Saving, WorksUnderALoweredLimitAndWithWhatItHasAllocatedCutAgain) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {"put('report', 2 * MIB), fill('filler')", R"(
with open('report', 'wb') as file:
    c(libc.fallocate(file.fileno(), 1, ctypes.c_long(0), ctypes.c_long(2 * MIB))), file.truncate(0)
    put('/run/state', 9000), fill('filler'), file.write(b'n' * 2 * MIB)
)"});
  take_steps(rig);
  rig.run({VolumeRoom{.configured = 8 * kMiB}});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, KeepsRoomForSomeHolesIfThereIsAny) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
put('report', 2 * MIB), os.truncate('report', 3 * MIB)
with open('report', 'wb') as file: fill('filler'), file.write(b'n' * 3 * MIB)
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

class AtALimit : public SavingAtALimit {};

TEST_P(AtALimit, AClosedFilesRoomIsFreeAtOnce) {
  start({R"(
for name in 'stalled', 'emptied', 'begun': put(name, MIB)
fill('filler'), put('emptied', 0), put('begun', 4096)
stalled = open('stalled', 'wb', 0)
assert 1.9 * MIB < room() < 2.1 * MIB
)",
         R"(
fill('filler')
assert stalled.write(b'n' * 2 * MIB) == MIB and error_of(put, 'emptied', 1, 'ab')
with user(0): put('/run/state', 200_000)
)"});
  take_steps(rig);
  rig.checkpoint();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
  expect_the_same_from_the_checkpoint(rig);
}

TEST_P(AtALimit, TheRoomLastsWhileTheFileIsOpenWhateverItsSize) {
  start({R"(
put('stalled', 12 * MIB), put('emptied', MIB), fill('filler'), put('emptied', 0)
stalled = open('stalled', 'wb', 0)
)",
         R"(
fill('filler')
assert error_of(put, 'emptied', MIB, 'ab') and stalled.write(b'n' * 12 * MIB) == 12 * MIB
)"});
  take_steps(rig);
  let_minutes_pass(90);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST_P(AtALimit, EmptyingTakesNobodyPastTheLimit) {
  constexpr int kRounds = 6;
  std::vector<std::string> steps(kRounds, R"(
for way in 'sparse', 'closed', 'open':
    name = f'{way}{len(os.listdir())}'
    error_of(put, name, 1)
    error_of(os.truncate, name, 3 * MIB) if way == 'sparse' else error_of(put, name, 5 * MIB)
    error_of(lambda: kept.append(open(name, 'wb')) if way == 'open' else put(name, 0))
)");
  steps.emplace_back(R"(
for name in os.listdir(): fill(name)
assert 14 * MIB < sum(os.stat(name).st_blocks for name in os.listdir()) * 512 <= 16 * MIB
kept.clear()
for name in os.listdir(): fill(name)
assert 14 * MIB < sum(os.stat(name).st_blocks for name in os.listdir()) * 512 <= 16 * MIB
)");
  start(steps);
  for (int round = 0; round <= kRounds; ++round) {
    take_steps(rig);
    let_minutes_pass(round % 3);
  }
  EXPECT_EQ(results(rig), "ok ok ok ok ok ok ok ok ok ");
}

INSTANTIATE_TEST_SUITE_P(Saving, AtALimit,
                         testing::Values(Limit::kVolume, Limit::kDisks, Limit::kUser,
                                         Limit::kFolder));

TEST(Saving, KeptRoomDoesNotFollowItsFileIntoASmallerQuota) {
  Rig rig;
  start_on_small_volume(rig, 64 * kMiB, {"os.mkdir('small')", R"(
put('large', 9 * MIB)
with open('large', 'wb'): assert error_of(os.rename, 'large', 'small/file') == 'EDQUOT'
os.rename('large', 'small/file')
assert fill('small/file') == 'EDQUOT' and os.stat('small/file').st_size <= MIB
)"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/small", "256", "same"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST_P(AtALimit, AThinImageOfAnyLengthCanBeEmptied) {
  start({R"(
put('other', 7 * MIB)
for length in 12 * MIB, 20 * MIB, 1 << 40:
    for empty in os.truncate, put: put('image', 1), os.truncate('image', length), empty('image', 0)
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ASaveCanOverwriteItselfAfterASnapshotOrAClone) {
  Rig rig;
  const std::string again = "fill('filler'); assert os.pwrite(fd, b'n' * 3 * MIB, 0) == 3 * MIB";
  start_on_small_volume(
      rig, 16 * kMiB,
      {"put('report', 4 * MIB); fd = os.open('report', os.O_WRONLY | os.O_TRUNC)\n"
       "os.write(fd, b'x' * 3 * MIB), clone('report', 'copy'), " +
           again,
       again + "; os.ftruncate(fd, 3 * MIB - 1)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, NoOtherWriterStopsALongCallPartWay) {
  Rig rig;
  start_on_small_volume(rig, kGiB,
                        {R"(
def allocate(name, size):
    with open(name, 'ab') as file: os.posix_fallocate(file.fileno(), 0, size)
def beside_a_rival(call, *arguments):
    (caller := threading.Thread(target=error_of, args=(call, *arguments))).start()
    while not (os.path.exists('home/new') and os.stat('home/new').st_size): os.sched_yield()
    assert os.stat('home/new').st_size < 200 * MIB
    allocate('home/rival', min(room('home'), 60 * MIB)), caller.join()
    size = os.stat('home/new').st_size
    os.rename('home/new', 'old'), os.remove('home/rival')
    assert size == 200 * MIB
os.mkdir('home')
)",
                         "beside_a_rival(allocate, 'home/new', 200 * MIB)",
                         "allocate('old', 200 * MIB), beside_a_rival(clone, 'old', 'home/new')"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/home", std::to_string(210 * 256), "same"});
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST_P(AtALimit, ASaveThatIsBegunAnewKeepsItsRoom) {
  const std::string begins = "file = open('report', 'wb', 0); file.write(b'n' * MIB)";
  start({"put('report', 8 * MIB), fill('filler'); " + begins, begins,
         "fill('filler'); assert file.write(b'n' * 7 * MIB) == 7 * MIB"});
  for (int step = 0; step < 3; ++step) {
    take_steps(rig);
    let_minutes_pass(1);
  }
  EXPECT_EQ(results(rig), "ok ok ok ok ok ");
}

TEST_P(AtALimit, AnAttributeCanBeSavedOver) {
  start({R"(
put('report', 9000), os.setxattr('report', 'user.stream', bytes(30_000)), fill('filler')
kept.append(open('report')), os.removexattr('report', 'user.stream'), put('report', 9000)
fill('filler')
for size in 1, 30_000: os.setxattr('report', 'user.stream', bytes(size))
assert error_of(os.setxattr, 'report', 'user.stream', bytes(40_000))
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST_P(AtALimit, AFirstListCanShutSomeoneOut) {
  start({R"(
entries = [(1, 6, -1), (2, 6, ALICE), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
put('private', 1), fill('filler'), os.seteuid(ALICE)
os.setxattr('private', 'system.posix_acl_access',
            struct.pack('i', 2) + b''.join(struct.pack('hhi', *each) for each in entries))
os.seteuid(0), os.seteuid(BOB)
assert error_of(open, 'private') == 'EACCES'
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ShortListsPassAQuotaOnlyALittleUnlessRootSetsThem) {
  for (const uint64_t quota : {4 * kMiB, kMiB}) {
    Rig rig;
    start_on_small_volume(rig, 64 * kMiB,
                          {R"(
entries = [(1, 6, -1), (2, 0, BOB), (4, 4, -1), (16, 4, -1), (32, 4, -1)]
acl = 'system.posix_acl_access', struct.pack('i', 2) + b''.join(struct.pack('hhi', *each) for each in entries)
with user(ALICE):
    for number in range(1024): put(str(number), 1)
)",
                           R"(
with user(ALICE): refused = [name for name in os.listdir() if error_of(os.setxattr, name, *acl)]
assert len(refused) == 768
for name in refused: os.setxattr(name, *acl)
)"});
    take_steps(rig);
    limit_each_user(rig, quota);
    take_steps(rig);
    EXPECT_EQ(results(rig), "ok ok ok ");
  }
}

// Expected to fail: journal/bugs/locks-grow-roots-files.md.
TEST(Saving, WhatAUserAddsToRootsFileCountsForHer) {
  Rig rig;
  start_on_small_volume(
      rig, 16 * kMiB,
      {"with open('/run/locks', 'wb') as table, user(ALICE): table.write(bytes(9 * MIB))"});
  limit_each_user(rig, kMiB);
  take_steps(rig);
  const std::string outcome = results(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "ok EDQUOT "), "ok ok ");
}

TEST(Saving, ReplacingOneOfAFilesNamesMakesNoRoomInItsFolder) {
  Rig rig;
  start_on_small_volume(rig, 64 * kMiB, {"os.mkdir('small')", R"(
put('small/one', 900_000), os.link('small/one', 'small/two'), put('new', 900_000)
assert error_of(os.rename, 'new', 'small/two') == 'EDQUOT'
os.remove('small/one'), os.rename('new', 'small/two')
)"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/small", "256", "same"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST_P(AtALimit, ListsStopAtTheCeilingAndLeaveRoomToLogOn) {
  start({R"(
names = [str(number) for number in range(900)]
for name in names: os.mknod(name)
listed = [name for name in names if not error_of(os.setxattr, name, 'security.NTACL', bytes(60_000))]
assert 14 * MIB < len(listed) * 60_000 < MIB * )" +
             std::to_string(is_quota() ? 17 : 32),
         R"(
for name in listed: os.setxattr(name, 'security.NTACL', b'closed' * 10_000)
with user(0): put('/run/state', 200_000)
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

TEST(Saving, ALongCallThatClearsSharedBlocksIsDoneWholeOrNotAtAll) {
  Rig rig;
  start_on_small_volume(rig, 96 * kMiB, {"put('disk', 70 * MIB), fill('filler')", R"(
def clear(mode): c(libc.fallocate(fd, mode, ctypes.c_long(0), ctypes.c_long(66 * MIB + 512)))
fd = os.open('disk', os.O_RDWR)
assert error_of(clear, 16) == 'ENOSPC' and os.pread(fd, 1, 0) == b'x'
clear(3)
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

std::string after_a_snapshot(const std::string& before, const std::string& after,
                             uint64_t limit = 16 * kMiB) {
  Rig rig;
  start_on_small_volume(rig, limit, {before, after});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  return results(rig);
}

TEST(Saving, ALongZeroingNeedsRoomOnlyForTheSharedBlocksInItsRange) {
  EXPECT_EQ(after_a_snapshot(R"(
fd = os.open('disk', os.O_CREAT | os.O_RDWR)
for at in 0, 70 * MIB: os.pwrite(fd, b'x' * 2 * MIB, at)
)",
                             R"(
def clear(start, end): c(libc.fallocate(fd, 16, ctypes.c_long(start), ctypes.c_long(end - start)))
os.pwrite(fd, b'n' * 68 * MIB, 2 * MIB), fill('filler')
for ends in (MIB, 70 * MIB), (2 * MIB - 1, 70 * MIB), (2 * MIB, 70 * MIB + 1), (2 * MIB, 72 * MIB):
    assert error_of(clear, *ends) == 'ENOSPC' and os.pread(fd, 1, 2 * MIB) == b'n'
clear(2 * MIB, 70 * MIB)
assert os.pread(fd, 72 * MIB, 0) == b'x' * 2 * MIB + bytes(68 * MIB) + b'x' * 2 * MIB
)",
                             96 * kMiB),
            "ok ok ok ");
}

// A mapped file's blocks cannot be shared.
TEST(Saving, ALongCloneThatCopiesOverSharedBlocksIsDoneWholeOrNotAtAll) {
  for (const std::string ending : {R"(
put('filler', room() - 3 * MIB)
assert error_of(copy) == 'ENOSPC' and os.pread(fd, 9 * MIB, 0) == b'x' * 9 * MIB
)",
                                   R"(
rival = os.open('rival', os.O_CREAT | os.O_RDWR)
(caller := threading.Thread(target=error_of, args=(copy,))).start()
while os.pread(fd, 1, MIB) == b'x': os.sched_yield()
error_of(os.posix_fallocate, rival, 0, room() - MIB // 2)
assert os.pread(fd, 1, 8 * MIB) == b'x' and room() < MIB
caller.join()
assert os.pread(fd, 8 * MIB, MIB) == b'n' * 8 * MIB
fill('filler'), copy()
)"}) {
    EXPECT_EQ(after_a_snapshot("put('disk', 9 * MIB)", R"(
import mmap
os.write(source := os.open('source', os.O_CREAT | os.O_RDWR), b'n' * 8 * MIB)
mapped = mmap.mmap(fd := os.open('disk', os.O_RDWR), 4096)
def copy(): fcntl.ioctl(fd, 0x4020940d, struct.pack('4q', source, 0, 0, MIB))
)" + ending,
                               32 * kMiB),
              "ok ok ok ");
  }
}

TEST(Saving, AZeroingThatIsKilledKeepsNoRoomOnceTheFileIsClosed) {
  Rig rig;
  start_on_small_volume(rig, 512 * kMiB,
                        {R"(
os.posix_fallocate(fd := os.open('disk', os.O_CREAT | os.O_RDWR), 0, 200 * MIB)
for at in 0, 200 * MIB - 1: os.pwrite(fd, b'x', at)
)",
                         R"(
if (child := os.fork()) == 0: os._exit(libc.fallocate(fd, 16, ctypes.c_long(0), ctypes.c_long(200 * MIB)))
while os.pread(fd, 1, 0) == b'x': os.sched_yield()
os.kill(child, 9), os.wait()
assert os.pread(fd, 1, 200 * MIB - 1) == b'x'
os.close(fd)
assert room() > 240 * MIB
os.posix_fallocate(os.open('filler', os.O_CREAT | os.O_RDWR), 0, room() - 2 * MIB), fill('filler')
assert error_of(os.pwrite, os.open('disk', os.O_RDWR), b'n', 200 * MIB - 1) == 'ENOSPC'
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Saving, ASaveInPlaceThatHasBegunIsFinished) {
  for (const std::string opens :
       {"fd = os.open(name, os.O_WRONLY)", "fd = os.open(name, os.O_RDWR)",
        "os.pread(fd := os.open(name, os.O_RDWR), 1, 0)"}) {
    EXPECT_EQ(after_a_snapshot("put('changed', 3 * MIB), put('kept', MIB)", R"(
def copy_over(name):
    )" + opens + R"(
    for at in 0, 2 * MIB, MIB: assert os.pwrite(fd, b'n' * MIB, at) == MIB
put('changed', MIB, 'r+b'), fill('filler')
assert error_of(copy_over, 'kept') == 'ENOSPC'
assert error_of(os.pwrite, os.open('changed', os.O_RDWR), b'n', MIB) == 'ENOSPC'
copy_over('changed')
)"),
              "ok ok ok ");
  }
}

TEST(Saving, ASaveInPlaceIsNotCutShortByItsFirstWriteOrALaterSnapshot) {
  EXPECT_EQ(after_a_snapshot("put('header', MIB), put('amid', MIB), os.write(amid := "
                             "os.open('amid', os.O_WRONLY), b'n')",
                             R"(
put('header', 512, 'r+b'), fill('filler')
for fd in os.open('header', os.O_WRONLY), amid: assert os.write(fd, b'n' * 900_000) == 900_000
)"),
            "ok ok ok ");
}

uint64_t used_by_a_writer_amid_snapshots(const std::string& flags) {
  constexpr int kSnapshots = 16;
  std::vector<std::string> steps(kSnapshots, "os.pwrite(fd, os.urandom(MIB), 0)");
  steps.insert(steps.begin(),
               fmt::format("put('ring', MIB), fill('filler'); fd = os.open('ring', {})", flags));
  Rig rig;
  start_on_small_volume(rig, 4 * kMiB, steps);
  take_steps(rig);
  for (int step = 0; step < kSnapshots; ++step) {
    take_steps(rig);
    take_snapshot(rig);
  }
  return rig.run().volume.used;
}

TEST(Saving, SnapshotsTakeNoWriterFarPastTheCeiling) {
  EXPECT_THAT(used_by_a_writer_amid_snapshots("os.O_WRONLY | os.O_TRUNC"),
              testing::AllOf(testing::Gt(7 * kMiB), testing::Lt(9 * kMiB)));
}

TEST(Saving, SnapshotsTakeNoWriterInPlacePastTheLimitOfAFullVolume) {
  EXPECT_LE(used_by_a_writer_amid_snapshots("os.O_WRONLY"), 4 * kMiB);
}

TEST(Saving, AnOpenSavesAttributeKeepsItsPartOfAQuota) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
with user(ALICE):
    put('report', 9000), os.setxattr('report', 'user.stream', bytes(30_000))
    kept.append(open('report', 'wb')), os.removexattr('report', 'user.stream'), fill('filler')
print(error_of(os.setxattr, 'report', 'user.stream', bytes(30_000)), end=' ')
)"});
  limit_each_user(rig, kMiB);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok None ok ");
}

TEST(Saving, EmptiedDiskImagesTakeNoRoomFromOthers) {
  EXPECT_EQ(after_a_snapshot("pass", R"(
for name in 'abc': put(name, 1), os.truncate(name, 13 * MIB), put(name, 0)
assert room() > 14 * MIB
)"),
            "ok ok ok ");
}

TEST(Saving, RemovedNamesLeaveAQuotaWithTheLastSnapshotThatSawThem) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {R"(
os.chown('.', ALICE, ALICE)
names = [f'{number:200}' for number in range(1500)]
for name in names: os.mknod(name)
)",
                         "for name in names[3:]: os.remove(name)", "os.remove(names[2])", R"(
with user(ALICE): assert room() > MIB - 80_000
assert sorted(os.listdir('.snapshots/' + os.listdir('.snapshots')[0])) == names[:3]
assert sorted(os.listdir()) == names[:2]
)"});
  limit_each_user(rig, kMiB);
  take_steps(rig);
  const std::string first = take_snapshot(rig);
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  built_in(rig, {"snapshot", "drop", first});
  rig.settle();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ok ok ");
}

TEST(Saving, AFullVolumeTakesALinkAndAChangedFlag) {
  for (const std::string call :
       {"os.link('file', 'new')", "os.setxattr('file', 'user.flag', b'w')"}) {
    EXPECT_EQ(after_a_snapshot("put('file', 1), os.setxattr('file', 'user.flag', b'r')",
                               "fill('filler'), " + call),
              "ok ok ok ");
  }
}

TEST(Saving, RemovedNamesGiveBackTheirBlocks) {
  EXPECT_EQ(after_a_snapshot(R"(
names = [f'{number:200}' for number in range(1500)]
for name in names[:100]: os.mknod(name)
)",
                             R"(
before = room()
for name in names[100:]: os.link(names[0], name)
for name in names[9:]: os.remove(name)
assert before - room() < 120_000 and sorted(os.listdir()) == names[:9]
assert sorted(os.listdir('.snapshots/' + os.listdir('.snapshots')[0])) == names[:100]
)"),
            "ok ok ok ");
}

TEST(Saving, ANewFileHasItsAccessListOrIsNotMade) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
entries = [(1, 7, -1), (2, 6, BOB), (4, 0, -1), (16, 7, -1), (32, 0, -1)]
os.mkdir('listed')
os.setxattr('listed', 'system.posix_acl_default',
            struct.pack('i', 2) + b''.join(struct.pack('hhi', *each) for each in entries))
with user(ALICE):
    assert fill('filler') == error_of(os.mknod, 'listed/new') == 'EDQUOT'
    os.mknod('private')
os.setxattr('private', 'security.NTACL', b'only alice')
with user(ALICE): assert error_of(os.mknod, 'another') == 'EDQUOT'
assert os.listdir('listed') == []
)"});
  limit_each_user(rig, kMiB);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

// Saves are left half done while other calls, and the test's commands, come in between.
constexpr const char* kRandomCalls = R"(
import random
chance, saves, most_marks, seen = random.Random(SEED), {}, {}, set()
NAMES = [f'{folder}/{number}' for folder in ('.', 'a', 'b') for number in range(3)]
os.mkdir('a'), os.mkdir('b')
def content(name):
    with open(name, 'rb') as file: return file.read()
def state():
    return {name: (content(name), os.stat(name).st_nlink, os.stat(name).st_blocks,
                   [os.getxattr(name, each) for each in os.listxattr(name)])
            for name in NAMES if os.path.exists(name)}
def begin(name, other):
    old, way = os.stat(name), chance.randrange(3)
    if old.st_blocks * 512 < old.st_size: return
    with open(name, 'r+b') as file:
        if way == 1: os.truncate(name, 0)
        if way == 2: file.truncate(0)
        fd = os.open(name, os.O_RDWR | (0 if way else os.O_TRUNC))
    saves[old.st_ino] = fd, chance.randbytes(old.st_size)
    if chance.random() < 0.3: assert not error_of(os.ftruncate, fd, old.st_size)
    if chance.random() < 0.2 and old.st_size: assert not error_of(os.posix_fallocate, fd, 0, old.st_size)
def go_on(inode, most):
    fd, new = saves[inode]
    rest = new[os.lseek(fd, 0, os.SEEK_CUR):]
    assert os.write(fd, rest[:most]) == len(rest[:most])
    if len(rest) > most: return
    assert os.pread(fd, len(new) + 1, 0) == new
    os.close(saves.pop(inode)[0]), most_marks.pop(inode, 0)
def append(name, other):
    with open(os.open(name, os.O_WRONLY), 'ab', 0) as file: file.write(b'x' * chance.randrange(MIB))
def create(name, other): os.mknod(name, 0o666)
def allocate(name, other):
    with open(name, 'r+b') as file: os.posix_fallocate(file.fileno(), 0, 1 + chance.randrange(MIB))
def share(name, other):
    with open(other) as one, open(name, 'r+b') as two: fcntl.ioctl(two, 0x40049409, one.fileno())
def marks_of(name):
    marks = sum(len(os.getxattr(name, each)) + 13 for each in os.listxattr(name))
    return max(marks, most_marks.get(os.stat(name).st_ino, 0))
def mark(name, other):
    if (inode := os.stat(name).st_ino) in saves: most_marks[inode] = marks_of(name)
    os.setxattr(name, 'user.mark', bytes(chance.randrange(9000)))
def remove(name, other): os.remove(name)
CALLS = [begin, append, create] * 3 + [allocate, share, mark, remove, os.link, os.rename]
def index_for_holes(name):
    def index(blocks): return len({(bits, each >> bits + 8) for each in blocks for bits in (0, 8) if blocks[-1] >> bits})
    with open(name) as file:
        def has(at): return not error_of(os.lseek, file.fileno(), at, os.SEEK_DATA) and os.lseek(file.fileno(), 0, 1) == at
        facts = os.stat(name)
        if facts.st_blocks * 512 >= facts.st_size: return 0
        blocks = [at // 4096 for at in range(0, facts.st_size, 4096) if has(at)]
    return index(blocks) - index(range(len(blocks)))
def calls():
    for _ in range(20):
        if saves and chance.random() < 0.5: go_on(chance.choice(list(saves)), chance.randrange(MIB))
        call, names, before = chance.choice(CALLS), chance.sample(NAMES, 2), state()
        if names[0] in before and os.stat(names[0]).st_ino in saves and call in (begin, append, allocate, share):
            continue
        with user(chance.choice([0, ALICE, BOB])): error = error_of(call, *names)
        assert not error or state() == before, (call, error)
        seen.add(error)
    counts = {0: [11, 7]}  # The folders, and four for scratch with an attribute each.
    for facts, name in {os.stat(name).st_ino: (os.stat(name), name) for name in state()}.values():
        marks = marks_of(name)
        kept = len(saves[facts.st_ino][1]) if facts.st_ino in saves else 0
        count = counts.setdefault(facts.st_uid, [0, 0])
        count[0] += max(facts.st_blocks // 8, -(-kept // 4096)) + -(-marks // 4096) + index_for_holes(name)
        count[1] += 1
    for inode in [each for each in saves if os.fstat(saves[each][0]).st_nlink == 0]: go_on(inode, 1 << 30)
    print('\ncounts', *[f'{uid} {count[0]} {count[1]}' for uid, count in sorted(counts.items())], end=' ')
def finish():
    for inode in list(saves): go_on(inode, 1 << 30)
    for name in state(): os.remove(name)
    assert {'ENOSPC', 'EDQUOT'} <= seen, seen
)";

std::string counts_of_users(Rig& rig) {
  std::string counts = "counts ";
  std::istringstream rows(built_in(rig, {"quota", "users", "0"}));
  for (std::string uid, blocks, files, rest;
       rows >> uid >> blocks >> files && std::getline(rows, rest, '\0');) {
    counts += fmt::format("{} {} {} ", uid, blocks, files);
  }
  return counts;
}

class RandomCalls : public testing::TestWithParam<int> {};

TEST_P(RandomCalls, LoseNothingAndAreCountedExactly) {
  constexpr int kSteps = 40;
  constexpr uint64_t kLimit = 4 * kMiB;
  std::mt19937 random(GetParam());
  std::vector<std::string> steps(kSteps, "calls()");
  steps.insert(steps.begin(), fmt::format("SEED = {}{}", GetParam(), kRandomCalls));
  steps.emplace_back("finish()");
  Rig rig;
  start_on_small_volume(rig, kLimit, steps);
  take_steps(rig);
  const std::string remove_rescued = "rm -f .snapshots/rescued/*";
  shell(rig, remove_rescued);  // Its programs' inodes are then in the volume.
  const VolumeUse empty = rig.run().volume;
  built_in(rig, {"quota", "folder", "/srv/share/a", "200", "same"});
  std::string expected = "ok ok ";
  std::vector<std::string> snapshots;
  const auto drop = [&] {
    std::swap(snapshots[random() % snapshots.size()], snapshots.back());
    built_in(rig, {"snapshot", "drop", snapshots.back()});
    snapshots.pop_back();
  };
  for (int step = 0; step < kSteps; ++step) {
    if (random() % 4 == 0) limit_each_user(rig, random() % kLimit);
    if (random() % 3 == 0) snapshots.push_back(take_snapshot(rig));
    if (random() % 4 < snapshots.size()) drop();
    if (step == kSteps / 2) rig.checkpoint();
    take_steps(rig);
    expected += fmt::format("\n{}ok ", counts_of_users(rig));
    ASSERT_LE(rig.run().volume.used, kLimit);
  }
  take_steps(rig);
  while (!snapshots.empty()) drop();
  shell(rig, remove_rescued);
  const VolumeUse emptied = rig.settle().volume;
  EXPECT_EQ(emptied.used, empty.used);
  EXPECT_GE(emptied.free, empty.free);
  EXPECT_EQ(results(rig), expected + "ok ");
  expect_the_same_from_the_checkpoint(rig);
}

constexpr const char* kAbandonedSaves = R"(
import random
chance, NAMES = random.Random(SEED), 'abcde'
os.mkdir('home'), os.chdir('home'), libc.setfsuid(ALICE)
for name in NAMES: put(name, MIB // 2)
def allocate(name, size):
    with open(name, 'ab') as file: os.posix_fallocate(file.fileno(), 0, size)
CALLS = [put, os.truncate, allocate, lambda name, _: put(name, 0), lambda name, _: fill(name),
         lambda name, _: kept.append(open(name, 'wb')), lambda *_: kept.clear(),
         lambda name, _: clone(chance.choice(NAMES), name),
         lambda name, size: os.setxattr(name, 'user.mark', bytes(size % 60_000))]
def use(name):
    return os.stat(name).st_blocks * 512 + sum(len(os.getxattr(name, each)) for each in os.listxattr(name))
def calls():
    for _ in range(40):
        error_of(chance.choice(CALLS), chance.choice(NAMES), chance.randrange(2 * MIB))
        assert sum(map(use, NAMES)) <= max(QUOTA, 5 * MIB // 2)
)";

TEST_P(RandomCalls, TakeNobodyAboveTheQuotaOrTheUseBefore) {
  constexpr int kSteps = 20;
  const uint64_t quota = GetParam() % 3 == 2 ? 2 * kMiB : 3 * kMiB;
  std::vector<std::string> steps(kSteps, "calls()");
  steps.insert(steps.begin(),
               fmt::format("SEED, QUOTA = {}, {}{}", GetParam(), quota, kAbandonedSaves));
  Rig rig;
  start_on_small_volume(rig, kGiB, steps);
  take_steps(rig);
  if (GetParam() % 2 == 0) {
    limit_each_user(rig, quota);
  } else {
    built_in(rig, {"quota", "folder", "/srv/share/home", std::to_string(quota / 4096), "same"});
  }
  std::string expected = "ok ok ";
  for (int step = 0; step < kSteps; ++step, expected += "ok ") {
    rig.let_pass(step % 3 * 50s);
    take_steps(rig);
  }
  EXPECT_EQ(results(rig), expected);
}

INSTANTIATE_TEST_SUITE_P(Saving, RandomCalls, testing::Range(0, seeds(3)));

}  // namespace
}  // namespace understudy::runtime
