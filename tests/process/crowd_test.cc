// Hundreds of processes that map one file.
#include <gmock/gmock.h>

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
