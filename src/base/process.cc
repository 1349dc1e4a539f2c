#include "base/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <cstring>

#include <climits>
#include <fstream>

#include "base/error.h"
#include "base/fd.h"
#include "base/hash.h"

namespace understudy {

std::string describe_exit(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

int parse_signal(const std::string& name) {
  std::string bare = boost::to_upper_copy(name);
  if (bare.starts_with("SIG")) bare.erase(0, 3);
  for (int signal = 1; signal < SIGRTMIN; ++signal) {
    const char* known = sigabbrev_np(signal);
    if (known != nullptr && (bare == known || bare == std::to_string(signal))) return signal;
  }
  throw Error("\"{}\" is not a signal: use a name such as HUP, INT or USR1", name);
}

uint64_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once threads share the table of descriptors, each doubling makes all that open anything wait
  // for an RCU grace period: up to 60 ms on a busy machine.
  constexpr rlim_t kReserved = 8192;
  const Fd last(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kReserved) - 1));
  return limit.rlim_max;
}

uint64_t identify_machine() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return hash_of(bytes_of(boot));
}

std::string name_of_this_host() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  must(gethostname(name.data(), name.size()), "gethostname");
  return name.data();
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace understudy
