// Calls that add or free many blocks let other threads run meanwhile.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

// `watched` gives the counts of blocks that another thread has seen during the call.
constexpr const char* kSetUp = R"(
import ctypes
size, fd = 520 << 20, os.open('/tmp/large', os.O_RDWR | os.O_CREAT)
def fallocate(mode, offset, length):
    return ctypes.CDLL(None).fallocate(fd, mode, ctypes.c_long(offset), ctypes.c_long(length))
def taken(): return os.stat('/tmp/large').st_blocks * 512
def watched(call, *arguments):
    seen, thread = {taken()}, threading.Thread(target=call, args=arguments)
    thread.start()
    while thread.is_alive(): seen.add(taken()), os.sched_yield()
    return sorted(seen | {taken()})
def mark(*offsets): [os.pwrite(fd, b'ab', offset) for offset in offsets]
def marks(*offsets): return b''.join(os.pread(fd, 2, offset) for offset in offsets)
)";

class LargeRange : public testing::TestWithParam<const char*> {};

TEST_P(LargeRange, IsChangedInSharesThatSurviveARestore) {
  Rig rig;
  Start start = stepper({kSetUp, GetParam()});
  start.server.volume_limit = 700 * kMiB;
  rig.settle({start});
  take_steps(rig, 1);
  rig.run({Signal{SIGUSR1}});
  rig.checkpoint();
  const DigestAt end = rig.settle().digest;
  EXPECT_EQ(results(rig), "ok ok ");

  rig.restart();
  DigestAt replayed;
  while (replayed.index < end.index) {
    rig.resend();
    replayed = std::get<Ran>(rig.receive().value()).digest;
  }
  EXPECT_EQ(replayed, end);
}

INSTANTIATE_TEST_SUITE_P(Calls, LargeRange,
                         testing::Values(R"(
mark(5, (256 << 20) - 1)
seen = watched(fallocate, 0, 1, size - 1)
assert len(seen) > 2 and seen[-1] == os.fstat(fd).st_size == size
assert marks(5, (256 << 20) - 1, size - 2) == b'abab\0\0'
)",
                                         R"(
assert fallocate(0, 0, 2 * size) == -1 and taken() == os.fstat(fd).st_size == 0
)",
                                         R"(
fallocate(0, 0, size), mark(4, 300 << 20, size - 6)
seen = watched(fallocate, 3, 5, size - 10)
assert len(seen) > 2 and seen[0] == 8192 and marks(4, 300 << 20, size - 6) == b'a\0\0\0\0b'
)",
                                         R"(
mark(4, 300 << 20, size - 6)
seen = watched(fallocate, 16, 5, size - 10)
assert len(seen) > 2 and seen[-1] == size and marks(4, 300 << 20, size - 6) == b'a\0\0\0\0b'
)",
                                         R"(
fallocate(0, 0, size), mark(4, 3 << 50), fallocate(1, 7 << 49, 1)
mark(4100)
seen = watched(os.truncate, '/tmp/large', 4101)
assert len(seen) > 2 and seen[0] == 8192 and marks(4, 4100) == b'aba'
)",
                                         // A cut to a header sets the rest aside in one step.
                                         R"(
fallocate(0, 0, size), mark(4, 3 << 50), fallocate(1, 7 << 49, 1)
seen = watched(os.truncate, '/tmp/large', 5)
assert len(seen) == 2 and seen[0] == 4096 and marks(4) == b'a'
)",
                                         R"(
fallocate(0, 0, size)
(thread := threading.Thread(target=os.ftruncate, args=(fd, 4101))).start()
for _ in range(20000):
    if thread.is_alive(): mark(size - 2), os.sched_yield()
assert not thread.is_alive()
)"));

}  // namespace
}  // namespace understudy::runtime
