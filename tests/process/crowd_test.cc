// Hundreds of processes that map one file.
#include <gmock/gmock.h>

#include <thread>

#include "base/host_resources.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

// Each member runs `work` at each SIGUSR2.
constexpr const char* kCrowd = R"(
with open('/tmp/table', 'w+b') as file:
    file.write(b'x' * (4 << 20))
    file.flush()
    table = mmap.mmap(file.fileno(), 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
def member(work=None):
    if pid := os.fork(): return pid
    while signal.sigwait([signal.SIGUSR2]): work()
)";

TEST(Crowd, EachEntryThatStoresToItsFileSaysSo) {
  Rig rig;
  rig.settle({stepper({kCrowd, "[member() for _ in range(64)]",
                       "for n in range(9): table[0] = n; time.sleep(0.001)"})});
  take_steps(rig, 2);
  rig.run({Signal{SIGUSR1}});
  for (int store = 1; store < 9; ++store) EXPECT_TRUE(rig.run().files_changed) << store;
  rig.settle();
  EXPECT_FALSE(rig.run().files_changed);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

// The first half of the table becomes common. The second is only read until all are warm.
TEST(Crowd, ARestoredOneThatIsBehindIsShownItsPagesAndNoStoreIsMissed) {
  Rig rig;
  rig.settle({stepper({kCrowd, R"(
def work():
    table[(table[0] << 21) + os.getpid() % 32 * 65536 + 9] ^= 1
    table[(2 << 20) + os.getpid() % 32 * 65536]
def wake(some):
    for pid in some: os.kill(pid, signal.SIGUSR2); time.sleep(0.001)
    time.sleep(0.3)
members = [member(work) for _ in range(256)])",
                       "table[0] = 0; wake(members[:160])",
                       "table[0] = 1; wake(members[160:169]); os.stat('/tmp/table')"})});
  take_steps(rig, 2);
  rig.checkpoint();
  take_steps(rig, 2);
  const Ran last = rig.run();
  rig.restart();
  EXPECT_EQ(rig.catch_up().digest.digest, last.digest.digest);
  for (const pid_t carrier : rig.carriers()) {
    const std::string maps = read_kernel_file(fmt::format("/proc/{}/smaps", carrier));
    const size_t table = maps.find(" 4096 kB");
    ASSERT_NE(table, std::string::npos);
    ASSERT_EQ(labelled_number(maps.substr(table), "Rss:"), 4096);
  }
}

// Its regions are loaded side by side, and each holds the file that has the lock.
TEST(Crowd, ARestoredOneKeepsALockUntilItsLastMappingHasGone) {
  Rig rig;
  rig.settle({stepper({kCrowd, R"(
def lock():
    fcntl.flock(file := open('/tmp/table', 'rb'), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return file
libc.mmap.restype = ctypes.c_void_p
with lock() as file:
    views = [libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
             for _ in range(200)]
def unmap(some):
    for view in some: c(libc.munmap(ctypes.c_void_p(view), 4096))
members = [member() for _ in range(200)])",
                       R"(
for pid in members: os.kill(pid, signal.SIGKILL); os.waitpid(pid, 0)
unmap(views[1:]))",
                       "lock()", "unmap(views[:1]); lock()"})});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 3);
  EXPECT_EQ(results(rig), "ok ok ok EAGAIN ok ");
}

// Each member writes the first half of its memory, and never the second.
constexpr const char* kWriters = R"(
reserve(3); touch()
def writer():
    if pid := os.fork(): return pid
    signal.sigwait([signal.SIGUSR2])
    assert kept[0][::4096] == b'x' * 768
    kept[0][:3 << 19:4096] = b'y' * 384
    signal.sigwait([signal.SIGUSR2])
    os._exit(7)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
for _ in range(256): os.kill(writer(), signal.SIGUSR2)
)";

uint64_t own_kib(pid_t carrier) {
  return labelled_number(read_kernel_file(fmt::format("/proc/{}/smaps_rollup", carrier)),
                         "Private_Dirty:");
}

TEST(Crowd, ANewChildCopiesWhatItsSiblingsWroteWhileItRests) {
  Rig rig;
  rig.settle({stepper({kWriters, "last = writer()", R"(
os.kill(last, signal.SIGUSR2); time.sleep(1); os.kill(last, signal.SIGUSR2)
assert os.waitpid(last, 0)[1] == 7 << 8)"})});
  take_steps(rig);
  const std::vector<pid_t> elders = rig.carriers();
  rig.run({Signal{SIGUSR1}});
  std::vector<pid_t> added;
  for (const Instant end = Clock::now() + 20s; added.empty() || own_kib(added[0]) < 1536;) {
    ASSERT_LT(Clock::now(), end);
    std::this_thread::sleep_for(5ms);
    added = rig.carriers();
    std::erase_if(added, [&](pid_t pid) { return std::ranges::count(elders, pid) != 0; });
  }
  std::this_thread::sleep_for(100ms);
  EXPECT_LT(own_kib(added[0]), 3072);

  rig.run();  // The fork returns to the parent, and the child rests on.
  rig.checkpoint();
  rig.settle();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
  const Ran last = rig.run();
  rig.restart();
  EXPECT_EQ(rig.catch_up().digest.digest, last.digest.digest);
}

// The first and the last have pages alike, in regions that the one between does not have.
TEST(UnlikeWorkers, WithManyMappingsAreRestored) {
  Rig rig;
  rig.settle({stepper({R"(
reserve(272)
start = ctypes.addressof(ctypes.c_char.from_buffer(kept[0]))
def split():
    touch(8192)
    for at in range(4096, 272 << 20, 8192): c(libc.munmap(ctypes.c_void_p(start + at), 4096))
child(split); child(); child(split)
)",
                       "pass"},
                      kGiB)});
  take_steps(rig);
  rig.checkpoint();
  rig.restart();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
