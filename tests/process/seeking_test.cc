// A search through a large file lets other threads run.
#include <gtest/gtest.h>

#include "tests/process/room.h"

namespace understudy::runtime {
namespace {

TEST(Seeking, PassesAFilledHoleInShares) {
  Rig rig;
  start_on_small_volume(rig, 4 * kGiB,
                        {R"(
put('piece', 4 * MIB)
piece, live = os.open('piece', os.O_RDONLY), os.open('image', os.O_RDWR | os.O_CREAT)
os.pwrite(live, b'end', 600 * MIB)
)",
                         R"(
for at in range(0, 512 * MIB, 4 * MIB): os.copy_file_range(piece, live, 4 * MIB, 0, at)
past = os.open(f".snapshots/{os.listdir('.snapshots')[0]}/image", os.O_RDONLY)
assert os.lseek(past, 0, os.SEEK_DATA) == 600 * MIB and os.lseek(live, 0, os.SEEK_HOLE) == 512 * MIB
with open('part', 'w') as part: assert os.copy_file_range(past, part.fileno(), 1 << 30, 0) < 99 * MIB
clone(past, 'copy')
assert os.pread(os.open('copy', 0), 9, 600 * MIB) == b'end' and os.stat('copy').st_blocks == 8
)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
