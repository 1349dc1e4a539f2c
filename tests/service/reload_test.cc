#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "service/service.h"

namespace understudy::service {
namespace {

TEST(Reload, ARequestThatMeetsAPendingSignalIsAnswered) {
  EventLoop loop;
  const ServiceSignals signals(
      loop, [] {}, [] {});
  const pid_t node = getpid();
  kill(node, SIGHUP);
  const pid_t asker = fork();
  if (asker == 0) {
    [&]() noexcept { ask_to_reload(node, 30s); }();
    _exit(0);
  }
  std::this_thread::sleep_for(300ms);
  int status = 0;
  while (waitpid(asker, &status, WNOHANG) == 0) loop.wait(Clock::now() + 10ms);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace understudy::service
