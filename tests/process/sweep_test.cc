// Sweeps agree between sound copies, whatever their histories, and find one wrong byte.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "runtime/carrier/layout.h"
#include "tests/process/workers.h"

namespace understudy::runtime {
namespace {

// The server takes a step while they go on.
bool sweeps_agree(Rig& leader, Rig& follower) {
  follower.follow(leader);
  leader.begin_sweep();
  follower.begin_sweep();
  for (int entry = 0; !leader.swept || !follower.swept || entry <= 3; ++entry) {
    if (entry == 3) take_steps(leader);
    leader.let_pass(10ms);
    leader.run();
    follower.follow(leader);
  }
  return leader.swept == follower.swept;
}

TEST(Sweep, AgreesThroughEveryKindOfChangeAndRestores) {
  for (const char* more : {"", "for _ in range(16): worker()"}) {
    Rig leader;
    Rig follower;
    join(follower, leader);
    start_workers(leader, more);
    for (int round = 0; round < 4; ++round) {
      EXPECT_TRUE(sweeps_agree(leader, follower)) << more << round;
      follower.checkpoint();
      if (round % 2 == 0) follower.restart();
    }
  }
}

TEST(Sweep, GivesACrowdsErrandsTimeHoweverHurried) {
  Rig rig;
  start_workers(rig, "for _ in range(60): worker()");
  rig.begin_sweep(100);
  while (!rig.swept) {
    rig.let_pass(1ms);
    rig.run();
  }
  EXPECT_GE(rig.swept->ended_after - rig.swept->began_after, 2 * 60);
}

TEST(Sweep, AgreesThoughOneCopyHasWrittenItsStoresBack) {
  Rig leader;
  Rig follower;
  join(follower, leader);
  leader.settle(
      {stepper({"file = open('/tmp/short', 'w+b'); file.truncate(100)\n"
                "kept.append(mmap.mmap(file.fileno(), 0))\n"
                "ctypes.memset(ctypes.byref(ctypes.c_char.from_buffer(kept[0])), 1, 200)",
                "pass"})});
  take_steps(leader);
  follower.follow(leader);
  follower.checkpoint();
  EXPECT_TRUE(sweeps_agree(leader, follower));
}

// As it reads each of its pipes, it has pointers into a cold mapped file on its stack. A copy looks
// at those by a count that a restore resets. A thread then parks there, unless the look has left a
// trace.
constexpr const char* kReaderWithCursors = R"(
child()
os.truncate(fd := os.open('/tmp/records', os.O_RDWR | os.O_CREAT), 1 << 26)
records = mmap.mmap(fd, 0)
first, places = ctypes.addressof(ctypes.c_char.from_buffer(records)), iter(range(0, 1 << 26, 1 << 18))
watched, pipes = select.epoll(), [os.pipe() for _ in range(4)]
for pipe in pipes: watched.register(pipe[0])
def serve():
    for (reader, writer), place in zip(3 * pipes, places):
        os.write(writer, b'x')
        libc.syscall(0, reader, ctypes.create_string_buffer(1), 1, *8 * [ctypes.c_void_p(first + place)])
        if reader % 4 < 2: records[place]
)";

TEST(Sweep, AgreesThoughCopiesLookAtAReaderAtDifferentTimes) {
  Rig leader;
  Rig follower;
  join(follower, leader);
  leader.settle({stepper({kReaderWithCursors, "serve()", "serve()", "pass"})});
  take_steps(leader, 2);
  follower.follow(leader);
  follower.checkpoint();
  follower.restart();
  take_steps(leader);
  EXPECT_TRUE(sweeps_agree(leader, follower));
  EXPECT_EQ(results(leader), "ok ok ok ok ");
}

TEST(Sweep, HurriesAsTheLogFills) {
  Rig rig;
  rig.settle({stepper({"reserve(32); touch()"})});
  take_steps(rig);
  const auto entries_with = [&](uint64_t log_room) {
    for (rig.begin_sweep(log_room); !rig.swept; rig.run()) rig.let_pass(2ms);
    return rig.swept->ended_after - rig.swept->began_after;
  };
  EXPECT_LT(4 * entries_with(100), entries_with(kGiB));
}

// journal/bugs/slow-sweep-fails-exports.md
TEST(Sweep, TakesLittleTimeOverMemoryThatNobodyHasTouched) {
  Rig rig;
  rig.settle({stepper({"pass", "kept.append(mmap.mmap(-1, 2 << 30, mmap.MAP_PRIVATE))", "pass"})});
  const auto entries_after_a_step = [&] {
    take_steps(rig);
    for (rig.begin_sweep(kGiB); !rig.swept; rig.run()) rig.let_pass(10ms);
    return rig.swept->ended_after - rig.swept->began_after;
  };
  const Index without = entries_after_a_step();
  const Index with = entries_after_a_step();
  ASSERT_EQ(results(rig), "ok ok ");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(with, 2 * without), "without");
}

TEST(Sweep, GivesWayToACut) {
  Rig leader;
  Rig follower;
  join(follower, leader);
  start_workers(leader, "for _ in range(16): worker()");
  for (int entries = 1; entries <= 4; ++entries) {
    leader.begin_sweep();
    for (int entry = 0; entry < entries; ++entry) {
      leader.let_pass(15ms);
      leader.run();
    }
    leader.checkpoint();
  }
  leader.restart();
  EXPECT_TRUE(sweeps_agree(leader, follower));
}

// Wherever the server's last process has that word, in its own memory or in the runtime's heap.
void spoil(const Rig& rig, std::string_view word) {
  const Path process = fmt::format("/proc/{}", rig.carriers().back());
  const Fd memory = open_file(process / "mem", O_RDWR);
  std::ifstream maps(process / "maps");
  for (std::string line; std::getline(maps, line);) {
    size_t dash = 0;
    const Address start = std::stoull(line, &dash, 16);
    const Address end = std::stoull(line.substr(dash + 1), nullptr, 16);
    if (start >= kGuestEnd && start != kRuntimeHeap) continue;
    std::string bytes(std::min(end - start, 32 * kMiB), '\0');
    if (pread(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(start)) < 0) continue;
    for (size_t at = 0; (at = bytes.find(word, at)) != bytes.npos; ++at) {
      write_at(memory.get(), bytes_of("?"), start + at);
    }
  }
}

class SweepFinds : public testing::TestWithParam<const char*> {};

// The word is put together in its place, so that there is no other copy.
TEST_P(SweepFinds, AWrongByte) {
  Rig leader;
  Rig follower;
  leader.settle({stepper({"def mark():\n for at in range(12): kept[-1][at] = 65 + 2 * at",
                          GetParam(), "pass", "pass"})});
  take_steps(leader, 2);
  ASSERT_TRUE(sweeps_agree(leader, follower));
  spoil(follower, "ACEGIKMOQSUW");
  EXPECT_FALSE(sweeps_agree(leader, follower));
}

INSTANTIATE_TEST_SUITE_P(
    In, SweepFinds,
    testing::Values("reserve(8); mark()", "reserve(8, mmap.MAP_SHARED); mark()",
                    "file = open('/bin/sh')\n"
                    "kept.append(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)); mark()",
                    "reserve(1); mark()\n"
                    "c(libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(kept[-1])), 4096, 0))",
                    "reserve(1); mark(); os.write(os.pipe()[1], memoryview(kept[-1])[:12])\n"
                    "kept.pop().close()",
                    "for _ in range(16): child()\nchild(lambda: (reserve(1), mark()))"));

}  // namespace
}  // namespace understudy::runtime
