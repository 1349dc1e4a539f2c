#include "runtime/driver/launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>

#include "base/codec.h"

namespace understudy::runtime {
namespace {

constexpr int kCannotRun = 127;

struct Birth {
  pid_t parent = 0;
  std::array<int, 5> passed{};
  int program = -1;
  char* const* arguments = nullptr;
};

// Runs in the parent's memory until exec, so it neither allocates nor throws.
int become_runtime(void* birth) {
  auto [parent, passed, program, arguments] = *static_cast<const Birth*>(birth);
  const int end = kChannelMemoryFd + static_cast<int>(passed.size());

  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (setsid() < 0 || prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || getppid() != parent) {
    return kCannotRun;
  }

  program = fcntl(program, F_DUPFD, end);
  for (int& fd : passed) fd = fcntl(fd, F_DUPFD, end);
  int target = kChannelMemoryFd;
  for (const int fd : passed) {
    if (dup2(fd, target++) < 0) return kCannotRun;
  }
  close_range(end, UINT32_MAX, CLOSE_RANGE_CLOEXEC);

  std::array<char*, 1> environment{};
  execveat(program, "", arguments, environment.data(), AT_EMPTY_PATH);
  return kCannotRun;
}

bool is_ready(const Fd& fd) {
  pollfd asked{fd.get(), POLLIN, 0};
  return poll(&asked, 1, 0) == 1;
}

std::string text_in(const std::array<char, 16>& field) {
  return {field.data(), strnlen(field.data(), field.size())};
}

}  // namespace

Launcher::Launcher(EventLoop& loop, const Path& state, const Program& program, bool with_memory,
                   bool runs_ahead)
    : loop_(loop), program_(program.id()) {
  channel_.vitals().restores_memory = with_memory;
  channel_.vitals().runs_ahead = runs_ahead;
  // Root may have opened it for a thread that has since become another user.
  if (faccessat(program.fd(), "", R_OK | X_OK, AT_EMPTY_PATH) != 0 && errno == EACCES) {
    spawn(Program(program.id(), program.content()), state);
  } else {
    spawn(program, state);
  }
  loop_.watch(channel_.bell_fd(), EPOLLIN | EPOLLET, [](uint32_t) {});
  loop_.watch(first_exited_.get(), EPOLLIN | EPOLLONESHOT, [this](uint32_t) {
    dead_ = is_ready(first_exited_);
    if (dead_) kill_all();
  });
  loop_.watch(all_exited_.get(), EPOLLIN | EPOLLONESHOT, [](uint32_t) {});
}

void Launcher::spawn(const Program& program, const Path& state) {
  std::array<int, 2> pipe{};
  must(pipe2(pipe.data(), O_CLOEXEC), "pipe");
  all_exited_ = Fd(pipe[0]);
  const Fd held_open(pipe[1]);

  std::string program_text = program.path();
  std::string state_text = std::filesystem::absolute(state);
  const std::array<char*, 3> arguments{program_text.data(), state_text.data(), nullptr};
  Birth birth{.parent = getpid(), .program = program.fd(), .arguments = arguments.data()};
  const auto pass = [&](int fd, int as) { birth.passed.at(as - kChannelMemoryFd) = fd; };
  pass(channel_.memory_fd(), kChannelMemoryFd);
  pass(channel_.bell_fd(), kChannelBellFd);
  pass(held_open.get(), kLifelineFd);
  pass(process_pool().fd(), kReplicaPoolFd);
  pass(channel_.runtime_pool_fd(), kRuntimePoolFd);
  // Not fork(), which may corrupt the direct I/O that the log's threads have under way (open(2)).
  alignas(16) std::array<uint8_t, 64 * kKiB> stack;
  pid_ = must(clone(become_runtime, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, &birth),
              "cannot start the runtime");

  first_exited_ = Fd(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  if (first_exited_) return;
  const int error = errno;
  kill_all();
  waitpid(pid_, nullptr, 0);
  throw SystemError(error, "cannot watch the runtime's process");
}

Launcher::~Launcher() {
  loop_.forget(channel_.bell_fd());
  loop_.forget(first_exited_.get());
  loop_.forget(all_exited_.get());
  kill_all();
  char nothing = 0;
  while (read(all_exited_.get(), &nothing, 1) < 0 && errno == EINTR) {
  }
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

// The first process is reaped only by the destructor, so its number cannot have been reused.
void Launcher::kill_all() const {
  kill(pid_, SIGKILL);
  kill(-pid_, SIGKILL);
}

bool Launcher::has_ended() const {
  return is_ready(all_exited_) && is_ready(first_exited_);
}

std::optional<Outcome> Launcher::receive() {
  if (failure_reported_) return std::nullopt;
  std::optional<Outcome> outcome;
  try {
    outcome = channel_.receive();
    if (!outcome && dead_) outcome = describe_death();
  } catch (const DecodeError& error) {
    kill_all();
    outcome = Failed{Failed::Cause::kKilled,
                     fmt::format("the runtime's channel was overwritten: {}", error.what())};
  }
  if (outcome && !std::exchange(has_spoken_, true) &&
      text_in(channel_.vitals().release) != program_.release) {
    kill_all();
    const Failed* failure = std::get_if<Failed>(&*outcome);
    outcome = Failed{Failed::Cause::kUnfit,
                     fmt::format("understudy-runtime did not start, or is not of release {}{}",
                                 program_.release, failure ? ": " + failure->message : "")};
  }
  if (Failed* failure = outcome ? std::get_if<Failed>(&*outcome) : nullptr) {
    const Vitals& vitals = channel_.vitals();
    failure->moment = vitals.moment;
    failure->object.value = vitals.dying_object;
    failure->process = std::max(
        0, (vitals.dead_process != 0 ? vitals.dead_process : vitals.running_process).load());
    failure_reported_ = true;
  }
  return outcome;
}

bool Launcher::may_sleep() {
  return failure_reported_ || (channel_.may_sleep() && !dead_);
}

Failed Launcher::describe_death() const {
  if (std::optional<Failed> failure = channel_.last_words()) return *failure;
  siginfo_t exit{};
  waitid(P_PID, pid_, &exit, WEXITED | WNOWAIT);
  if (exit.si_code != CLD_EXITED) {
    return {Failed::Cause::kKilled, fmt::format("the runtime was ended by signal {} ({})",
                                                exit.si_status, strsignal(exit.si_status))};
  }
  if (exit.si_status == kCannotRun) {
    return {Failed::Cause::kUnfit, "understudy-runtime cannot be run: install it again"};
  }
  return {Failed::Cause::kKilled, fmt::format("the runtime exited with status {}", exit.si_status)};
}

void Launcher::abandon(uint64_t after_calls) {
  channel_.vitals().announce_abandon(after_calls);
  send_probe();
}

void Launcher::probe() {
  channel_.vitals().address = 0;
  send_probe();
}

// The number comes from memory that the server can write to.
void Launcher::send_probe() const {
  const pid_t running = channel_.vitals().host_pid;
  if (running > 0 && getpgid(running) == pid_) kill(running, kProbeSignal);
}

Standstill Launcher::standstill() const {
  const Vitals& vitals = channel_.vitals();
  const uint64_t moment = vitals.moment;
  const uint64_t endless = vitals.endless_moment;
  const bool is_endless = (endless & INT64_MAX) == moment + 1;
  const bool is_one_object = is_endless && endless >> 63 != 0;
  // Earlier runtimes tell only whether it has taken seconds, or nothing at all.
  Duration computed = is_endless || program_.version < 6 ? Duration::max() : 0ns;
  if (vitals.computed_moment == moment) computed = vitals.computed;
  return {.moment = moment,
          .process = std::max(0, vitals.running_process.load()),
          .is_runaway =
              vitals.in_worker && !vitals.reads_disk && (is_in_servers_code(moment) || is_endless),
          .object = is_one_object ? vitals.dying_object.load() : 0,
          .computed = computed,
          .loops = vitals.proposed_points.after(vitals.moment_of_stretch == moment
                                                    ? vitals.points_before_stretch.load()
                                                    : UINT64_MAX)};
}

Launcher::Whereabouts Launcher::whereabouts() const {
  const Vitals& vitals = channel_.vitals();
  const uint64_t address = vitals.address;
  return {text_in(vitals.thread_name), vitals.thread_id, address};
}

}  // namespace understudy::runtime
