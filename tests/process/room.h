// A server with several users, on a volume that is soon full.
#pragma once

#include "tests/process/commands.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {

inline constexpr const char* kRoomHelpers = R"(
import contextlib, struct
ALICE, BOB, MIB = 1000, 1001, 1 << 20
@contextlib.contextmanager
def user(uid):
    libc.setfsuid(uid)
    try: yield
    finally: libc.setfsuid(0)
def error_of(call, *arguments):
    try: call(*arguments)
    except OSError as error: return errno.errorcode[error.errno]
def put(name, size, mode='wb'):
    with open(name, mode) as file: file.write(b'x' * size)
def fill(name):
    while not (error := error_of(put, name, MIB, 'ab')): pass
    return error
def clone(source, target):
    with open(source) as one, open(target, 'w') as other: fcntl.ioctl(other, 0x40049409, one.fileno())
def room(place='.'): return os.statvfs(place).f_bavail * 4096
os.umask(0), os.chdir('/srv/share'), os.chmod('.', 0o777)
)";

// The helpers are its first step, which is taken here.
inline void start_on_small_volume(Rig& rig, uint64_t limit, std::vector<std::string> steps) {
  steps.insert(steps.begin(), kRoomHelpers);
  Start start = stepper(std::move(steps));
  start.server.data = {"/srv/share"};
  start.server.volume_limit = limit;
  rig.settle({start});
  take_steps(rig);
}

inline std::string built_in(Rig& rig, std::vector<std::string> words) {
  return run_job(rig, {.command = std::move(words), .is_built_in = true});
}

inline void limit_each_user(Rig& rig, uint64_t bytes) {
  built_in(rig, {"quota", "each-user", "-", std::to_string(bytes / 4096), "same"});
  rig.settle();
}

}  // namespace understudy::runtime
