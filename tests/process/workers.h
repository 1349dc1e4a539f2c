// A server whose processes change their memory in every way, at each step.
#pragma once

#include "tests/process/stepper.h"
#include "volume/transfer.h"

namespace understudy::runtime {

// At each SIGUSR2, every worker changes its memory in ways that it draws at random.
inline constexpr const char* kWorkers = R"(
import random, zlib
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
file = open('/tmp/table', 'w+b'); file.write(b'f' * (1 << 18)); file.flush()
library = open('/usr/lib/x86_64-linux-gnu/libc.so.6', 'rb')
def protect(area, rights):
    start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(area)))
    c(libc.mprotect(start, len(area), rights))
def new(chance):
    source = chance.choice([-1, -1, file.fileno(), library.fileno()])
    kept.append(mmap.mmap(source, 1 << 18, mmap.MAP_PRIVATE))
    store(chance, kept[-1])
def store(chance, area=None):
    area = area or chance.choice(kept)
    for at in chance.sample(range(0, 1 << 18, 4096), 12):
        area[at:at + 4096] = chance.choice([bytes(4096), b'c' * 4096, chance.randbytes(4096)])
def discard(chance): chance.choice(kept).madvise(mmap.MADV_DONTNEED, chance.randrange(32) << 12, 1 << 16)
def move(chance):
    kept.append(mmap.mmap(-1, 1 << 18, mmap.MAP_PRIVATE))
    store(chance, kept[-1])
    kept[-1].resize(chance.randrange(2, 9) << 18)
def replace(chance):
    kept.pop(chance.randrange(len(kept))).close()
    new(chance)
sealed = []
def seal(chance):
    new(chance)
    sealed.append(kept.pop())
    protect(sealed[-1], chance.choice([0, 1, 1, 1, 5, 5]))
def patch(chance):
    call = chance.choice([os.getuid, os.getgid, os.geteuid, os.getegid, os.getppid, os.getpgrp])
    for _ in range(3): call()
def fork(chance):
    if os.getpid() < 12 and os.fork() == 0: chance.seed(os.getpid())
def leave(chance):
    if chance.random() < 0.05: os._exit(0)
    if chance.random() < 0.1: os.execv('/bin/sleep', ['sleep', '1000000'])
def worker():
    if os.fork() != 0: return
    chance = random.Random(os.getpid())
    while signal.sigwait([signal.SIGUSR2]):
        print(zlib.crc32(b''.join(kept)), flush=True)
        for change in chance.sample([new, store, discard, move, replace, seal, patch, fork, leave], 3):
            change(chance)
def stir():
    os.killpg(0, signal.SIGUSR2)
    time.sleep(1)
for seed in range(4): new(random.Random(seed))
for _ in range(8): worker()
)";

inline constexpr int kRounds = 6;

inline void start_workers(Rig& rig, const std::string& afterwards = "") {
  std::vector<std::string> steps(1 + kRounds, "stir()");
  steps.front() = kWorkers + afterwards;
  rig.settle({stepper(steps)});
  take_steps(rig);
}

// A group's volumes have the same seed.
inline void join(Rig& newcomer, const Rig& founder) {
  newcomer.stop();
  volume::transfer(founder.state() / "volume", newcomer.state() / "volume");
  newcomer.restart();
}

}  // namespace understudy::runtime
