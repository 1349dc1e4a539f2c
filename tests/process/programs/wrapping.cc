// Uses up thread ids until one is below its process's. That thread becomes another user and takes
// another name. It then prints what the process seems to be, and what that user may do to it.
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <string>

namespace {

constexpr uid_t kUser = 1234;

int run_thread(void*) {
  if (gettid() > getpid()) return 0;
  syscall(SYS_setresuid, kUser, kUser, kUser);
  prctl(PR_SET_NAME, "other");
  return static_cast<int>(syscall(SYS_pause));
}

}  // namespace

int main() {
  constexpr int kThread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
  alignas(16) static std::array<char, 16384> stack;
  for (pid_t id = getpid(); id >= getpid(); sched_yield())
    id = clone(run_thread, stack.data() + stack.size(), kThread, nullptr);
  sleep(1);
  prctl(PR_SET_DUMPABLE, 1);
  struct stat status {};
  stat("/proc/self", &status);
  std::string name;
  std::ifstream("/proc/self/comm") >> name;
  if (fork() == 0) _exit(setuid(kUser) == 0 && kill(getppid(), 0) == 0 ? 1 : 0);
  int may_signal = 0;
  wait(&may_signal);
  std::printf("%s %u %d\n", name.c_str(), status.st_uid, may_signal);
}
