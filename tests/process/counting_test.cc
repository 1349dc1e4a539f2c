// Once a slow loop has a counting point, it spans entries, and computes what it did before.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <sstream>
#include <thread>

#include "base/files.h"
#include "base/hash.h"
#include "tests/process/clients.h"

namespace understudy::runtime {
namespace {

std::string first_line_of(const std::string& command) {
  FILE* const output = popen(command.c_str(), "r");
  std::array<char, 512> line{};
  EXPECT_NE(fgets(line.data(), line.size(), output), nullptr);
  pclose(output);
  return line.data();
}

std::string result_on_linux(const std::string& loop) {
  return first_line_of(fmt::format("{} {} once", SLOW_LOOPS_PROGRAM, loop));
}

const ProposedPoints& proposed(Rig& rig) {
  return rig.launcher().vitals().proposed_points;
}

// The runtime creates the file of the server's output in the background, and writes it there too.
std::string await_output(const Rig& rig, size_t size) {
  const auto has_come = [&] {
    return exists(rig.state() / "logs/output.log") && rig.output().size() >= size;
  };
  for (const Instant end = Clock::now() + 20s; !has_come() && Clock::now() < end;)
    std::this_thread::sleep_for(10ms);
  return rig.output();
}

class Counting : public testing::TestWithParam<std::string> {};

TEST_P(Counting, ALoopSpansEntriesAndGivesTheSameResultOnEveryReplica) {
  const std::string result = result_on_linux(GetParam());
  Rig rig;
  std::string expected = result;
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, GetParam()})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs, expected += result) {
    ASSERT_LT(runs, 20);
    rig.let_pass(2h), rig.settle();
  }

  rig.let_pass(2h);
  ASSERT_TRUE(rig.run({CountAt{proposed(rig).after(0)}}).runnable);
  ASSERT_TRUE(rig.run().runnable);
  rig.checkpoint();
  const Index amid = rig.next_index();
  const DigestAt end = rig.settle().digest;
  EXPECT_GT(end.index, amid + 20);
  expected += result;
  EXPECT_EQ(await_output(rig, expected.size()), expected);

  rig.restart();
  EXPECT_EQ(rig.catch_up().digest, end);
  Rig backup(rig.log());
  EXPECT_EQ(backup.catch_up().digest, end);
}

INSTANTIATE_TEST_SUITE_P(Loops, Counting,
                         testing::Values("short", "distant", "midway", "faulting", "locked",
                                         "clearing", "copying"),
                         [](const auto& each) { return each.param; });

TEST(CountingPoints, ALoopThatWaitsForAnotherThreadEndsWhenItsEntryIsRunAgain) {
  Rig rig;
  rig.run_until_spinning({start_of({SLOW_LOOPS_PROGRAM, "waiting"})});
  const Index stuck = rig.next_index() - 1;
  for (const Instant end = Clock::now() + 60s; rig.launcher().standstill().loops.empty();) {
    ASSERT_LT(Clock::now(), end);
    std::this_thread::sleep_for(10ms);
  }
  const Kill kill{.from = {stuck, rig.launcher().standstill().moment},
                  .until = stuck + 1,
                  .process = kNoProcess,
                  .points = {rig.launcher().standstill().loops}};
  rig.restart();
  while (!rig.has_caught_up()) {
    if (rig.next_index() == stuck) rig.kills = {kill};
    rig.resend();
    ASSERT_TRUE(rig.receive());
  }
  rig.settle();
  EXPECT_EQ(await_output(rig, 2), "1\n");
}

// How many entries a request takes.
Index entries_for(Rig& rig, Client& client) {
  const Index before = rig.next_index();
  return client.send("!").digest.index + 1 - before;
}

constexpr Index kManyEntries = 20;

Start start_and_find_points(Rig& rig, const std::string& how) {
  Start start = with_address(start_of({SLOW_LOOPS_PROGRAM, "short", how}));
  rig.settle({start});
  Client client(rig, 1);
  for (int runs = 0; proposed(rig).count() == 0 && runs < 20; ++runs) client.send("!!");
  rig.settle({CountAt{proposed(rig).after(0)}});
  return start;
}

TEST(CountingPoints, OutlastTheServerAndReachEachSession) {
  Rig rig;
  rig.settle({start_and_find_points(rig, "serving")});
  for (const uint16_t number : {2, 3}) {
    Client client(rig, number);
    EXPECT_GT(entries_for(rig, client), kManyEntries);
  }
}

TEST(CountingPoints, AreNotSeenByAProgramOrAForkAsItStarts) {
  Rig rig;
  ASSERT_TRUE(rig.settle({start_and_find_points(rig, "checking")}).server_alive);
  Client client(rig, 2);
  client.send("!");
  EXPECT_GT(entries_for(rig, client), kManyEntries);
  EXPECT_THAT(rig.notices, testing::Each(testing::Not(testing::HasSubstr("signal"))));
}

TEST(CountingPoints, ThatAForkHasNeededReachLaterForks) {
  Rig rig;
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, "short", "forking"})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs) {
    ASSERT_LT(runs, 20);
    rig.let_pass(2h), rig.settle();
  }
  rig.let_pass(2h);
  const Index before = rig.next_index();
  EXPECT_GT(rig.settle({CountAt{proposed(rig).after(0)}}).digest.index, before + kManyEntries);
}

TEST(CountingPoints, AreNotSeenByAProcessThatHasServed) {
  Rig rig;
  start_and_find_points(rig, "serving");
  Client(rig, 2).send("?");
  rig.settle({Signal{SIGKILL}});
  // An expected failure: journal/bugs/code-that-reads-itself-sees-a-counting-point.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rig.output(), testing::EndsWith("\n0\n")), "ends with");
}

TEST(CountingPoints, AreDroppedOnceAProcessThatHadThemHasCrashed) {
  Rig rig;
  start_and_find_points(rig, "serving");
  for (const uint16_t number : {2, 3}) Client(rig, number).send("?");
  rig.settle({Signal{SIGKILL}});  // The output is then written.
  EXPECT_THAT(rig.output(), testing::EndsWith("\n0\n"));
}

// V8 maps its built-in code again if it finds the file so, and otherwise copies it.
TEST(CountingPoints, NeedNotBeCopiedSinceMapsNameEachFileAsStatDoes) {
  Rig rig;
  rig.settle({start_of({"/usr/bin/python3", "-c", R"(
import os
_, _, _, device, inode, path = open('/proc/self/maps').readline().split()
device = os.makedev(*(int(part, 16) for part in device.split(':')))
print((device, int(inode)) == (os.stat(path).st_dev, os.stat(path).st_ino))
)"})});
  EXPECT_EQ(rig.output(), "True\n");
}

// Each instruction that the program names gets one, for every length that its site might have.
std::vector<CountingPoint> points_everywhere(const Path& file, const std::string& offsets) {
  const Bytes bytes = read_file(file);
  std::vector<CountingPoint> points;
  std::istringstream list(offsets);
  for (size_t offset = 0; list >> offset;) {
    for (size_t size = 2; size <= 10; ++size) {
      points.push_back({hash_of(bytes_of(file.native()), bytes.size()), offset,
                        hash_of(ByteView(bytes).subspan(offset, size)), 1000});
    }
  }
  return points;
}

class RandomMappings : public testing::TestWithParam<int> {};

TEST_P(RandomMappings, GiveLinuxsAnswersAndLeaveNoTrampolineBehind) {
  const Path program = canonical(Path(REMAPPING_PROGRAM));
  const std::string seed = std::to_string(GetParam());
  const CountAt points{points_everywhere(program, first_line_of(program))};
  ASSERT_LE(points.points.size(), 256);
  Rig rig;
  Ran ran = rig.run({start_of({program, seed}), points});
  for (int entries = 1; ran.server_alive; ++entries) {
    if (entries % 50 == 0) rig.checkpoint(), rig.restart();
    ran = rig.run();
  }
  EXPECT_EQ(ran.exit_status, 0);
  const std::string on_linux = first_line_of(program.native() + " " + seed);
  EXPECT_THAT(on_linux, testing::EndsWith(" 0 left\n"));
  EXPECT_EQ(rig.output(), on_linux + "saw patches\n");
  EXPECT_EQ(Rig(rig.log()).catch_up().digest, ran.digest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMappings, testing::Range(1, 4));

TEST(CountingPoints, LeaveGeneratedCodeInAFileAlone) {
  const std::string script = R"(
import ctypes, mmap, os, threading, time
threading.Thread(target=time.sleep, args=[1e6]).start()
file = os.memfd_create('code')
os.ftruncate(file, 4096)
c = ctypes.CDLL(None)
c.mmap.restype = ctypes.c_void_p
place = c.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_EXEC, mmap.MAP_PRIVATE, file, 0)
for term in 3, 5:
    # xor %eax, %eax; 1: add $term, %rax; dec %edi; jnz 1b; ret
    os.pwrite(file, bytes([0x31, 0xc0, 0x48, 5, term, 0, 0, 0, 0xff, 0xcf, 0x75, 0xf6, 0xc3]), 0)
    print(ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_int)(place)(10 ** 9), flush=True)
    time.sleep(3600)
)";
  Rig rig;
  rig.settle({start_of({"/usr/bin/python3", "-c", script})});
  rig.settle({CountAt{proposed(rig).after(0)}});
  rig.let_pass(2h), rig.settle();
  EXPECT_EQ(await_output(rig, 22), "3000000000\n5000000000\n");
}

// An expected failure: journal/bugs/data-that-passes-for-rdrand-is-stepped.md
TEST(Guarding, LetsALoopRunBesideDataThatPassesForADraw) {
  Rig rig;
  rig.settle({start_of({"/usr/bin/python3", "-c", R"(
import ctypes, mmap, time
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
# 1: dec %edi; jnz 1b; ret; and then a constant.
page.write(bytes.fromhex('ffcf75fcc3' '0fc7f0c3'))
time.sleep(3600)
ctypes.CFUNCTYPE(None, ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(page)))(10 ** 7)
)"})});
  rig.let_pass(2h);
  rig.send();
  const bool has_ended = rig.receive(1s).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_ended), "has_ended");
}

TEST(CountingPoints, OneForOtherCodeChangesNothing) {
  Rig rig;
  rig.settle({start_of({SLOW_LOOPS_PROGRAM, "short"})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs) {
    ASSERT_LT(runs, 20);
    rig.let_pass(2h), rig.settle();
  }
  const CountingPoint point = proposed(rig).after(0).front();
  std::vector<CountingPoint> others(3, point);
  ++others[0].file, ++others[1].offset, ++others[2].code;
  rig.let_pass(2h);
  EXPECT_FALSE(rig.run({CountAt{others}}).runnable);
}

TEST(CountingPoints, ALoopFarIntoAProgramAtAFixedAddressGetsOne) {
  Rig rig;
  rig.settle({start_of({LARGE_LOOP_PROGRAM})});
  for (int runs = 1; proposed(rig).count() == 0; ++runs) {
    ASSERT_LT(runs, 10);
    rig.let_pass(2h), rig.settle();
  }
  rig.let_pass(2h);
  const Index before = rig.next_index();
  const Ran ran = rig.settle({CountAt{proposed(rig).after(0)}});
  EXPECT_GT(ran.digest.index, before + kManyEntries);
  EXPECT_TRUE(ran.server_alive);
}

}  // namespace
}  // namespace understudy::runtime
