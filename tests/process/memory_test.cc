// Neither a checkpoint nor a restore needs more memory than the running server.
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/files.h"
#include "tests/process/stepper.h"
#include "volume/disk.h"

namespace understudy::runtime {
namespace {

// A worker runs `work`, and at each SIGUSR2 reports whether its memory is still as that left it.
constexpr const char* kWorkers = R"(
import zlib
def fill(seed):
    for at in range(0, len(kept[-1]), 4096): kept[-1][at:at + 8] = (seed + at).to_bytes(8, 'little')
def digest(): return [zlib.crc32(each) for each in kept if not each.closed]
def worker(work=lambda: None):
    if os.fork() == 0:
        work()
        before = digest()
        while signal.sigwait([signal.SIGUSR2]): print(digest() == before, end=' ', flush=True)
    time.sleep(1)
def ask():
    os.killpg(0, signal.SIGUSR2)
    time.sleep(1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
)";

// So small that shared pages are always counted exactly.
constexpr HostLimits kTinyMachines{.memory = 32 * kMiB, .machine_memory = 256 * kMiB};

double mebibytes_used(Rig& rig) {
  return static_cast<double>(measure(rig).memory.used) / kMiB;
}

std::string repeated(std::string_view word, int count) {
  std::string words;
  while (count-- > 0) words += word;
  return words;
}

// Takes the step, and expects it to take no more memory after a checkpoint or a restore.
void expect_to_fit(const std::string& step, int workers, const char* check = "pass") {
  Rig rig;
  rig.settle({kSmallMachines, stepper({kWorkers, step, "ask()", check})});
  take_steps(rig, 2);
  rig.settle({kTinyMachines});
  const double running = mebibytes_used(rig);
  rig.checkpoint();
  rig.checkpoint();  // It waits for the first one's huge pages.
  EXPECT_LT(mebibytes_used(rig), running + 16);
  for (int round = 0; round < 2; ++round) {
    rig.checkpoint();
    rig.restart();
    EXPECT_LT(mebibytes_used(rig), running + 16);
  }
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok " + repeated("True ", workers) + "ok ok ");
}

TEST(Memory, ForkedWorkersShareAgainAfterARestore) {
  expect_to_fit("reserve(32); fill(1); [worker() for _ in range(6)]", 6);
}

void expect_one_copy_of_the_heap(const char* work) {
  Rig rig;
  rig.settle(
      {stepper({kWorkers, fmt::format("reserve(40); fill(1); [worker({}) for _ in range(8)]", work),
                "ask()"})});
  take_steps(rig, 2);
  rig.checkpoint();
  const auto image =
      volume::Folder(rig.state() / "volume")->open("attachments", volume::Access::kRead);
  EXPECT_LT(image->allocated(), 80 * kMiB);
  rig.restart();
  take_steps(rig, 1);
  EXPECT_EQ(results(rig), "ok ok " + repeated("True ", 8) + "ok ");
}

TEST(Memory, AHeapThatManyWorkersShareIsStoredOnce) {
  expect_one_copy_of_the_heap("");
}

TEST(Memory, AHeapIsStoredOnceThoughItsWorkersStacksAreParked) {
  expect_one_copy_of_the_heap(
      "lambda: [threading.Thread(target=time.sleep, args=(1e6,)).start() for _ in range(80)]");
}

TEST(Memory, ACrowdOfWorkersSharesAgainAfterARestore) {
  expect_to_fit(
      "reserve(2); fill(1)\n"
      "for n in range(70): kept[-1][n << 14:(n + 1) << 14] = os.urandom(1 << 14); worker()",
      70);
}

TEST(Memory, ALargerCrowdIsRestoredInBranchesThatEachShare) {
  Rig rig;
  rig.settle({stepper({kWorkers,
                       "reserve(2); fill(1)\n"
                       "for n in range(200): kept[-1][n << 13] = n; worker()",
                       "ask()"})});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 1);
  EXPECT_EQ(results(rig), "ok ok " + repeated("True ", 200) + "ok ");
  rig.settle({kTinyMachines});
  EXPECT_LT(mebibytes_used(rig), 200 * 2);
}

// Each fork's rest is crossed by nothing, by a signal, by a checkpoint or by a restore.
TEST(Memory, AParentOfManyRestsWhileTheHostForksIt) {
  Rig rig;
  rig.settle({stepper({kWorkers, "reserve(1); [worker() for _ in range(256)]", R"(
signal.signal(signal.SIGHUP, lambda *_: None)
for n in range(1, 13):
    kept[-1][0], start = n, time.monotonic()
    if (child := os.fork()) == 0: os._exit(kept[-1][0])
    assert time.monotonic() > start + 0.0005 and os.waitpid(child, 0)[1] == n << 8)"})});
  take_steps(rig, 2);
  rig.run({Signal{SIGUSR1}});
  rig.run();
  rig.run({Signal{SIGHUP}});
  rig.checkpoint();
  rig.run();
  rig.run({Signal{SIGSTOP}});
  rig.run({Signal{SIGCONT}});
  rig.checkpoint();
  rig.restart();
  rig.settle();
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Memory, WorkersShareWhatTheirParentHasSinceChangedOrUnmapped) {
  expect_to_fit(
      "reserve(24)\n"
      "for seed in 1, 2: fill(seed); [worker() for _ in range(3)]\n"
      "kept[-1].close()",
      6);
}

TEST(Memory, WorkersOfWorkersShareWithinEachBranch) {
  expect_to_fit(
      "reserve(24); fill(1); worker(); worker(lambda: (fill(2), worker(), worker()))\n"
      "worker(lambda: kept[-1].madvise(mmap.MADV_DONTNEED)); time.sleep(5); worker()",
      6);
}

TEST(Memory, WorkersShareTheirChangesToAPrivatelyMappedFile) {
  expect_to_fit(
      "file = open('/tmp/table', 'w+b'); file.write(b'f' * (24 << 20)); file.flush()\n"
      "kept.append(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)); fill(1)\n"
      "worker(); worker(lambda: kept[-1].madvise(mmap.MADV_DONTNEED, 0, 1 << 20))\n"
      "worker(); worker()",
      4);
}

TEST(Memory, SharedMemoryIsNeverHeldTwice) {
  expect_to_fit("reserve(64, mmap.MAP_SHARED); fill(1); worker()", 1);
}

// Each byte that a restore has from after the cut is counted twice by the replay.
TEST(Memory, SharedMemoryIsSavedAsItWasAtTheCut) {
  constexpr const char* kSetup = R"(
import random, zlib
def count(pool, pages):
    for page in pages: pool[page << 12] += 1
def address(pool): return ctypes.addressof(ctypes.c_char.from_buffer(pool))
def scattered(): return random.Random(1).sample(range(len(pool) >> 12), 3000)
def in_child(work):
    if os.fork() == 0: work(); os._exit(0)
    assert os.wait()[1] == 0
def sums(): print(*seen, *[zlib.crc32(each) for each in kept if not each.closed], end=' ')
seen = []
for size in 112, 1, 1, 1, 1, 1, 1, 1, 64: reserve(size, mmap.MAP_SHARED); touch()
written_first, read_into, punched, guarded, moved, ended, by_worker, code, pool = kept
reserve(16, mmap.MAP_SHARED)
c(libc.mprotect(ctypes.c_void_p(address(guarded)), 1 << 20, mmap.PROT_READ))
c(libc.mprotect(ctypes.c_void_p(address(code)), 1 << 20, 7))
go, done = os.pipe(), os.pipe()
child(lambda: (os.read(go[0], 1), count(by_worker, range(256)), os.write(done[1], b'.')))
file = os.open('/tmp/file', os.O_RDWR | os.O_CREAT); os.write(file, b'f' * (1 << 20))
)";
  constexpr const char* kChanges = R"(
seen += [zlib.crc32(each) for each in (read_into, punched, ended)]
assert os.preadv(file, [memoryview(read_into)[at << 18:][:1 << 17] for at in range(4)], 0) == 1 << 19
punched.madvise(mmap.MADV_REMOVE)
c(libc.mprotect(ctypes.c_void_p(address(guarded)), 1 << 20, 3)); count(guarded, range(256))
count(moved, [100])
libc.mremap.restype = ctypes.c_long
target = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
c(libc.mremap(ctypes.c_void_p(address(moved)), 1 << 20, 1 << 20, 3, ctypes.c_void_p(address(target))))
kept[4] = target; count(target, range(256))
ended.close()
os.write(go[1], b'.'); os.read(done[0], 1)
count(code, range(256))
count(kept[-1], [3000])
in_child(lambda: count(pool, scattered()[::2]))
count(pool, scattered())
)";
  Rig rig;
  rig.settle({kSmallMachines, stepper({kSetup, kChanges, "sums()"})});
  take_steps(rig);
  rig.checkpoint();
  rig.restart();  // So the file is read from the host, straight into the server's memory.
  rig.cut();
  take_steps(rig, 2);
  rig.commit();
  const Ran first = rig.run();
  const std::string output = rig.output();
  EXPECT_THAT(output, testing::MatchesRegex("ok ok ([0-9]+ )+ok "));
  rig.restart();
  Ran again;
  while (!rig.has_caught_up()) {
    rig.resend();
    again = std::get<Ran>(rig.receive().value());
  }
  EXPECT_EQ(again.digest, first.digest);
}

TEST(Memory, ACutDoesNotWaitForSharedMemoryToBeWritten) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(200, mmap.MAP_SHARED); touch()"})});
  take_steps(rig);
  const auto bytes_read = [&] {
    std::string label;
    uint64_t bytes = 0;
    std::ifstream(fmt::format("/proc/{}/io", rig.launcher().pid())) >> label >> bytes;
    return bytes;
  };
  // A loaded host may be slow to run the server, but hardly every time.
  bool ran_meanwhile = false;
  for (int round = 0; round < 20 && !ran_meanwhile; ++round) {
    const uint64_t before = bytes_read();
    rig.cut();
    rig.run();
    ran_meanwhile = bytes_read() < before + 150 * kMiB;
    rig.commit();
    ASSERT_GE(bytes_read(), before + 200 * kMiB);
  }
  EXPECT_TRUE(ran_meanwhile);
}

TEST(Memory, FullPipesAreNeverHeldTwice) {
  expect_to_fit(
      "pipes = [os.pipe() for _ in range(64)]\n"
      "for n, (_, end) in enumerate(pipes):\n"
      " fcntl.fcntl(end, fcntl.F_SETPIPE_SZ, 1 << 20); os.write(end, bytes([n]) * 1000000)",
      0,
      "for n, (end, _) in enumerate(pipes): assert os.read(end, 1 << 20) == bytes([n]) * 1000000");
}

TEST(Memory, SparseHeapsStaySparseAfterARestore) {
  expect_to_fit("for _ in range(100): reserve(1); kept[-1][0] = 1", 0);
}

TEST(Memory, ATouchedPageTakesOnePage) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(200); touch(2 << 20)"})});
  const double before = mebibytes_used(rig);
  take_steps(rig);
  EXPECT_LT(mebibytes_used(rig), before + 8);
}

TEST(Memory, DiscardingMostOfEachHugePageFreesIt) {
  Rig rig;
  rig.settle({kSmallMachines,
              stepper({"reserve(64); touch()",
                       "for at in range(0, 64 << 20, 1 << 20):\n"
                       " kept[-1].madvise(mmap.MADV_DONTNEED, at + 4096, (1 << 20) - 4096)"})});
  take_steps(rig);
  const double full = mebibytes_used(rig);
  take_steps(rig);
  EXPECT_LT(mebibytes_used(rig), full - 28);
}

TEST(Memory, ACheckpointPutsDenseMemoryOnHugePages) {
  const Path setting = "/sys/kernel/mm/transparent_hugepage/enabled";
  if (!exists(setting) || text_of(read_file(setting)).find("[never]") != std::string_view::npos) {
    GTEST_SKIP() << "this host has no huge pages";
  }
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(96); touch()"})});
  take_steps(rig);
  rig.checkpoint();
  const auto has_huge_pages = [](pid_t carrier) {
    std::string word;
    std::ifstream summary(fmt::format("/proc/{}/smaps_rollup", carrier));
    while (summary >> word && word != "AnonHugePages:") continue;
    uint64_t kibibytes = 0;
    return summary >> kibibytes && kibibytes >= 16 * kKiB;
  };
  for (const Instant deadline = Clock::now() + 20s;
       std::ranges::none_of(rig.carriers(), has_huge_pages); std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(Clock::now(), deadline);
  }
}

TEST(Memory, PagesThatWereOnlyReadStayFreeAfterACheckpoint) {
  expect_to_fit(
      "reserve(128)\n"
      "for page in range(128 << 8): kept[-1][page << 12] if page % 64 > 32 else "
      "kept[-1].__setitem__(page << 12, 1)",
      0);
}

TEST(Memory, WhatIsFreedOrForkedDuringACheckpointTakesNoMoreAfterIt) {
  for (const char* step : {"for at in range(0, 96 << 20, 2 << 20):\n"
                           " kept[-1].madvise(mmap.MADV_DONTNEED, at + 4096, (2 << 20) - 4096)",
                           "child()"}) {
    Rig rig;
    rig.settle({kSmallMachines, stepper({"reserve(96); touch()", step})});
    take_steps(rig);
    const double full = mebibytes_used(rig);
    rig.cut();
    take_steps(rig);
    rig.settle({kTinyMachines});
    rig.commit();
    rig.checkpoint();
    EXPECT_LT(mebibytes_used(rig), step[0] == 'f' ? full - 80 : full + 16);
  }
}

TEST(Memory, DiscardingWhatIsInheritedTakesNoMemory) {
  Rig rig;
  rig.settle({kSmallMachines,
              stepper({"reserve(96); touch()",
                       "child(lambda: [kept[-1].madvise(mmap.MADV_DONTNEED, at, 448 << 10)\n"
                       "               for at in range(0, 96 << 20, 1 << 20)])"})});
  take_steps(rig);
  rig.settle({kTinyMachines});
  const double before = mebibytes_used(rig);
  rig.settle({kSmallMachines});
  take_steps(rig);
  rig.settle({kTinyMachines});
  EXPECT_LT(mebibytes_used(rig), before + 16);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Memory, TheProcessThatFilledSharedMemoryIsTheLargest) {
  for (const bool restored : {false, true}) {
    Rig rig;
    rig.settle({kSmallMachines, stepper({"child(lambda: (reserve(96, mmap.MAP_SHARED), touch()))\n"
                                         "reserve(24); touch()",
                                         "print(os.wait()[1], end=' ')"})});
    take_steps(rig);
    rig.settle({kTinyMachines});
    if (restored) {
      rig.checkpoint();
      rig.restart();
    }
    ASSERT_TRUE(rig.settle({OutOfMemory{measure(rig).largest_process}}).server_alive);
    take_steps(rig);
    EXPECT_EQ(results(rig), "ok 9 ok ");
  }
}

}  // namespace
}  // namespace understudy::runtime
