// Whatever takes room counts for someone, and only what the server can reach does.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/process/room.h"

namespace understudy::runtime {
namespace {

class WayRoundAQuota : public testing::TestWithParam<const char*> {};

TEST_P(WayRoundAQuota, LeavesOthersTheirRoom) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {fmt::format(R"(
def grow(n): {}
with user(ALICE):
    put('file', 0), os.mkdir('own')
    error = next(filter(None, (error_of(grow, n) for n in range(1, 100_000))))
    assert error == 'EDQUOT', error
)",
                                     GetParam())});
  limit_each_user(rig, 2 * kMiB);
  const uint64_t before = rig.run().volume.used;
  take_steps(rig);
  EXPECT_LT(rig.run().volume.used - before, 4 * kMiB);
  EXPECT_EQ(results(rig), "ok ok ");
}

INSTANTIATE_TEST_SUITE_P(
    Quotas, WayRoundAQuota,
    testing::Values("os.link('file', f'own/{n:0250}')", "os.link('file', f'{n:0250}')",
                    "put(f'{n:0250}', 0)", "put(f'/tmp/{n}', 100_000)",
                    "os.posix_fallocate(os.memfd_create(''), 0, 100_000)",
                    "kept or kept.append(os.open('file', 1)); os.pwrite(kept[0], b'x', n << 36)",
                    "kept or kept.append(os.open('file', 1)); "
                    "c(libc.fallocate(kept[0], 1, ctypes.c_long(n << 36), ctypes.c_long(1)))",
                    "os.mkdir(str(n)); names = [f'{n}/{i:0250}' for i in range(200)]; "
                    "[os.link('file', each) for each in names]; list(map(os.remove, names[1:]))"));

TEST(Quotas, AUserAtTheLimitHasAFewScratchFilesButCannotMoveThemIn) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {R"(
with user(ALICE):
    put('report', 50_000), fill('filler'), put('/tmp/upload', 50_000)
    assert error_of(os.rename, '/tmp/upload', 'new') == 'EDQUOT'
    assert error_of(os.link, '/tmp/upload', 'new') == 'EDQUOT'
    os.rename('/tmp/upload', 'report')
)"});
  limit_each_user(rig, 2 * kMiB);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST(Quotas, OneOfSeveralNamesDoesNotCrossAFoldersLimit) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB, {"os.mkdir('limited'), os.mkdir('box')", R"(
put('first', MIB), os.link('first', 'box/second')
assert error_of(os.rename, 'first', 'limited/first') == 'EXDEV'
assert error_of(os.rename, 'box', 'limited/box') == 'EXDEV'
os.rename('first', 'box/first'), os.rename('box', 'limited/box')
)"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/limited", "1000", "same"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST(Quotas, KeptRoomMovesWithItsFile) {
  Rig rig;
  start_on_small_volume(rig, 16 * kMiB,
                        {"os.mkdir('limited'), put('large', 5 * MIB)",
                         "kept.append(open('large', 'wb')), os.rename('large', 'limited/large')"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/limited", "100", "same"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok EDQUOT ");
}

TEST(Quotas, AFolderCountsOnlyWhileItIsInData) {
  Rig rig;
  const auto serve = [&](std::vector<std::string> data) {
    rig.settle({Signal{SIGKILL}});
    Start start = stepper({});
    start.server.data = std::move(data);
    rig.settle({start});
    return built_in(rig, {"quota", "users", "1000"});
  };
  start_on_small_volume(rig, 16 * kMiB, {R"(
os.makedirs('deep/kept'), os.mkdir('limited')
with user(ALICE): put('limited/old', MIB), put('deep/kept/letter', 1)
)"});
  take_steps(rig);
  built_in(rig, {"quota", "folder", "/srv/share/limited", "1000", "same"});
  EXPECT_THAT(serve({"/srv/share/deep/kept"}), testing::StartsWith("1000 1 1 "));
  EXPECT_THAT(serve({"/srv/share"}), testing::StartsWith("1000 257 2 "));
  EXPECT_THAT(built_in(rig, {"quota", "folders", "0"}), testing::HasSubstr(" 257 2 1000 "));
}

TEST(Snapshots, KeepScratchFilesOnlyOnceTheyAreMovedToData) {
  Rig rig;
  start_on_small_volume(
      rig, 16 * kMiB,
      {R"(
os.makedirs('/tmp/tree/below'), os.mkdir('/run/own')
for name in '/run/own/state', '/tmp/linked', '/tmp/tree/below/moved': put(name, MIB)
os.link('/tmp/linked', 'linked'), os.rename('/tmp/tree', 'tree')
)",
       "for name in '/run/own/state', '/tmp/linked', 'tree/below/moved': put(name, 0)"});
  take_steps(rig);
  take_snapshot(rig);
  take_steps(rig);
  EXPECT_EQ(rig.run().volume.in_snapshots, 2 * kMiB);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
