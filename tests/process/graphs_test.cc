// Long chains and wide fans of objects, which one call must take apart. The rig throws if the
// runtime dies, or is silent for long.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

struct Graph {
  const char* name;
  const char* building;
  const char* ending;
};

constexpr const char* kChainOfSockets = R"(
reader, last = os.pipe()
for _ in range(40_000):
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b'x'], [last])
    os.close(last)
    last = receiver.detach()
)";

constexpr const char* kManyInterestsInOneFile = R"(
reader, writer = os.pipe()
sets = [select.epoll() for _ in range(500)]
for number in range(1000, 2000):
    os.dup2(reader, number)
    for each in sets: each.register(number)
    os.close(number)
)";

constexpr const char* kManyLocksAndDescriptors = R"(
fd = os.open('/tmp/file', os.O_RDWR | os.O_CREAT)
child(lambda: [fcntl.lockf(fd, fcntl.LOCK_EX, 1, 2 * place) for place in range(30_000)])
for number in range(100, 1_000_000): os.dup2(fd, number)
)";

class Graphs : public testing::TestWithParam<Graph> {};

TEST_P(Graphs, AreRestoredAndTakenApart) {
  Rig rig;
  Start start = stepper({GetParam().building, GetParam().ending});
  start.server.open_files = 1'000'000;
  rig.settle({start});
  take_steps(rig);
  rig.checkpoint();
  rig.restart();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, Graphs,
    testing::Values(Graph{"Sockets", kChainOfSockets, "os.close(last); os.read(reader, 1)"},
                    Graph{"Interests", kManyInterestsInOneFile, "os.close(reader)"},
                    Graph{"Locks", kManyLocksAndDescriptors, "os.closerange(100, 1_000_000)"}),
    [](const auto& info) { return info.param.name; });

// Each close is announced to every watcher, and that to each of its interests.
constexpr const char* kWatchedFiles = R"(
def watch_files(watchers, sets):
    opened = [os.open('/tmp/file', os.O_CREAT | number % 2) for number in range(16_000)]
    watchers = [libc.inotify_init() for _ in range(watchers)]
    sets = [select.epoll() for _ in range(sets)]
    for copy in [os.dup(watchers[0]) for _ in sets]:
        for each in sets: each.register(copy, select.EPOLLIN | select.EPOLLET)
    for each in watchers: libc.inotify_add_watch(each, b'/tmp/file', 0x18)
    return opened, watchers, sets
def send_away(files):
    sender, receiver = socket.socketpair()
    for first in range(0, len(files), 250): socket.send_fds(sender, [b'x'], files[first:first + 250])
    for each in files: os.close(each)
    return receiver
)";

class WatchedFiles : public testing::TestWithParam<const char*> {
 protected:
  void build(const std::string& ending) {
    Start start = stepper(
        {fmt::format("{}opened, watchers, sets = watch_files({})", kWatchedFiles, GetParam()),
         ending});
    start.server.open_files = 1'000'000;
    rig_.settle({start});
    take_steps(rig_);
  }

  Rig rig_;
};

TEST_P(WatchedFiles, HoldUpNoKill) {
  build("pass");
  rig_.kills = {{.from = {rig_.next_index()}, .process = kWholeServer}};
  EXPECT_FALSE(rig_.run().server_alive);
  EXPECT_EQ(rig_.output(), "ok ");
}

TEST_P(WatchedFiles, HoldUpNoExit) {
  build("os._exit(0)");
  take_steps(rig_);
  EXPECT_FALSE(rig_.run().server_alive);
  EXPECT_EQ(rig_.output(), "ok ");
}

TEST_P(WatchedFiles, ThatOneCloseEndsAreAllHeardOfOrSaidToBeMissed) {
  build(R"(
send_away(opened).close()
assert all(each.poll(0) for each in sets)
events = os.read(watchers[-1], 1 << 20)
assert len(events) == 16 * len(opened) if sets else events[-16:-10] == b'\xff\xff\xff\xff\0\x40'
)");
  take_steps(rig_);
  EXPECT_EQ(results(rig_), "ok ok ");
}

INSTANTIATE_TEST_SUITE_P(WatchersAndSets, WatchedFiles, testing::Values("1, 700", "20_000, 0"));

// A socket's inode number is its id, and the notice tells the test of that.
TEST(SparedObject, OutlivesItsOwnersAndARestore) {
  Rig rig;
  const std::string check = "assert select.select([near, other], [], [], 0)[0] == [other]";
  rig.settle(
      {stepper({"near, far = socket.socketpair(); other, its = socket.socketpair()\n"
                "libc.syscall(10**6 + os.fstat(far.fileno()).st_ino)",
                "far.close(); its.close(); " + check, check})});
  take_steps(rig);
  const std::string& notice = rig.notices.back();
  const uint64_t object = std::stoull(notice.substr(notice.size() - 6));
  rig.kills = {{.from = {rig.next_index()}, .process = kNoProcess, .spared = {object}}};
  take_steps(rig);
  rig.checkpoint();
  rig.restart();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
