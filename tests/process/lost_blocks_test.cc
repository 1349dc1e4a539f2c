// A block that the log calls lost gives EIO, whether or not this copy could read it.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

constexpr const char* kSetUp = R"(
fd = os.open('/tmp/file', os.O_RDWR | os.O_CREAT)
os.write(fd, b'a' * 4096 + b'b' * 4096 + b'c' * 4096)
kept.append(mmap.mmap(fd, 0))
def touch(at):
    if os.fork() == 0:
        os._exit(kept[0][at])
    return os.waitstatus_to_exitcode(os.wait()[1])
)";

class LostBlock : public testing::Test {
 protected:
  // The first step must read the file's second block, which the runtime then waits for.
  volume::BlockName run_into_damage(std::vector<std::string> steps) {
    steps.insert(steps.begin(), kSetUp);
    rig.settle({stepper(steps)});
    take_steps(rig, 1);
    rig.checkpoint();
    restart_with_block("rot");
    for (rig.send({Signal{SIGUSR1}});; rig.send()) {
      const Outcome outcome = rig.receive().value();
      if (const auto* unsound = std::get_if<Unsound>(&outcome)) return unsound->blocks.at(0);
    }
  }

  void restart_with_block(std::string_view ending) {
    rig.stop();
    const Path blocks = rig.state() / "volume/files";
    const std::string rest(4096 - ending.size(), 'b');
    const size_t at = text_of(read_file(blocks)).find(rest) + rest.size();
    write_at(open_file(blocks, O_WRONLY).get(), bytes_of(ending), at);
    rig.restart();
  }

  Rig rig;
};

TEST_F(LostBlock, IsDamageIfTheReplicaGivesUp) {
  run_into_damage({"os.pread(fd, 1, 4096)"});
  EXPECT_FALSE(exists(rig.state() / "volume/damaged"));
  rig.launcher().send(GiveUp{});
  EXPECT_EQ(std::get<Failed>(rig.receive().value()).cause, Failed::Cause::kDamaged);
  EXPECT_TRUE(exists(rig.state() / "volume/damaged"));
}

TEST_F(LostBlock, FailsOnlyWhatNeedsItOnACopyThatHasItToo) {
  const volume::BlockName block = run_into_damage({
      "os.pread(fd, 1, 4096)",
      "assert os.pread(fd, 9999, 4000) == b'a' * 96 and os.pread(fd, 2, 8192) == b'cc'",
      "os.pwrite(fd, b'x', 5000)",
      "assert [touch(0), touch(4096), touch(8192)] == [97, -signal.SIGBUS, 99]",
      "os.write(os.pipe()[1], memoryview(kept[0])[4096:4100])",
      "os.pwrite(fd, b'd' * 4096, 4096); assert touch(4096) == 100",
  });
  rig.restart();
  const Index first = rig.next_index();
  const Kill kill{.from = {first}, .until = first, .process = kNoProcess, .lost = {{block}}};
  const auto replay = [&] {
    Ran ran;
    while (!rig.has_caught_up()) {
      if (rig.next_index() == first) rig.kills = {kill};
      rig.resend();
      ran = std::get<Ran>(rig.receive().value());
    }
    return ran.digest;
  };
  replay();
  rig.settle();
  take_steps(rig, 5);
  const DigestAt end = rig.run().digest;
  restart_with_block("bbb");
  EXPECT_EQ(replay(), end);
  EXPECT_THAT(results(rig), testing::EndsWith("EIO ok EIO ok EFAULT ok "));
  EXPECT_THAT(rig.notices, testing::Contains(testing::HasSubstr("/tmp/file is damaged")));
}

}  // namespace
}  // namespace understudy::runtime
