// The server has no way to snapshots unless its group asks.
#include <gmock/gmock.h>

#include "tests/process/commands.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

constexpr const char* kSaveHandle = R"(
import ctypes, glob
[path], handle = glob.glob(b'.snapshots/*/secret'), (ctypes.c_int * 6)(16)
ctypes.CDLL(None).name_to_handle_at(-100, path, handle, (ctypes.c_int * 1)(), 0)
open('handle', 'wb', 0).write(handle)
print(open(path).read())
)";

std::string tries(bool hides) {
  Rig rig;
  Start start = stepper({"open('secret', 'wb', 0).write(b'then')", "os.listdir('.snapshots')",
                         "c(libc.open_by_handle_at(-100, open('handle', 'rb').read(), 0))",
                         "os.mkdir('.snapshots')", "os.rename('handle', '.snapshots')"});
  start.server.data = {start.server.directory = "/srv/guarded"};
  start.server.hides_snapshots = {hides};
  rig.settle({start});
  take_steps(rig);
  take_snapshot(rig);
  EXPECT_EQ(run_job(rig, {.command = {"python3", "-c", kSaveHandle}}), "then\n");
  take_steps(rig, 4);
  return results(rig);
}

TEST(Snapshots, AreHiddenFromTheServerAndNotFromJobs) {
  EXPECT_EQ(tries(true), "ok ENOENT ESTALE EPERM EPERM ");
  EXPECT_EQ(tries(false), "ok ok ok EEXIST EISDIR ");
}

}  // namespace
}  // namespace understudy::runtime
