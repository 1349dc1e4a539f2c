#include "tests/process/stepper.h"

#include <csignal>
#include <thread>

namespace understudy::runtime {

// Each SIGUSR1 has it take one of the steps, and print the name of the error, if any.
constexpr const char* kStepper = R"(
import ctypes, errno, fcntl, mmap, os, select, signal, socket, sys, threading, time
kept = []
libc = ctypes.CDLL(None, use_errno=True)
def c(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), '')
def reserve(mebibytes, flags=mmap.MAP_PRIVATE):
    kept.append(mmap.mmap(-1, mebibytes << 20, flags))
def touch(stride=4096):
    kept[-1][::stride] = b'x' * (len(kept[-1]) // stride)
def child(work=lambda: None):
    if os.fork() == 0:
        work()
        time.sleep(1000)
    time.sleep(1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGRTMIN])
for step in sys.argv[1:]:
    signal.sigwait([signal.SIGUSR1])
    try:
        exec(step)
        print('ok', end=' ', flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], end=' ', flush=True)
signal.sigwait([signal.SIGUSR1])
)";

Start stepper(std::vector<std::string> steps, uint64_t memory_limit) {
  steps.insert(steps.begin(), {"/usr/bin/python3", "-c", kStepper});
  Start start = start_of(std::move(steps));
  start.server.memory_limit = memory_limit;
  return start;
}

void take_steps(Rig& rig, int count) {
  for (; count > 0; --count) rig.settle({Signal{SIGUSR1}});
}

std::string results(Rig& rig) {
  rig.settle({Signal{SIGKILL}});
  return rig.output();
}

ServerUse measure(Rig& rig) {
  const Index last = rig.run().digest.index;
  const Instant deadline = Clock::now() + 20s;
  while (rig.launcher().use().entry < last && Clock::now() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
  return rig.launcher().use();
}

}  // namespace understudy::runtime
