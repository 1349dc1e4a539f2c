// A process that a later entry kills holds little memory until then, and cannot tell.
#include <gtest/gtest.h>

#include "base/host_resources.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

uint64_t touched_by_the_largest(const Rig& rig) {
  uint64_t most = 0;
  for (const pid_t carrier : rig.carriers()) {
    const std::string status = read_kernel_file(fmt::format("/proc/{}/status", carrier));
    most = std::max(most, labelled_number(status, "RssAnon:") * kKiB);
  }
  return most;
}

TEST(DoomedProcess, IsReplayedWithItsMemoryOnTheDisk) {
  Rig first;
  first.settle({stepper({"import zlib; kept.append(bytearray(os.urandom(1 << 20) * 96))",
                         "kept[0][::8192] = bytes(96 << 7); kept.append(b'x' * (48 << 20))",
                         "print([zlib.crc32(each) for each in kept])"})});
  take_steps(first, 3);
  const uint64_t digest = first.run().digest.digest;
  ASSERT_GT(touched_by_the_largest(first), 144 * kMiB);

  Rig replay(first.log());
  const Index after = first.next_index();
  Ran last;
  while (!replay.has_caught_up()) {
    replay.kills = {{.from = {after, 0}, .until = after, .process = 2}};
    replay.resend();
    last = std::get<Ran>(replay.receive().value());
  }
  EXPECT_EQ(last.digest.digest, digest);
  EXPECT_LT(touched_by_the_largest(replay), 48 * kMiB);
  replay.checkpoint();
  EXPECT_EQ(results(replay), results(first));
}

}  // namespace
}  // namespace understudy::runtime
