#include "runtime/driver/program.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

namespace understudy::runtime {
namespace {

constexpr int kCannotTry = 77;

int status_of_child(const auto& work) {
  const pid_t child = fork();
  if (child == 0) _exit(work());
  int status = 0;
  waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}

TEST(Program, APinnedOneCanBeRunWhereFilesInMemoryAreNotExecutableByDefault) {
  const int status = status_of_child([] {
    // The setting belongs to the namespace.
    if (unshare(CLONE_NEWPID) != 0) return kCannotTry;
    return status_of_child([] {
      if (!(std::ofstream("/proc/sys/vm/memfd_noexec") << 1 << std::flush)) return kCannotTry;
      const Program program({}, bytes_of("code"));
      struct stat facts {};
      return fstat(program.fd(), &facts) == 0 && (facts.st_mode & S_IXUSR) != 0 ? 0 : 1;
    });
  });
  if (status == kCannotTry) GTEST_SKIP() << "it needs root, and Linux 6.3";
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace understudy::runtime
