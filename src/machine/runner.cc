#include "machine/runner.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/host_resources.h"
#include "base/process.h"
#include "base/report.h"

namespace understudy::machine {
namespace {

// As the packaged unit has them.
constexpr Duration kRestartDelay = 1s;
constexpr Duration kStopTimeout = 90s;
constexpr Duration kPollInterval = 20ms;

// The service has signals blocked, and those sent to its terminal are not meant for the child.
pid_t spawn(std::vector<std::string> command, int output) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) throw SystemError(error, "cannot run " + command[0]);
  return child;
}

void systemctl(std::vector<std::string> words) {
  words.insert(words.begin(), "systemctl");
  int status = 0;
  const pid_t child = spawn(words, STDERR_FILENO);
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (status != 0) throw Error("`{}` {}", fmt::join(words, " "), describe_exit(status));
}

}  // namespace

// From then on systemd restarts it, also after a boot, and an operator may stop it. The cover
// outlives the replica, so that a backup job on this host never finds the folder empty. One is
// enough for a group.
void Unit::keep_running() {
  if (is_enabled_) return;
  const auto cover_of = [](const std::string& name) {
    return fmt::format("understudy-cover@{}.service", name);
  };
  try {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const std::string other = config::name_of_placed(group_, slot);
      if (other != replica_) systemctl({"disable", "--now", cover_of(other)});
    }
    systemctl({"enable", "--now", "--no-block", cover_of(replica_)});
  } catch (const Error& error) {
    report_warning("{} may have no cover, as when that is masked: {}", replica_, error.what());
  }
  systemctl(
      {"enable", "--now", "--no-block", fmt::format("understudy-replica@{}.service", replica_)});
  is_enabled_ = true;
}

void Unit::stop() {
  is_enabled_ = false;
  systemctl({"disable", "--now", fmt::format("understudy-replica@{}.service", replica_)});
}

Daemon::Daemon(const Path& program, const Path& config_file, const fleet::MachineFolder& folder,
               const std::string& replica)
    : command_{program,  "replica", "--config", config_file,
               "--name", replica,   "--state",  folder.state_of(replica)},
      pid_file_(folder.file_of(replica, "pid")),
      log_file_(folder.file_of(replica, "log")) {}

// The number may have gone to a stranger, and the program to another folder.
pid_t Daemon::find_process() const {
  const pid_t pid = atoi(read_kernel_file(pid_file_).c_str());
  if (pid <= 0) return 0;
  const std::string ending = fmt::format("--state{0}{1}{0}", '\0', command_.back());
  if (read_kernel_file(fmt::format("/proc/{}/cmdline", pid)).ends_with(ending)) return pid;
  waitpid(pid, nullptr, WNOHANG);
  return 0;
}

void Daemon::keep_running() {
  if (Clock::now() < started_at_ + kRestartDelay || find_process() != 0) return;
  started_at_ = Clock::now();
  const Fd record = open_file(pid_file_, O_WRONLY | O_CREAT | O_TRUNC);
  const pid_t pid = spawn(command_, open_file(log_file_, O_WRONLY | O_CREAT | O_APPEND).get());
  write_at(record.get(), bytes_of(std::to_string(pid)), 0);
}

void Daemon::stop() {
  // A process shows its arguments only a moment after it has been started.
  std::this_thread::sleep_until(std::max(Clock::now(), started_at_ + kRestartDelay));
  const pid_t pid = find_process();
  if (pid != 0) kill(pid, SIGTERM);
  const Instant deadline = Clock::now() + kStopTimeout;
  while (find_process() != 0) {
    if (Clock::now() > deadline) kill(pid, SIGKILL);
    std::this_thread::sleep_for(kPollInterval);
  }
  if (pid != 0) waitpid(pid, nullptr, 0);
  remove(pid_file_);
}

}  // namespace understudy::machine
