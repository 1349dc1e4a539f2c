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
