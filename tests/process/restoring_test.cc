// A runtime that is restored after every entry behaves like one that never was.
#include <random>

#include "tests/process/limits.h"

namespace understudy::runtime {
namespace {

TEST(Restoring, ChangesNothingAboutOldVersionsThatSnapshotsShare) {
  Rig rig;
  start_on_small_volume(
      rig, 64 * kMiB,
      {"put('report', MIB)", "put('report', 8 * MIB), put('report', 9 * MIB)",
       "put('report', 10 * MIB)", "put('budget', 8 * MIB), put('budget', 8 * MIB)", "room()"});
  const Index first = rig.next_index();
  for (int step = 0; step < 5; ++step) {
    take_steps(rig);
    if (step < 2) take_snapshot(rig);
  }
  EXPECT_EQ(results(rig), "ok ok ok ok ok ok ");
  expect_the_same_from_each_checkpoint(rig, first);
}

// What `statvfs` answers enters the digest, and shows most of the sums that the runtime keeps.
constexpr const char* kAllKindsOfState = R"(
import random
chance, NAMES, maps = random.Random(SEED), 'abcd', []
def write(name, size):
    if kept: os.write(chance.choice(kept).fileno(), b'w' * size)
def store(name, size):
    if os.stat(name).st_size:
        with open(name, 'r+b') as file: maps[:] = [mmap.mmap(file.fileno(), 0)]
        maps[0].read(1)
CALLS = [put, put, put, write, store, os.truncate, lambda name, _: os.remove(name),
         lambda name, size: put(name, size, 'r+b'), lambda name, size: put(name, size, 'ab'),
         lambda name, _: kept.append(open(name, 'wb')), lambda *_: kept.clear(),
         lambda name, _: clone(chance.choice(NAMES), name),
         lambda name, _: os.rename(chance.choice(NAMES), name),
         lambda name, size: os.setxattr(name, 'user.mark', bytes(size % 20_000))]
def calls():
    for _ in range(12):
        with user(chance.choice([ALICE, BOB])):
            error_of(chance.choice(CALLS), chance.choice(NAMES), chance.randrange(MIB)), room()
)";

class RandomStates : public testing::TestWithParam<int> {};

TEST_P(RandomStates, AreTheSameAfterEachRestore) {
  constexpr int kSteps = 16;
  std::mt19937 random(GetParam());
  std::vector<std::string> steps(kSteps, "calls()");
  steps.insert(steps.begin(), fmt::format("SEED = {}{}", GetParam(), kAllKindsOfState));
  Rig rig;
  start_on_small_volume(rig, 4 * kMiB, steps);
  take_steps(rig);
  const Index first = rig.next_index();
  std::string snapshot;
  std::string expected = "ok ok ";
  for (int step = 0; step < kSteps; ++step, expected += "ok ") {
    if (random() % 5 == 0) limit_each_user(rig, random() % (4 * kMiB));
    if (random() % 5 == 0) rig.let_pass(40min);
    if (random() % 3 == 0)
      built_in(rig, {"snapshot", "drop", std::exchange(snapshot, take_snapshot(rig))});
    take_steps(rig);
  }
  EXPECT_EQ(results(rig), expected);
  expect_the_same_from_each_checkpoint(rig, first);
}

INSTANTIATE_TEST_SUITE_P(Restoring, RandomStates, testing::Range(0, seeds(2)));

}  // namespace
}  // namespace understudy::runtime
