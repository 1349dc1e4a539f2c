#include "cli/upgrade/runtime_gate.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/error.h"
#include "lab/process.h"

namespace understudy::cli {
namespace {

constexpr std::string_view kFailure = "; starting again from the checkpoint";
// The stop comes just after its message can be read.
constexpr int kTickMilliseconds = 1;

void stop_this_process_at_input(const Fd& pipe) {
  const f_owner_ex self{F_OWNER_TID, getpid()};
  must(fcntl(pipe.get(), F_SETOWN_EX, &self), "F_SETOWN_EX");
  must(fcntl(pipe.get(), F_SETSIG, SIGSTOP), "F_SETSIG");
  must(fcntl(pipe.get(), F_SETFL, O_ASYNC | O_NONBLOCK), "F_SETFL");
}

}  // namespace

RuntimeGate::RuntimeGate(const std::vector<std::string>& command, Fd log, bool is_open)
    : log_(std::move(log)), is_open_(is_open) {
  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC), "pipe");
  messages_ = Fd(ends[0]);
  const Fd output(ends[1]);
  must(fcntl(messages_.get(), F_SETFL, O_NONBLOCK), "F_SETFL");
  replica_ = lab::open_process(lab::spawn(command, [&] {
    if (!is_open) stop_this_process_at_input(messages_);
    dup2(output.get(), STDOUT_FILENO);
    dup2(output.get(), STDERR_FILENO);
  }));
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (pollfd input{messages_.get(), POLLIN, 0}; !stop.stop_requested(); relay()) {
      if (poll(&input, 1, kTickMilliseconds) > 0 && input.revents == POLLHUP) return;
    }
    relay();
  });
}

void RuntimeGate::relay() {
  // Asked first, so that all that the replica said before it stopped is read before it goes on.
  siginfo_t stopped{};
  waitid(P_PIDFD, replica_.get(), &stopped, WSTOPPED | WNOHANG | WNOWAIT);
  std::string said;
  std::array<char, 4096> piece{};
  for (ssize_t size = 0; (size = read(messages_.get(), piece.data(), piece.size())) > 0;) {
    said.append(piece.data(), size);
  }
  if (said.find(kFailure) != std::string::npos) is_holding_ = true;
  if (stopped.si_pid != 0 && !is_holding()) lab::signal_process(replica_, SIGCONT);
  if (!said.empty()) std::ignore = write(log_.get(), said.data(), said.size());
}

}  // namespace understudy::cli
