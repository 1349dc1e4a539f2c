// One user's files in shared places catch nothing of another's. Hosts differ in these, so Linux
// cannot be the judge.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

std::string results_of(const std::vector<std::string>& steps) {
  Rig rig;
  rig.settle({stepper(steps)});
  take_steps(rig, std::ssize(steps));
  return results(rig);
}

TEST(PlantedFiles, AnothersNamedPipeIsNotTakenForANewFile) {
  EXPECT_EQ(
      results_of({"os.mkfifo('planted', 0o666); os.chown('planted', 2001, 2001)",
                  "os.open('planted', os.O_RDWR | os.O_CREAT)", "os.open('planted', os.O_RDWR)"}),
      "ok EACCES ok ");
}

constexpr const char* kSyslogDaemon = R"(
def unix(): return socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
(daemon := unix()).bind('/dev/log')
(client := unix()).connect('/dev/log')
)";

TEST(PlantedFiles, AJailsSocketGetsNoneOfTheGroupsSyslog) {
  EXPECT_EQ(results_of({kSyslogDaemon, "os.makedirs('own-jail/dev'); os.chroot('own-jail')",
                        "(thief := unix()).bind('/dev/log')", "client.send(b'x'); daemon.recv(1)"}),
            "ok ok ok ok ");
}

TEST(PlantedFiles, AJailReachesSyslogOnlyIfItHasTheSocket) {
  const std::string logs = "unix().sendto(b'x', '/dev/log'); daemon.recv(1)";
  EXPECT_EQ(results_of({kSyslogDaemon, "os.chroot('/'); " + logs,
                        "os.makedirs('own-jail/dev'); os.chroot('own-jail'); " + logs,
                        "os.mknod('/dev/log', 0o140666); " + logs}),
            "ok ok ENOENT ok ");
}

TEST(PlantedFiles, AClosedSyslogSocketTakesNoLines) {
  EXPECT_EQ(results_of({kSyslogDaemon, "os.setuid(2001); unix().sendto(b'x', '/dev/log')"}),
            "ok EACCES ");
}

}  // namespace
}  // namespace understudy::runtime
