// Who may bind a port below 1024. Hosts differ in that, so Linux cannot be the judge.
#include <gmock/gmock.h>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

std::string binds_after(const std::string& change, uint32_t configured_user = 0) {
  Rig rig;
  Start start = stepper({change, "socket.socket().bind(('', 1023))",
                         "socket.socket(type=socket.SOCK_DGRAM).bind(('', 53))",
                         "socket.socket().bind(('', 1024)); socket.socket().bind(('', 0))"});
  start.server.uid = configured_user;
  rig.settle({start});
  take_steps(rig, 4);
  return results(rig);
}

TEST(LowPorts, AreRefusedToOtherUsers) {
  EXPECT_EQ(binds_after("os.setuid(2001)"), "ok EACCES EACCES ok ");
  EXPECT_EQ(binds_after("os.seteuid(2001)"), "ok EACCES EACCES ok ");
}

TEST(LowPorts, AreForRootAndTheConfiguredUser) {
  EXPECT_EQ(binds_after("pass"), "ok ok ok ok ");
  EXPECT_EQ(binds_after("pass", 2001), "ok ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
