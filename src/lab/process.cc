#include "lab/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/report.h"

namespace understudy::lab {
namespace {

Fd memory_file() {
  return Fd(must(memfd_create("job", MFD_CLOEXEC), "cannot create a file in memory"));
}

std::string content_of(const Fd& file) {
  return std::string(text_of(read_file(fmt::format("/proc/self/fd/{}", file.get()))));
}

bool is_program(const Path& path) {
  std::error_code ignored;
  return access(path.c_str(), X_OK) == 0 && is_regular_file(path, ignored);
}

}  // namespace

Path find_program(const Path& name) {
  if (name.has_parent_path()) {
    if (is_program(name)) return absolute(name).lexically_normal();
    throw Error("{} is not an executable file; check the path", name.string());
  }
  const char* path = getenv("PATH");
  std::istringstream folders(fmt::format("{}:/usr/sbin:/sbin", path ? path : "/usr/bin:/bin"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(folder / name)) return absolute(folder / name);
  }
  throw Error("cannot find the program `{}`; install it, or give its full path", name.string());
}

void execute(const std::vector<std::string>& command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  signal(SIGPIPE, SIG_DFL);
  execv(find_program(command[0]).c_str(), arguments.data());
  throw SystemError(errno, "cannot run " + command[0]);
}

pid_t spawn(const std::vector<std::string>& command, const std::function<void()>& prepare) {
  const pid_t child = must(fork(), "cannot start {}", command[0]);
  if (child != 0) return child;
  try {
    prepare();
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execute(command);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", printable(error.what()));
  }
  _exit(127);
}

Job::Job(const std::vector<std::string>& command, std::string_view input,
         const std::function<void()>& prepare)
    : name_(Path(command[0]).filename()), output_(memory_file()), errors_(memory_file()) {
  const Fd input_file = memory_file();
  write_at(input_file.get(), bytes_of(input), 0);
  pid_ = spawn(command, [&] {
    dup2(input_file.get(), STDIN_FILENO);
    dup2(output_.get(), STDOUT_FILENO);
    dup2(errors_.get(), STDERR_FILENO);
    if (prepare) prepare();
  });
  handle_ = open_process(pid_);
}

Job::~Job() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool Job::wait_until(Instant deadline) {
  if (pid_ != 0 && await_exit(handle_, deadline)) waitpid(std::exchange(pid_, 0), &status_, 0);
  return pid_ == 0;
}

void Job::finish() {
  wait_until(kNever);
  if (status_ != 0) throw Error("{} failed: {}", name_, errors());
}

std::string Job::output() const {
  return content_of(output_);
}

std::string Job::errors() const {
  std::string text = content_of(errors_);
  while (text.ends_with('\n')) text.pop_back();
  return text;
}

Fd open_process(pid_t pid) {
  const int handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (handle < 0 && (errno == ESRCH || errno == EINVAL || errno == ENOENT)) return {};
  return Fd(must(handle, "cannot open process {}", pid));
}

void signal_process(const Fd& handle, int signal) {
  syscall(SYS_pidfd_send_signal, handle.get(), signal, nullptr, 0);
}

bool await_exit(const Fd& handle, Instant deadline) {
  if (!handle) return true;
  do {
    const Duration left = std::clamp<Duration>(deadline - Clock::now(), 0ns, 1s);
    pollfd event{handle.get(), POLLIN, 0};
    if (poll(&event, 1, static_cast<int>(left / 1ms) + 1) > 0) return true;
  } while (Clock::now() < deadline);
  return false;
}

std::vector<Fd> processes_in(const std::vector<int>& networks, std::vector<pid_t>* pids) {
  std::set<ino_t> wanted;
  struct stat network {};
  for (const int fd : networks) {
    must(fstat(fd, &network), "cannot identify a network namespace");
    wanted.insert(network.st_ino);
  }
  const auto lives_there = [&](const Path& process) {
    return stat((process / "ns/net").c_str(), &network) == 0 && wanted.contains(network.st_ino);
  };
  std::vector<Fd> handles;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t pid = atoi(entry.path().filename().c_str());
    if (pid <= 0 || pid == getpid() || !lives_there(entry)) continue;
    // Asking again shows that the handle is not of a stranger who took over the number.
    Fd handle = open_process(pid);
    if (!handle || !lives_there(entry)) continue;
    handles.push_back(std::move(handle));
    if (pids) pids->push_back(pid);
  }
  return handles;
}

cpu_set_t last_two_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = 0; CPU_COUNT(&cores) > 2; ++core) CPU_CLR(core, &cores);
  return cores;
}

// The end of a thousand processes would take all cores, and the cache, from the other machines.
void kill_processes_in(const std::vector<int>& networks) {
  const Instant deadline = Clock::now() + 60s;
  constexpr size_t kCrowd = 300;
  for (std::vector<pid_t> pids;; pids.clear()) {
    const std::vector<Fd> handles = processes_in(networks, &pids);
    if (handles.empty()) return;
    if (const sched_param none{}; pids.size() > kCrowd) {
      const cpu_set_t cores = last_two_cores();
      for (const pid_t pid : pids) {
        sched_setscheduler(pid, SCHED_IDLE, &none);
        sched_setaffinity(pid, sizeof cores, &cores);
      }
    }
    for (const Fd& handle : handles) signal_process(handle, SIGKILL);
    for (const Fd& handle : handles) {
      if (!await_exit(handle, deadline)) throw Error("a killed process is stuck in the kernel");
    }
  }
}

}  // namespace understudy::lab
