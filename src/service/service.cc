#include "service/service.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "base/error.h"
#include "base/report.h"

namespace understudy::service {
namespace {

// It does nothing to a process that has taken over the id of an asker that gave up.
constexpr int kVerdictSignal = SIGURG;
constexpr timespec kTimeToAnswer{.tv_sec = 1};
constexpr int kWantsVerdict = 0x756e6465;
enum Verdict : uint8_t { kReloaded = 1, kRefused };

void reload_and_answer(const std::function<void()>& reload, const signalfd_siginfo& request) {
  Verdict verdict = kReloaded;
  try {
    reload();
  } catch (const Error& error) {
    report_error("cannot apply the new configuration, and carries on: {}", error.what());
    verdict = kRefused;
  }
  if (request.ssi_code == SI_QUEUE && request.ssi_int == kWantsVerdict) {
    sigqueue(static_cast<pid_t>(request.ssi_pid), kVerdictSignal, {.sival_int = verdict});
  }
}

}  // namespace

ServiceSignals::ServiceSignals(EventLoop& loop, std::function<void()> stop,
                               std::function<void()> reload)
    : loop_(loop) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  signals_.reset(must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot take signals"));
  loop_.watch(signals_.get(), EPOLLIN,
              [this, stop = std::move(stop), reload = std::move(reload)](uint32_t) {
                signalfd_siginfo signal{};
                if (read(signals_.get(), &signal, sizeof signal) != sizeof signal) return;
                signal.ssi_signo == SIGHUP ? reload_and_answer(reload, signal) : stop();
              });
}

ServiceSignals::~ServiceSignals() {
  loop_.forget(signals_.get());
}

void ask_to_reload(pid_t node, Duration patience) {
  sigset_t answers;
  sigemptyset(&answers);
  sigaddset(&answers, kVerdictSignal);
  pthread_sigmask(SIG_BLOCK, &answers, nullptr);
  // Linux drops a SIGHUP while another is pending, so the request is repeated.
  for (const Instant deadline = Clock::now() + patience; Clock::now() < deadline;) {
    must(sigqueue(node, SIGHUP, {.sival_int = kWantsVerdict}), "cannot signal process {}", node);
    siginfo_t answer{};
    if (sigtimedwait(&answers, &answer, &kTimeToAnswer) < 0 || answer.si_pid != node) continue;
    if (answer.si_value.sival_int == kReloaded) return;
    throw Error("the node refused its new configuration, and its log says why");
  }
  throw Error("process {} has not answered: see in its log whether it reread its configuration",
              node);
}

void notify_started() {
  sd_notify(0, "READY=1");
}

}  // namespace understudy::service
