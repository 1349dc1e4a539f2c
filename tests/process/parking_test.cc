// Calls that need the disk wait for the log, and hold up no other thread.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>

#include "tests/process/room.h"
#include "volume/stored.h"

namespace understudy::runtime {
namespace {

using Kind = volume::Portion::Kind;

// Each job runs in a thread of its own, and prints what it gives.
constexpr const char* kSetUp = R"(
data = bytes(range(251)) * 9000
os.makedirs('/tmp/cold/deep')
with open('/tmp/cold/deep/file', 'wb') as file:
    file.write(data)
os.setxattr('/tmp/cold/deep/file', 'user.a', b'b')
os.symlink('deep', '/tmp/cold/link')
fd, folder = os.open('/tmp/cold/deep/file', os.O_RDWR), os.open('/tmp/cold/deep', os.O_RDONLY)
copy = os.open('/tmp/cold/copy', os.O_RDWR | os.O_CREAT)
mapped = mmap.mmap(fd, 0)
address = ctypes.byref(ctypes.c_char.from_buffer(mapped))
def job(work):
    threading.Thread(target=lambda: print(work(), end=' ', flush=True)).start()
)";

Loaded all_cold() {
  Loaded news;
  for (int lot = 0; lot <= UINT8_MAX; ++lot) news.eras[lot] = UINT64_MAX;
  return news;
}

void restart_with_empty_cache(Rig& rig) {
  rig.stop();
  posix_fadvise(open_file(rig.state() / "volume/files", O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
  rig.restart();
}

void expect_a_cold_replay_to_reach(Rig& rig, DigestAt end) {
  restart_with_empty_cache(rig);
  DigestAt replayed;
  while (replayed.index < end.index) {
    rig.resend();
    replayed = std::get<Ran>(rig.receive().value()).digest;
  }
  EXPECT_EQ(replayed, end);
}

struct Case {
  const char* work;
  std::set<Kind> kinds;
};

class Parking : public testing::TestWithParam<Case> {};

TEST_P(Parking, HoldsUpOnlyItsOwnThreadAndSurvivesARestore) {
  Rig rig;
  rig.settle({stepper({kSetUp, fmt::format("job(lambda: {})", GetParam().work), "pass"})});
  take_steps(rig, 1);
  rig.wanted.clear();
  rig.holds_loads = true;
  rig.run({all_cold()});
  take_steps(rig, 2);
  rig.checkpoint();

  rig.holds_loads = false;
  const DigestAt end = rig.settle({Loaded{rig.wanted}}).digest;
  std::set<Kind> kinds;
  for (const volume::Portion& portion : rig.wanted) kinds.insert(portion.kind);
  EXPECT_EQ(kinds, GetParam().kinds);
  EXPECT_EQ(results(rig), "ok ok ok True ");

  expect_a_cold_replay_to_reach(rig, end);
}

INSTANTIATE_TEST_SUITE_P(
    Calls, Parking,
    testing::Values(
        Case{"os.read(fd, 5000) + os.read(fd, 1 << 22) == data", {Kind::kInodes, Kind::kContent}},
        Case{"os.sendfile(copy, fd, None, 1 << 22) and os.pread(copy, 1 << 22, 0) == data",
             {Kind::kInodes, Kind::kContent}},
        Case{"os.pwrite(fd, bytes(4096), 1 << 20) + os.pwrite(fd, b'x', 1) == 4097",
             {Kind::kInodes, Kind::kIndex, Kind::kContent}},
        Case{"libc.memcmp(address, data, len(data)) == 0", {Kind::kContent}},
        Case{"os.write(os.pipe()[1], memoryview(mapped)[:9]) == 9", {Kind::kContent}},
        Case{"libc.syscall(5, fd, ctypes.create_string_buffer(144)) == 0",
             {Kind::kInodes}},  // fstat
        Case{"libc.fstatat(fd, bytes(1), ctypes.create_string_buffer(144), 0x1000) == 0",
             {Kind::kInodes, Kind::kContent}},
        Case{"os.getxattr(fd, 'user.a') == b'b'", {Kind::kInodes, Kind::kContent}},
        Case{"os.fchdir(folder) or os.getcwd() == '/tmp/cold/deep'", {Kind::kInodes, Kind::kNames}},
        Case{"mmap.mmap(fd, 0, mmap.MAP_PRIVATE)[:] == data", {Kind::kInodes, Kind::kContent}},
        Case{
            "os.write((ends := os.pipe())[1], b'x') == os.readv(ends[0], [memoryview(mapped)[:9]])",
            {Kind::kContent}},
        Case{"os.listdir(folder) == ['file']", {Kind::kInodes, Kind::kNames}},
        Case{"os.getxattr('/tmp/cold/link/file', 'user.a') == b'b'",
             {Kind::kInodes, Kind::kNames, Kind::kContent}}),
    [](const auto& info) { return std::to_string(info.index); });

TEST(ParkedFaults, SpareWhatAMappedFileHasJustGrownBy) {
  Rig rig;
  rig.settle({stepper({kSetUp, "os.posix_fallocate(fd, 0, 1 << 22); grown = mmap.mmap(fd, 0)",
                       "job(threading.Event().wait); print(grown[3 << 20], end=' ')"})});
  take_steps(rig, 2);
  rig.wanted.clear();
  take_steps(rig);
  EXPECT_THAT(rig.wanted, testing::IsEmpty());
  EXPECT_EQ(results(rig), "ok ok 0 ok ");
}

TEST(ParkedCalls, SpareHolesButNotWhatLiesBetweenThem) {
  Rig rig;
  rig.settle({stepper({kSetUp, "job(threading.Event().wait); os.pwrite(copy, b'y', 1 << 19)",
                       "os.pwrite(copy, b'x', 9000); assert any(os.pread(copy, 1 << 20, 0))",
                       "assert os.pread(copy, 1, 9000) == b'x'",
                       "assert os.pread(copy, 1 << 20, 20000)[-1:] == b'y'"})});
  take_steps(rig, 2);
  rig.wanted.clear();
  take_steps(rig);
  EXPECT_THAT(rig.wanted, testing::IsEmpty());
  rig.run({all_cold()});
  take_steps(rig);
  rig.wanted.clear();
  take_steps(rig);
  EXPECT_THAT(rig.wanted, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(results(rig), "ok ok ok ok ok ");
}

// Expected to fail: journal/bugs/some-cold-reads-hold-up-the-server.md.
TEST(ParkedFaults, IncludeThoseInAPrivateMapping) {
  Rig rig;
  rig.settle(
      {stepper({kSetUp, "own = mmap.mmap(fd, 0, mmap.MAP_PRIVATE)", "job(lambda: own[1 << 20])"})});
  take_steps(rig, 2);
  rig.run({all_cold()});
  rig.wanted.clear();
  take_steps(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(rig.wanted.empty()), "wanted");
}

// Reads those of 600 cold files, with a checkpoint half way. Returns what it had loaded, and for
// how many entries' loads it waited.
std::pair<size_t, int> read_cold_files(const std::string& numbers) {
  Rig rig;
  rig.settle({stepper(
      {kSetUp, "for n in range(600): open(f'/tmp/cold/{n}', 'w').write(str(n))",
       "job(lambda: all(open(f'/tmp/cold/{n}').read() == str(n) for n in " + numbers + "))"})});
  take_steps(rig, 2);
  rig.run({all_cold()});
  rig.wanted.clear();
  rig.holds_loads = true;
  take_steps(rig);
  size_t files = 0;
  int waits = 0;
  DigestAt end;
  for (; !rig.wanted.empty(); ++waits) {
    files += std::ranges::count(rig.wanted, Kind::kContent, &volume::Portion::kind);
    if (waits == 5) rig.checkpoint();
    end = rig.settle({Loaded{std::exchange(rig.wanted, {})}}).digest;
  }
  EXPECT_EQ(results(rig), "ok ok ok True ");
  expect_a_cold_replay_to_reach(rig, end);
  return {files, waits};
}

TEST(Neighbours, AreLoadedTogetherForAReaderOfAWholeFolder) {
  EXPECT_LT(read_cold_files("(n // 50 * 50 + n * 7 % 50 for n in range(600))").second, 40);
}

TEST(Neighbours, AreNotLoadedForScatteredReads) {
  EXPECT_EQ(read_cold_files("(n // 2 + n % 2 * 300 for n in range(20))").first, 20);
}

// Pages leave a restored copy's cache in another order, and a busy page faults in only one of them.
TEST(ParkedFaults, AreAlikeAfterARestoreInAFileThatOutgrowsTheCache) {
  Rig rig;
  const std::string touch =
      "for _ in range(600): mapped[draw(1 << 24)] ^= 1; mapped[0] ^= 1; time.sleep(1e-6)";
  rig.settle({HostLimits{.memory = 256 * kMiB, .machine_memory = 64 * kMiB},
              stepper({"import random; draw = random.Random(1).randrange; child(); "
                       "os.truncate(fd := os.open('/tmp/file', os.O_RDWR | os.O_CREAT), 1 << 24); "
                       "mapped = mmap.mmap(fd, 0)",
                       touch, touch},
                      64 * kMiB)});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.run({all_cold()});
  rig.wanted.clear();
  take_steps(rig, 1);
  EXPECT_GT(rig.wanted.size(), 150);  // Only 128 chunks were out of the cache at first.
  const DigestAt end = rig.run().digest;

  expect_a_cold_replay_to_reach(rig, end);
}

TEST(Loading, NoMissIsReportedBeforeTheRestoreEnds) {
  Rig rig;
  rig.settle({stepper({kSetUp, "kept.append(mmap.mmap(fd, 0))", "assert kept[0][:] == data"})});
  take_steps(rig, 2);
  rig.checkpoint();
  restart_with_empty_cache(rig);
  EXPECT_THAT(rig.loaded.eras, testing::IsEmpty());
  take_steps(rig, 1);
  EXPECT_TRUE(rig.run().server_alive);
}

TEST(Loading, WhatTheLogNamesIsNotReportedAgain) {
  Rig rig;
  rig.settle({stepper({kSetUp, "os.posix_fadvise(fd, 0, 1, os.POSIX_FADV_WILLNEED)"})});
  take_steps(rig, 1);
  const volume::Portion logged{.object = 1'000'000, .count = 1};
  rig.run({all_cold(), Loaded{{logged}}});
  const size_t before = rig.loaded.portions.size();
  take_steps(rig, 1);
  while (rig.loaded.portions.size() == before) rig.receive(1ms);
  EXPECT_THAT(rig.loaded.portions, testing::Not(testing::Contains(logged)));
}

// The file takes most of the volume, and has a block far beyond the rest.
void start_with_a_large_cold_file(Rig& rig, std::vector<std::string> steps) {
  steps.insert(steps.begin(), R"(
def free(): return os.statvfs('/tmp').f_bfree
def fill(name): os.posix_fallocate(fd := os.open(name, os.O_RDWR | os.O_CREAT), 0, 70 << 20); return fd
def use_its_room():
    assert empty - 10 < free() <= empty
    os.close(fill('/tmp/next')), open('/tmp/next', 'w').close()
os.mknod('/tmp/large'), os.mknod('/tmp/next')
empty = free()
os.pwrite(fd := fill('/tmp/large'), b'x', 1 << 40), os.close(fd)
)");
  steps.emplace_back("assert free() == empty");
  Start start = stepper(std::move(steps));
  start.server.volume_limit = 100 * kMiB;
  rig.settle({start});
  take_steps(rig, 1);
  rig.wanted.clear();
  rig.holds_loads = true;
  rig.run({all_cold()});
}

void expect_its_blocks_to_be_freed_as_their_index_comes(Rig& rig) {
  EXPECT_THAT(rig.wanted, testing::Contains(testing::Field(&volume::Portion::kind, Kind::kIndex)));
  rig.checkpoint();
  const auto stored = [&] {
    return volume::CommittedFiles(rig.state() / "volume").files().usage().bytes;
  };
  const uint64_t before = stored();

  rig.restart();
  rig.holds_loads = false;
  rig.settle({Loaded{rig.wanted}});
  take_steps(rig, 1);
  rig.checkpoint();
  EXPECT_GE(before, stored() + 140 * kMiB);
  EXPECT_TRUE(rig.run().server_alive);
}

class Reaping : public testing::TestWithParam<const char*> {};

TEST_P(Reaping, GivesTheRoomAtOnceAndFreesTheBlocksAsTheirIndexComes) {
  Rig rig;
  start_with_a_large_cold_file(rig, {fmt::format("{}; use_its_room()", GetParam())});
  take_steps(rig, 1);
  expect_its_blocks_to_be_freed_as_their_index_comes(rig);
}

TEST(Truncating, ByNameGivesTheRoomAfterAMinute) {
  Rig rig;
  start_with_a_large_cold_file(rig, {"os.truncate('/tmp/large', 0)", "use_its_room()"});
  take_steps(rig, 1);
  rig.let_pass(61s);
  rig.run();
  take_steps(rig, 1);
  expect_its_blocks_to_be_freed_as_their_index_comes(rig);
}

INSTANTIATE_TEST_SUITE_P(Calls, Reaping,
                         testing::Values("os.unlink('/tmp/large')",
                                         "open('/tmp/large', 'w').close()"));

TEST(StuckReaper, ACallStopsWaitingIfNoRoomComes) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {"put('large', 8 * MIB), clone('large', 'copy'), fill('filler')",
                         "os.remove('copy'), put('filler', MIB, 'ab')"});
  take_steps(rig);
  rig.holds_loads = true;
  rig.run({all_cold(), Signal{SIGUSR1}});
  for (int entry = 0; entry < 200; ++entry) {
    rig.let_pass(50ms);
    rig.run();
  }
  EXPECT_EQ(results(rig), "ok ok ENOSPC ");
}

TEST(LoneThread, NeverParks) {
  Rig rig;
  rig.settle({stepper({kSetUp, "assert open('/tmp/cold/link/file', 'rb').read() == data"})});
  take_steps(rig, 1);
  rig.run({all_cold()});
  take_steps(rig, 1);
  EXPECT_EQ(results(rig), "ok ok ");
  EXPECT_THAT(rig.wanted, testing::IsEmpty());
}

}  // namespace
}  // namespace understudy::runtime
