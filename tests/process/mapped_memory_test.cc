// Linux cannot drop the pages that the runtime holds of mapped files, so the runtime must.
#include <gtest/gtest.h>

#include "base/files.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

TEST(MappedMemory, TheCacheFitsTheMachinesAndGivesWayToTheServer) {
  const char* read = R"(
file = open('/tmp/large', 'w+')
file.truncate(200 << 20)
kept.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
assert not any(kept[-1][::65536]))";
  Rig rig;
  rig.settle({HostLimits{.memory = 512 * kMiB}, stepper({read}, 16 * kGiB)});
  const uint64_t before = measure(rig).memory.used;
  take_steps(rig);
  const uint64_t filled = measure(rig).memory.used;
  EXPECT_LT(filled, before + 128 * kMiB);
  rig.run({HostLimits{.memory = 256 * kMiB}, MeasuredMemory{.used = 500 * kMiB}});
  for (int entries = 4; entries > 0; --entries) rig.run();
  EXPECT_LT(measure(rig).memory.used + 40 * kMiB, filled);
  EXPECT_EQ(results(rig), "ok ");
}

TEST(MappedMemory, UntouchedHostFilesTakeOnlyAPartOfTheLimit) {
  const TemporaryFolder folder;
  for (int number = 0; number < 40; ++number) {
    const Path path = folder / std::to_string(number);
    replace_file(path, bytes_of(std::to_string(number)));
    std::filesystem::resize_file(path, 4 * kMiB);
  }
  const std::string map = fmt::format(R"(
for n in range(40): kept.append(mmap.mmap(os.open(f'{}/{{n}}', 0), 0, prot=mmap.PROT_READ)))",
                                      folder.path().string());
  Rig rig;
  rig.settle(
      {kSmallMachines,
       stepper({map, "assert all(kept[n][:3].strip(bytes(1)) == b'%d' % n for n in range(40))"})});
  take_steps(rig);
  rig.checkpoint();
  rig.restart();
  EXPECT_LT(measure(rig).memory.used, 128 * kMiB);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
