#include "cli/upgrade/runtime_gate.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <future>

#include "base/error.h"

namespace understudy::cli {
namespace {

// For this thread and its children. Empty in a container whose manager has the one listener that
// Linux allows, and then nothing is held.
Fd listen_for_starts() {
  auto code = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clone, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, CLONE_VM | CLONE_VFORK | SIGCHLD, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{code.size(), code.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return Fd(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter)));
}

}  // namespace

RuntimeGate::RuntimeGate(const std::function<void()>& spawn, std::function<bool()> must_wait)
    : must_wait_(std::move(must_wait)), stop_(must(eventfd(0, EFD_CLOEXEC), "eventfd")) {
  std::packaged_task<void()> start([&] {
    listener_ = listen_for_starts();
    spawn();
  });
  std::future<void> started = start.get_future();
  thread_ = std::jthread([this, start = std::move(start)](const std::stop_token& token) mutable {
    const std::stop_callback wake(token, [this] { eventfd_write(stop_.get(), 1); });
    start();
    std::array<pollfd, 2> watched{{{stop_.get(), POLLIN, 0}, {listener_.get(), POLLIN, 0}}};
    while (watched[0].revents == 0) {
      if (poll(watched.data(), watched.size(), -1) > 0 && (watched[1].revents & POLLIN)) answer();
    }
  });
  started.get();
}

// Both requests fail if the caller has been killed meanwhile.
void RuntimeGate::answer() {
  seccomp_notif call{};
  if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const std::lock_guard lock(mutex_);
  held_ = call.id;
  if (is_open_ || !must_wait_()) pass_held();
}

void RuntimeGate::pass_held() {
  if (!held_) return;
  seccomp_notif_resp verdict{.id = *held_, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &verdict);
  held_.reset();
}

bool RuntimeGate::is_holding() {
  const std::lock_guard lock(mutex_);
  return held_.has_value();
}

void RuntimeGate::let_one_pass() {
  const std::lock_guard lock(mutex_);
  pass_held();
}

void RuntimeGate::let_all_pass() {
  const std::lock_guard lock(mutex_);
  is_open_ = true;
  pass_held();
}

}  // namespace understudy::cli
