// What a server is answered at each logged limit, and what the runtime measures for the primary.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/wait.h>

#include "tests/process/commands.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(Limits, AMemoryLimitThatIsSetBoundsEachProcessTouchedOrNot) {
  Rig rig;
  rig.settle({stepper({"reserve(100)", "reserve(200)"}, 256 * kMiB)});
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ENOMEM ");
  EXPECT_THAT(rig.notices, Contains(HasSubstr("memory_limit")));
}

TEST(Limits, AProgramsStaticArraysCountToo) {
  const auto runs = [](uint64_t memory_limit, const std::string& prefix) {
    Rig rig;
    Start start = start_of_script(prefix + LARGE_ARRAY_PROGRAM);
    start.server.memory_limit = memory_limit;
    return rig.settle({start}).exit_status.value() == 0;
  };
  EXPECT_TRUE(runs(kGiB, ""));
  EXPECT_FALSE(runs(128 * kMiB, ""));
  EXPECT_FALSE(runs(kGiB, "ulimit -v 65536; "));
}

TEST(Limits, TheDefaultGoesByWhatWasLastMeasuredUntilTheNextStart) {
  Rig rig;
  const Start start = stepper(std::vector<std::string>(5, "reserve(5000)"));
  rig.settle({HostLimits{.memory = 8 * kGiB}, start});
  take_steps(rig, 2);
  rig.settle({MeasuredMemory{.used = kGiB, .mapped = 5000 * kMiB}});
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 2);
  rig.settle({MeasuredMemory{.used = 8 * kGiB, .mapped = 20 * kGiB}});
  take_steps(rig);
  rig.settle({start});
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ENOMEM ok ENOMEM ENOMEM ok ENOMEM ");
}

TEST(Limits, ASmallMachineAllowsABurstButNoRequestBeyondItsSize) {
  Rig rig;
  const char* burst = "for _ in range(10): reserve(300)";
  rig.settle({kSmallMachines, stepper({"reserve(600)", burst, burst})});
  take_steps(rig, 3);
  EXPECT_EQ(results(rig), "ENOMEM ok ENOMEM ");
}

TEST(Limits, TheDefaultBoundsAllProcessesTogetherButNotWhatTheyInherit) {
  Rig rig;
  rig.settle(
      {HostLimits{.memory = 8 * kGiB}, stepper({"reserve(3000)", "[child() for _ in range(5)]",
                                                "child(lambda: reserve(3000, mmap.MAP_SHARED))",
                                                "reserve(3000)", "reserve(2000)"})});
  take_steps(rig, 3);
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 2);
  EXPECT_EQ(results(rig), "ok ok ok ENOMEM ok ");
}

TEST(Limits, ObjectsAreRefusedWhenTheMachinesAreNearlyFull) {
  Rig rig;
  const char* prepare =
      "pipe = os.pipe(); pair = socket.socketpair(); polled = select.epoll();"
      "file = open('/tmp/locked', 'w')";
  rig.settle({kSmallMachines,
              stepper({prepare, "os.close(os.dup(0))", "os.dup(0)", "os.pipe()",
                       "open('/tmp/new', 'w')", "os.write(pipe[1], b'wake')",
                       "os.write(pipe[1], bytes(9000))", "pair[0].send(bytes(9000))",
                       "polled.register(pipe[0])", "fcntl.lockf(file, fcntl.LOCK_EX)", "os.fork()",
                       "c(libc.timer_create(0, None, ctypes.byref(ctypes.c_long())))",
                       "c(libc.sigqueue(os.getpid(), signal.SIGRTMIN, 0))"})});
  take_steps(rig);
  rig.settle({MeasuredMemory{.used = 300 * kMiB}});
  take_steps(rig);
  rig.settle({MeasuredMemory{.used = 400 * kMiB}});
  take_steps(rig, 11);
  EXPECT_EQ(results(rig),
            "ok ok ENFILE ENFILE ENFILE ok ENOMEM ENOBUFS ENOMEM ENOLCK ENOMEM EAGAIN EAGAIN ");
}

TEST(Limits, AMemoryLimitIsGrantedButCannotPutTheRefusalOffUntilTheKill) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(100)", "reserve(100)"}, 4 * kGiB)});
  rig.settle({MeasuredMemory{.used = 340 * kMiB}});
  take_steps(rig);
  rig.settle({HostLimits{.memory = 190 * kMiB, .machine_memory = 256 * kMiB}});
  take_steps(rig);
  EXPECT_EQ(measure(rig).granted, 340 * kMiB);
  EXPECT_EQ(results(rig), "ok ENOMEM ");
}

TEST(Limits, AServerStartsBesideASegmentThatFillsTheLimit) {
  const char* attach = "c(libc.shmat(libc.shmget(77, 250 << 20, 0o1600), None, 0))";
  Rig rig;
  rig.settle({kSmallMachines, stepper({attach})});
  take_steps(rig);
  rig.checkpoint();
  rig.restart();
  const Start next = stepper({attach, "reserve(20); os.pipe()", "reserve(100)"});
  rig.settle({HostLimits{.memory = 160 * kMiB}, next, MeasuredMemory{.used = 280 * kMiB}});
  take_steps(rig, 3);
  EXPECT_FALSE(is_beyond_grant(300 * kMiB, measure(rig).granted));
  EXPECT_EQ(results(rig), "ok ok ok ENOMEM ");
}

TEST(Limits, ASmallCommandRunsBesideAServerThatIsRefusedEverything) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(400)", "os.pipe()"})});
  take_steps(rig);
  rig.settle({MeasuredMemory{.used = 430 * kMiB}});
  EXPECT_EQ(run_job(rig, {.command = {"/bin/sh", "-c", "echo hello | /bin/cat"}}), "hello\n");
  EXPECT_THAT(run_job(rig, {.command = {"/usr/bin/python3", "-c", "bytes(100 << 20)"}}),
              HasSubstr("MemoryError"));
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ENFILE ");
}

// An expected failure: journal/bugs/forks-took-a-checkpoints-half.md
TEST(Limits, ForksLeaveACheckpointItsHalfButAServerCanStillSave) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"os.fork() or signal.pause()",
                                       "[os.fork() or signal.pause() for _ in range(20)]",
                                       "[os.fork() or signal.pause() for _ in range(20)]"})});
  const auto step_with = [&](uint64_t used) {
    rig.settle({MeasuredMemory{.used = used}});
    take_steps(rig);
  };
  step_with(300 * kMiB);
  step_with(300 * kMiB);
  step_with(200 * kMiB);
  const std::string outcome = results(rig);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "ok ENOMEM ok "), "ok ok ok");
}

// An expected failure: journal/bugs/moved-pages-are-not-shared-again.md
TEST(Limits, PagesThatChildrenHaveMovedAreStillSharedAfterARestore) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(32); kept[-1][:] = os.urandom(32 << 20)",
                                       "[os.fork() or (kept[-1].resize((64 << 20) + (n << 12)), "
                                       "signal.pause()) for n in range(6)]"})});
  take_steps(rig, 2);
  const uint64_t before = measure(rig).memory.used;
  ASSERT_LT(before, 128 * kMiB);
  rig.checkpoint();
  rig.restart();
  const uint64_t after = measure(rig).memory.used;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(after, before + 64 * kMiB), "after");
}

// Each is due twice while its signal is blocked, and the second time is after a restore.
TEST(Limits, TheMostTimersQueueOneSignalEach) {
  const char* make = R"(
event = (ctypes.c_int * 16)(0, 0, signal.SIGRTMIN)
def make():
    c(libc.syscall(222, time.CLOCK_MONOTONIC, event, ctypes.byref(ctypes.c_int())))
signal.alarm(10000)
for _ in range(65536): make())";
  const char* arm = R"(
for timer in range(65536): c(libc.syscall(223, timer, 0, (ctypes.c_long * 4)(0, 0, 1, 0), None))
time.sleep(2))";
  const char* take = R"(
for timer in range(65536):
    info = signal.sigtimedwait([signal.SIGRTMIN], 0)
    assert (info.si_pid, info.si_uid) == (timer, 0)  # Setting it again withdrew the first.
assert not signal.sigtimedwait([signal.SIGRTMIN], 0))";
  Rig rig;
  rig.settle({stepper({make, arm, arm, take, "make()", "c(libc.syscall(226, 5))", "make()"})});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 5);
  EXPECT_EQ(results(rig), "ok ok ok ok EAGAIN ok ok ");
}

TEST(Limits, ProcessesMappedFilesAndLockingFollowTheLog) {
  Rig rig;
  const char* fill = "for _ in range(200): reserve(1, mmap.MAP_SHARED)";
  const char* lock = "c(libc.mlockall(1))";
  rig.settle({HostLimits{.processes = 2, .mapped_objects = 100, .may_swap = true},
              stepper({"child()", "child()", fill, "import _bz2", lock, "child()", fill, lock})});
  take_steps(rig, 3);
  rig.checkpoint();
  rig.restart();
  rig.settle({HostLimits{.processes = 2, .may_swap = true}});
  take_steps(rig, 2);
  rig.settle({HostLimits{}});
  take_steps(rig, 3);
  EXPECT_EQ(results(rig), "ok EAGAIN ENFILE ok EPERM ok ok ok ");
}

TEST(Limits, UseIsMeasuredOnceWhereverItLies) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"reserve(64); touch(); [child() for _ in range(3)]",
                                       "reserve(32, mmap.MAP_SHARED); touch(); child(touch)",
                                       "for _ in range(32):\n kept.append(os.pipe());"
                                       "fcntl.fcntl(kept[-1][1], fcntl.F_SETPIPE_SZ, 1 << 20);"
                                       "os.write(kept[-1][1], bytes(1 << 20))"})});
  auto before = static_cast<double>(measure(rig).memory.used);
  for (const double mebibytes : {64, 32, 32}) {
    take_steps(rig);
    const auto now = static_cast<double>(measure(rig).memory.used);
    EXPECT_NEAR((now - std::exchange(before, now)) / kMiB, mebibytes + 4, 12);
  }
}

TEST(Limits, TheLargestProcessIsFoundAndKilledAlone) {
  Rig rig;
  rig.settle({kSmallMachines, stepper({"child(); child(lambda: (reserve(100), touch())); child()",
                                       "print(os.wait()[1], end=' ')"})});
  take_steps(rig);
  const ServerUse before = measure(rig);
  ASSERT_TRUE(rig.settle({OutOfMemory{before.largest_process}}).server_alive);
  const ServerUse after = measure(rig);
  EXPECT_EQ(after.processes, 3U);
  EXPECT_LT(after.memory.used + 90 * kMiB, before.memory.used);
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok 9 ok ");
  EXPECT_THAT(rig.notices, Contains(HasSubstr("out of memory")));
}

TEST(Limits, AServerBeyondTheLimitIsRestoredWithoutHugePages) {
  Rig rig;
  const char* sparse = "reserve(200); touch(2 << 20)";
  rig.settle({kSmallMachines, stepper({sparse, sparse})});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.restart();
  const ServerUse use = measure(rig);
  EXPECT_LT(use.memory.used, 60 * kMiB);
  EXPECT_NEAR(static_cast<double>(use.memory.mapped) / kMiB, 405, 5);
}

}  // namespace
}  // namespace understudy::runtime
