// However the group ends a server, the next one learns that a robust mutex's owner has died.
#include <gtest/gtest.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

// The way to the mutex in the file leads through one in anonymous shared memory.
constexpr const char* kLock = R"(
file = os.open('/tmp/mutex', os.O_RDWR | os.O_CREAT)
is_new = os.fstat(file).st_size == 0
os.ftruncate(file, 4096)
kind = ctypes.byref(ctypes.c_long())
libc.pthread_mutexattr_setpshared(kind, 1)
libc.pthread_mutexattr_setrobust(kind, 1)
for source in file, -1:
    kept.append(mmap.mmap(source, 4096))
    mutex = ctypes.byref(ctypes.c_char.from_buffer(kept[-1]))
    if is_new or source < 0: libc.pthread_mutex_init(mutex, kind)
    print(errno.errorcode.get(libc.pthread_mutex_trylock(mutex), 'locked'), end=' ')
)";

constexpr const char* kRecovered = "locked locked ok EOWNERDEAD locked ok ";

TEST(RobustLock, IsReleasedByAStartOverARunningServer) {
  Rig rig;
  for (int round = 0; round < 2; ++round) {
    rig.settle({stepper({kLock})});
    take_steps(rig);
  }
  EXPECT_EQ(results(rig), kRecovered);
}

TEST(RobustLock, IsReleasedAlikeByAKillWithOrWithoutTheServersMemory) {
  Rig rig;
  rig.settle({stepper({kLock})});
  take_steps(rig);
  const Index next = rig.run().digest.index + 1;
  rig.checkpoint();
  const Kill kill{.from = {next, 0}, .until = next, .why = "a test"};
  rig.kills = {kill};
  rig.run();
  rig.settle({stepper({kLock})});
  const uint64_t digest = rig.settle({Signal{SIGUSR1}}).digest.digest;

  rig.restart(false);
  rig.kills = {kill};
  Ran last;
  while (!rig.has_caught_up()) {
    rig.resend();
    last = std::get<Ran>(rig.receive().value());
  }
  EXPECT_EQ(last.digest.digest, digest);
  EXPECT_TRUE(results(rig).ends_with("EOWNERDEAD locked ok "));
}

}  // namespace
}  // namespace understudy::runtime
