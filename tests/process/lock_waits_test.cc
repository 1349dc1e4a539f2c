// What becomes of a thread that has had to wait for a lock.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

std::string result_of(const std::string& step) {
  Rig rig;
  rig.settle({stepper({step})});
  take_steps(rig);
  return results(rig);
}

std::string result_beside_a_holder_that_does(const std::string& between_rounds) {
  return result_of(fmt::format(R"(
import hashlib
lock, is_over = threading.Lock(), False
def keep_house():
    while not is_over:
        with lock: time.sleep(0.01)
        {}
threading.Thread(target=keep_house).start()
time.sleep(0.005)
has_it = lock.acquire(timeout=3)
is_over = True
if not has_it: raise OSError(errno.ETIMEDOUT, '')
)",
                               between_rounds));
}

TEST(LockWaits, EndThoughTheHolderSoonTakesTheLockAgain) {
  EXPECT_EQ(result_beside_a_holder_that_does("time.sleep(0.001)"), "ok ");
  const std::string result = result_beside_a_holder_that_does("hashlib.md5(bytes(1 << 18))");
  EXPECT_EQ(result, "ok ");
}

TEST(LockWaits, EndWithTheRangeThatWasAskedFor) {
  const std::string result = result_of(R"(
file = os.open('/tmp/records', os.O_CREAT | os.O_RDWR)
os.write(file, b'aaaa')
fcntl.lockf(file, fcntl.LOCK_EX, 4, 0)
child(lambda: fcntl.lockf(file, fcntl.LOCK_EX, 4, -4, os.SEEK_END))
os.write(file, b'bbbb')
fcntl.lockf(file, fcntl.LOCK_UN)
time.sleep(1)
fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 4, 0)
)");
  EXPECT_EQ(result, "EAGAIN ");
}

}  // namespace
}  // namespace understudy::runtime
