#include "lab/supervisor.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <csignal>
#include <optional>

#include "base/error.h"
#include "base/loopback.h"
#include "base/process.h"
#include "base/report.h"
#include "lab/cluster.h"
#include "lab/namespaces.h"
#include "lab/process.h"
#include "lab/publisher.h"

namespace understudy::lab {
namespace {

class Supervisor {
 public:
  Supervisor(const Plan& plan, Fd listener, pid_t owner)
      : plan_(plan), listener_(std::move(listener)) {
    loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t) {
      answer_request(listener_, [this](const Json& request) { return handle(request); });
    });
    watch_signals();
    adopt(owner);
  }

  void run() {
    while (!down_) loop_.wait(kNever);
  }

 private:
  void watch_signals() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : {SIGCHLD, SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    signals_.reset(must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot take signals"));
    loop_.watch(signals_.get(), EPOLLIN, [this](uint32_t) {
      signalfd_siginfo signal{};
      if (read(signals_.get(), &signal, sizeof signal) <= 0) return;
      if (signal.ssi_signo != SIGCHLD) go_down();
      if (cluster_) cluster_->reap_children();
    });
  }

  void adopt(pid_t owner) {
    Fd process = owner == 0 ? Fd() : open_process(owner);
    if (owner != 0 && !process) throw Error("--owner {}: there is no such process", owner);
    loop_.forget(owner_.get());
    owner_ = std::move(process);
    if (!owner_) return;
    loop_.watch(owner_.get(), EPOLLIN, [this](uint32_t) {
      if (await_exit(owner_, Clock::now())) go_down();
    });
  }

  void boot() {
    std::map<uint16_t, Fd> listeners;
    for (const uint16_t port : plan_.options().published) {
      listeners[port] = listen_on_loopback(port).socket;
    }
    leave_host();
    use_hosts_file(plan_.folder(), plan_.hosts_text());
    hide_file_locks(plan_.folder());
    cluster_.emplace(plan_);
    const Ipv4 server = parse_address(plan_.groups()[0].virtual_address);
    for (auto& [port, listener] : listeners) {
      publishers_.emplace_back(std::move(listener), cluster_->network().namespace_of(kClient),
                               Endpoint{server, port});
    }
  }

  void go_down() {
    if (std::exchange(down_, true)) return;
    publishers_.clear();
    cluster_.reset();
    remove_all(plan_.folder());
  }

  Json handle(const Json& request) {
    const std::string operation = request.at("op");
    if (operation == "boot") {
      boot();
    } else if (operation == "down") {
      go_down();
    } else if (operation == "adopt") {
      adopt(request.at("owner"));
    } else if (operation != "describe") {
      act(cluster_.value(), operation, request);
    }
    return cluster_ ? cluster_->describe() : Json::object();
  }

  void act(Cluster& cluster, const std::string& operation, const Json& request) const {
    const Words names = request.value("machines", Words());
    if (operation == "stop") return cluster.stop(names);
    if (operation == "crash") return cluster.crash(names);
    if (operation == "wipe") return cluster.wipe(names);
    if (operation == "pause") return cluster.pause(names);
    if (operation == "resume") return cluster.resume(names);
    if (operation == "route")
      return cluster.route_through(names, request.value("standby", Words()));
    if (operation == "cut") return cluster.cut(links_in(request));
    if (operation == "heal") return cluster.heal(links_in(request));
    if (operation == "start") {
      return cluster.start(names, request.at("program"), request.at("environment"));
    }
    if (operation != "shape") throw Error("this lab is too old to know `{}`", operation);
    cluster.shape(links_in(request), Duration(request.at("delay_ns")), request.at("loss_percent"));
  }

  std::vector<Link> links_in(const Json& request) const {
    const auto checked = [&](const std::string& name) {
      return name.empty() ? name : plan_.machine(name).name;
    };
    std::vector<Link> links;
    for (const Json& link : request.at("links")) {
      links.push_back({checked(link.at("from")), checked(link.at("to"))});
    }
    return links;
  }

  const Plan& plan_;
  Fd listener_;
  Fd signals_;
  Fd owner_;
  EventLoop loop_;
  std::optional<Cluster> cluster_;
  std::list<Publisher> publishers_;
  bool down_ = false;
};

// Keeps nothing of the caller's but the listener, so that no pipe waits for the lab to end.
Fd detach(const Plan& plan, Fd listener) {
  constexpr int kListener = STDERR_FILENO + 1;
  setsid();
  dup2(open_file("/dev/null", O_RDONLY).release(), STDIN_FILENO);
  dup2(open_file(plan.folder() / "lab.log", O_WRONLY | O_CREAT | O_APPEND).release(),
       STDERR_FILENO);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  dup3(listener.release(), kListener, O_CLOEXEC);
  closefrom(kListener + 1);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  prctl(PR_SET_NAME, "understudy-lab");
  raise_open_file_limit();
  return Fd(kListener);
}

}  // namespace

void start_supervisor(const Plan& plan) {
  Fd listener = listen_for_requests(plan.folder());
  const pid_t owner = getpid();
  if (must(fork(), "cannot start the lab's supervisor") != 0) return;
  try {
    Supervisor(plan, detach(plan, std::move(listener)), owner).run();
    _exit(0);
  } catch (const std::exception& error) {
    report_error("{}", error.what());
    _exit(1);
  }
}

}  // namespace understudy::lab
