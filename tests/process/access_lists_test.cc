// Access that is taken away is gone, however full the volume is.
#include <gmock/gmock.h>

#include "tests/process/commands.h"
#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

constexpr const char* kSetUp = R"(
import struct
ACCESS, DEFAULT, BOB = 'system.posix_acl_access', 'system.posix_acl_default', 2001
def acl(*users, others=0):
    named = [(2, rights, user) for user, rights in users]
    entries = [(1, 7, -1), *named, (4, 0, -1), *[(16, 7, -1)] * bool(named), (32, others, -1)]
    return struct.pack('i', 2) + b''.join(struct.pack('hhi', *each) for each in entries)
def reads(user):
    os.setresuid(user, 0, 0)
    try: return os.access('closed', os.R_OK)
    finally: os.setresuid(0, 0, 0)
os.chdir('/srv/guarded')
os.mkdir('closed')
for name in ACCESS, DEFAULT: os.setxattr('closed', name, acl((BOB, 7)))
for name in 'user.DOSATTRIB', 'security.NTACL': os.setxattr('closed', name, b'open')
assert reads(BOB)
)";

constexpr const char* kFill = R"(
filler = os.open('closed/filler', os.O_WRONLY | os.O_CREAT)
while True: os.write(filler, bytes(1 << 16))
)";

class FullVolume : public testing::TestWithParam<const char*> {};

TEST_P(FullVolume, LetsAccessBeTakenAway) {
  Rig rig;
  Start start =
      stepper({kSetUp, kFill, GetParam(),
               "os.setxattr('closed', ACCESS, acl(*[(user, 0) for user in range(1000)]))"});
  start.server.data = {"/srv/guarded"};
  start.server.volume_limit = 8 * kMiB;
  rig.settle({start});
  take_steps(rig);
  EXPECT_THAT(take_snapshot(rig), testing::StartsWith("@GMT"));
  take_steps(rig, 3);
  EXPECT_EQ(results(rig), "ok ENOSPC ok ENOSPC ");
}

INSTANTIATE_TEST_SUITE_P(
    AccessLists, FullVolume,
    testing::Values(
        "os.setxattr('closed', ACCESS, acl()); assert ACCESS not in os.listxattr('closed')",
        "os.removexattr('closed', DEFAULT); assert DEFAULT not in os.listxattr('closed')",
        "os.setxattr('closed', ACCESS, acl((BOB, 0), (BOB + 1, 0))); assert not reads(BOB)",
        "os.chmod('closed', 0o700); assert not reads(BOB)",
        "os.setxattr('closed', 'security.NTACL', b'with a denial')",
        "os.removexattr('closed', 'security.NTACL')"));

}  // namespace
}  // namespace understudy::runtime
