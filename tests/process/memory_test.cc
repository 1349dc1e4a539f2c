// Neither a checkpoint nor a restore needs more memory than the running server.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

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
