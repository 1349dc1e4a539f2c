// How the server starts and ends, and what the replica hears of it.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <iterator>
#include <sstream>

#include "check/replay.h"
#include "tests/process/clients.h"

namespace understudy::runtime {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr const char* kFamily = "sleep 1000 | sleep 1000";
constexpr const char* kSpinner = "echo spinning; while :; do :; done";
constexpr const char* kSleepingThreads =
    "import threading, time; threading.Timer(1000, print).start(); time.sleep(1000)";

Failed::Cause cause_of(const std::optional<Outcome>& outcome) {
  return std::get<Failed>(outcome.value()).cause;
}

// Runs the rest of the log again, and returns its last outcome.
Outcome replay(Rig& rig) {
  for (;;) {
    rig.resend();
    Outcome outcome = rig.receive().value();
    if (rig.has_caught_up() || std::holds_alternative<Failed>(outcome)) return outcome;
  }
}

TEST(Lifetime, AnExitEndsEveryProcessAndIsQuoted) {
  Rig rig;
  const Ran ran = rig.settle({start_of_script("sleep 1000 & sleep 1; echo no licence; exit 3")});
  EXPECT_EQ(ran.exit_status, W_EXITCODE(3, 0));
  EXPECT_FALSE(ran.server_alive || ran.next_timer);
  EXPECT_THAT(rig.notices, Contains(HasSubstr("no licence")));
}

// The server has a helper from before its only client, who comes to the second of its ports.
bool lives_on_in_a_helpers_job(const std::string& job, const std::string& first = "",
                               bool is_wrapped = false) {
  Rig rig;
  Start start = start_of({"/usr/bin/python3", "-c", R"(
import os, socket, subprocess, sys, time
orders, order = os.pipe()
if os.fork() == 0:
    os.read(orders, 1)
    job = f'import signal, socket; kept = {sys.argv[1]}; print(); signal.pause()'
    subprocess.Popen([sys.executable, '-uc', job], stdout=subprocess.PIPE).stdout.readline()
    os._exit(0)
main, health = [socket.create_server(('', port)) for port in (7001, 7000)]
health.accept()
main.close()
exec(sys.argv[2])
os.write(order, b'!')
os.wait()
)",
                          job, first});
  std::vector<std::string>& command = start.server.command;
  if (is_wrapped) command.insert(command.begin(), {"/bin/sh", "-c", R"("$@"; exit)", "sh"});
  rig.settle({with_address(start)});
  Client(rig, 1);
  return rig.settle().server_alive;
}

TEST(Successor, IsOneThatListensWhereverTheServerDid) {
  EXPECT_TRUE(lives_on_in_a_helpers_job("socket.create_server(('', 7001))"));
  EXPECT_FALSE(lives_on_in_a_helpers_job("socket.create_server(('', 8000))"));
}

TEST(Successor, IsChosenAlikeIfAScriptWrapsTheServer) {
  EXPECT_TRUE(lives_on_in_a_helpers_job("socket.create_server(('', 7001))", "", true));
  EXPECT_FALSE(lives_on_in_a_helpers_job("socket.create_server(('', 8000))", "", true));
  EXPECT_TRUE(
      lives_on_in_a_helpers_job("socket.create_server(('', 8000))", "health.close()", true));
}

TEST(Successor, MayListenAnywhereOnceTheServerHasStoppedListening) {
  EXPECT_TRUE(lives_on_in_a_helpers_job("socket.create_server(('', 8000))", "health.close()"));
}

TEST(Lifetime, AProcessIsItsMainThreadsAfterIdsHaveWrapped) {
  Rig rig;
  rig.settle({start_of_script("/bin/true; " WRAPPING_PROGRAM "; exit")});
  EXPECT_EQ(rig.output(), "wrapping 0 0\n");
}

TEST(Lifetime, NoAddressRecursAtTheNextStart) {
  Rig rig;
  // One program lies where it was linked, and the other anywhere.
  const Start start = start_of_script(R"(
for _ in 1 2; do
  grep -m1 /grep /proc/self/maps; grep -e heap -e stack -e ' r-x.*/libc.so' /proc/self/maps
  python3 -c 'print(*[line for line in open("/proc/self/maps") if "heap" in line][:1], end="")'
done | cut -d- -f1)");
  rig.settle({start});
  const DigestAt end = rig.settle({start}).digest;
  std::istringstream output(rig.output());
  using Words = std::istream_iterator<std::string>;
  EXPECT_EQ(std::set(Words(output), Words()).size(), 2 * 2 * 5) << output.str();
  EXPECT_EQ(Rig(rig.log()).catch_up().digest, end);
}

TEST(Lifetime, AMissingProgramIsNamed) {
  Rig rig;
  EXPECT_EQ(rig.settle({start_of({"/no/such/server"})}).exit_status, W_EXITCODE(127, 0));
  EXPECT_THAT(rig.notices, Contains(HasSubstr("cannot run /no/such/server: No such file")));
}

TEST(Lifetime, AServerMayPutItselfInTheBackground) {
  Rig rig;
  EXPECT_TRUE(rig.settle({start_of_script("sleep 1000 & exit 0")}).server_alive);
  EXPECT_EQ(rig.settle({Signal{SIGTERM}}).exit_status, SIGTERM);
}

TEST(Lifetime, AStoppedServerAsksForNoEntries) {
  Rig rig;
  ASSERT_TRUE(rig.settle({start_of({"/usr/bin/python3", "-c", kSleepingThreads})}).next_timer);
  EXPECT_FALSE(rig.settle({Signal{SIGSTOP}}).next_timer);
  rig.checkpoint();
  rig.restart();
  EXPECT_FALSE(rig.run().next_timer);
  EXPECT_TRUE(rig.settle({Signal{SIGCONT}}).next_timer);
}

TEST(Lifetime, AProcessorThatLacksAFeatureIsUnfit) {
  Rig rig;
  Start start = start_of_script(kFamily);
  start.cpu.front() = UINT32_MAX;
  rig.send({start});
  EXPECT_EQ(cause_of(rig.receive()), Failed::Cause::kUnfit);
}

TEST(Lifetime, AnEntryThatCannotBeDecodedIsNoDeath) {
  Rig rig({Bytes{0xff}});
  rig.resend();
  EXPECT_EQ(cause_of(rig.receive()), Failed::Cause::kUnfit);
}

TEST(Lifetime, AnyProcessKilledFromOutsideIsThisMachinesFailure) {
  for (const int signal : {SIGKILL, SIGTERM, SIGSEGV}) {
    Rig rig;
    rig.settle({start_of_script(kFamily)});
    kill(rig.carriers().front(), signal);
    EXPECT_EQ(cause_of(rig.receive()), Failed::Cause::kKilled);
  }
}

TEST(Lifetime, NoProcessOutlivesTheRuntime) {
  Rig rig;
  rig.settle({start_of_script(kFamily)});
  std::vector<Fd> carriers;
  for (const pid_t pid : rig.carriers()) {
    if (Fd watch(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); watch) {
      carriers.push_back(std::move(watch));
    }
  }
  ASSERT_GE(carriers.size(), 3);
  kill(rig.launcher().pid(), SIGKILL);
  for (const Fd& carrier : carriers) {
    pollfd ended{carrier.get(), POLLIN};
    EXPECT_EQ(poll(&ended, 1, 20'000), 1);
  }
}

TEST(Abandon, EndsASpinnerAtTheSamePointOnReplay) {
  Rig rig;
  rig.run_until_spinning({start_of_script(kSpinner)});
  EXPECT_EQ(rig.launcher().whereabouts().thread_name, "sh");
  const uint64_t calls = rig.launcher().calls();
  rig.launcher().abandon(calls);
  EXPECT_EQ(std::get<Ran>(rig.receive().value()).exit_status, SIGKILL);
  const Ran last = rig.settle({Abandon{calls}, start_of_script(kFamily)});
  EXPECT_TRUE(last.server_alive);

  rig.restart();
  rig.launcher().abandon(calls);
  EXPECT_EQ(std::get<Ran>(replay(rig)).digest, last.digest);
}

TEST(Abandon, ThatComesTooLateIsAnOverrunUntilReplay) {
  Rig rig;
  rig.settle({start_of_script(kFamily)});
  const uint64_t calls = rig.launcher().calls();
  rig.launcher().abandon(calls);
  rig.send({Abandon{calls}});
  EXPECT_EQ(cause_of(rig.receive()), Failed::Cause::kOverrun);

  rig.restart();
  rig.launcher().abandon(calls);
  EXPECT_FALSE(std::get<Ran>(replay(rig)).server_alive);
}

// Threads, processes, shared memory, timers and pending signals, all changing at every step.
constexpr const char* kBusyFamily = R"(
import mmap, os, random, signal, threading, time
shared, ticks = mmap.mmap(-1, 1 << 20), []
signal.signal(signal.SIGALRM, lambda *_: ticks.append(time.time()))
signal.setitimer(signal.ITIMER_REAL, 0.007, 0.007)
def work(kept):
    for step in range(20):
        kept.append(os.urandom(random.randrange(300_000)))
        shared[random.randrange(len(shared))] = step
        time.sleep(0.01)
os.fork(); os.fork()
threads = [threading.Thread(target=work, args=([],)) for _ in range(3)]
for thread in threads: thread.start()
for thread in threads: thread.join()
signal.setitimer(signal.ITIMER_REAL, 0)
time.sleep(1000)
)";

TEST(Checkpoint, ARestoredRunEndsWithTheSameMemory) {
  Rig rig;
  const Ran last = rig.settle({start_of({"/usr/bin/python3", "-c", kBusyFamily})});
  ASSERT_TRUE(last.server_alive) << rig.output();
  rig.checkpoint();

  Rig restored(rig.log());
  for (int entry = 1; !restored.has_caught_up(); ++entry) {
    restored.resend();
    const DigestAt digest = std::get<Ran>(restored.receive().value()).digest;
    if (restored.has_caught_up()) {
      EXPECT_EQ(digest, last.digest);
    } else if (entry % 20 == 0) {
      restored.checkpoint();
      restored.restart();
    }
  }
  restored.checkpoint();
  rig.stop();
  restored.stop();
  EXPECT_EQ(check::compare_checkpoints(rig.state(), restored.state()), std::nullopt);
}

TEST(Checkpoint, HoldsTheStateAtItsCutWhileProcessesRunOnAndExit) {
  Rig rig;
  rig.run({start_of({"/usr/bin/python3", "-c", kBusyFamily})});
  while (rig.carriers().size() < 4) rig.run();
  rig.cut();
  rig.settle();
  const Ran last = rig.settle({Signal{SIGTERM}});
  EXPECT_FALSE(last.server_alive);
  rig.commit();

  rig.restart();
  EXPECT_EQ(std::get<Ran>(replay(rig)).digest, last.digest);
}

TEST(BlockedCall, OnASocketIgnoresALaterSwitchToNotBlocking) {
  Rig rig;
  rig.settle({start_of({"/usr/bin/python3", "-c", R"(
import socket, threading, time
near, far = socket.socketpair()
for _ in range(2): threading.Thread(target=lambda: print(near.recv(1).decode(), end='')).start()
for act in lambda: near.setblocking(False), lambda: far.send(b'a'), lambda: far.send(b'b'):
    time.sleep(1)
    act()
)"})});
  EXPECT_EQ(rig.output(), "ab");
}

TEST(BlockedCall, ThatLosesToAnotherKeepsTheSettingsThatItBeganWith) {
  Rig rig;
  rig.settle({start_of({"/usr/bin/python3", "-c", R"(
import os, socket, struct, threading, time
def race(reader, writer, change):
    for _ in range(2): threading.Thread(target=lambda: print(len(os.read(reader, 8)), end='')).start()
    for act in change, *[lambda _: os.eventfd_write(writer, 1)] * 2:
        time.sleep(1)
        act(reader)
for ends in os.pipe(), [os.eventfd(0)] * 2: race(*ends, lambda fd: os.set_blocking(fd, False))
near, far = socket.socketpair()
race(near.fileno(), far.fileno(),
     lambda _: near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('2q', 0, 1000)))
)"})});
  EXPECT_EQ(rig.output(), "888888");
}

TEST(Lifetime, AServerInTheBackgroundOutlivesAHelperOfItsStartScript) {
  const auto outlives = [](const std::string& end, bool listens_first = true) {
    Rig rig;
    Start start = start_of_script("(until [ -e /tmp/up ]; do sleep 1; done; " + end + R"() &
/usr/bin/python3 -c '
import os, socket, time
def listen(): return socket.create_server(("", 7000))
if )" + (listens_first ? "(listener := listen()) and " : "") +
                                  R"(os.fork(): os._exit(0)
time.sleep(1)
if "listener" not in globals(): listener = listen()
os.mkdir("/tmp/up")
time.sleep(10)
if not os.path.exists("/tmp/fails"): time.sleep(1000)
os._exit(1)')");
    start.server.virtual_address = {0xc6120001};
    return rig.settle({start}).server_alive;
  };
  EXPECT_TRUE(outlives("exit 0"));
  EXPECT_TRUE(outlives("exit 1"));
  EXPECT_TRUE(outlives("exit 1", false));
  EXPECT_FALSE(outlives(": > /tmp/fails; sleep 1000"));
}

}  // namespace
}  // namespace understudy::runtime
