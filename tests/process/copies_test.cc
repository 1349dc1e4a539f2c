// What a clone or a copy gives, where it cannot be done in one step or by sharing.
#include <gtest/gtest.h>

#include "tests/process/room.h"

namespace understudy::runtime {
namespace {

TEST(Copies, ACloneThatWaitsForTheDiskIsOfOneMoment) {
  Rig rig;
  start_on_small_volume(rig, 64 * kMiB,
                        {R"(
def race(size, meanwhile):
    source, target = (os.open(f'{name}{size}', os.O_CREAT | os.O_RDWR) for name in 'st')
    os.posix_fallocate(source, 0, size), meanwhile(f's{size}')
    (copier := threading.Thread(target=fcntl.ioctl, args=(target, 0x40049409, source))).start()
    while size > MIB and not os.fstat(target).st_size: time.sleep(0.0001)
    os.ftruncate(source, 0), os.pwrite(source, b'n' * 2 * size, 0), copier.join()
    assert os.pread(target, 3 * size, 0) in (bytes(size), b'', b'n' * 2 * size)
race(128 << 10, len)
)",
                         "race(20 * MIB, os.remove)"});
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Copies, HolesStayHolesWhereBlocksAreNotShared) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
source = os.open('sparse', os.O_CREAT | os.O_RDWR)
os.ftruncate(source, 30 * MIB), os.pwrite(source, b'data', 9 * MIB + 5)
mapped = mmap.mmap(source, 0)
clone('sparse', 'copy')
assert os.stat('copy').st_blocks == 8 and open('copy', 'rb').read() == mapped[:]
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
