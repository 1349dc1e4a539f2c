// Visitors that are the user's own client, relayed through a port on loopback.
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.h"
#include "base/loopback.h"
#include "check/relay.h"
#include "check/visitors.h"

namespace understudy::check {
namespace {

// Entries keep coming for this long after the client has gone, so that the server sees it go.
constexpr Duration kFarewell = 100ms;

pid_t start_shell(const std::string& command, uint16_t port) {
  const std::string script = fmt::format("export PORT={}\n{}", port, command);
  const pid_t pid = must(fork(), "cannot start the client");
  if (pid != 0) return pid;
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
  _exit(127);
}

class Client : public Visitors {
 public:
  Client(EventLoop& loop, Wire& wire, const std::string& command, uint16_t port, AsCaller as_caller)
      : loop_(loop), wire_(wire), server_port_(port), as_caller_(std::move(as_caller)) {
    auto [socket, local_port] = listen_on_loopback(0);
    listener_ = std::move(socket);
    loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t) { accept_all(); });
    as_caller_([&, port = local_port] { pid_ = start_shell(command, port); });
  }

  ~Client() override {
    loop_.forget(listener_.get());
    if (ended_) return;
    as_caller_([this] {
      kill(pid_, SIGKILL);
      kill(-pid_, SIGKILL);
    });
    waitpid(pid_, nullptr, 0);
  }

  bool advance(Instant now) override {
    for (const uint32_t number : wire_.take_changed()) move_bytes(number);
    if (int status = 0; !ended_ && waitpid(pid_, &status, WNOHANG) == pid_) {
      ended_ = now;
      if (status != 0) traffic_.problem = "the client failed";
    }
    if (!ended_ || now < *ended_ + kFarewell) return true;
    if (traffic_.connections == 0 && traffic_.problem.empty()) {
      traffic_.problem = "the client made no connection to 127.0.0.1:$PORT";
    }
    return false;
  }

 private:
  void accept_all() {
    for (;;) {
      Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) return;
      const uint32_t number = wire_.dial(server_port_);
      relays_.try_emplace(number, loop_, std::move(socket), [this, number] { move_bytes(number); });
      ++traffic_.connections;
    }
  }

  void move_bytes(uint32_t number) {
    const auto found = relays_.find(number);
    if (found == relays_.end()) return;
    Caller& caller = wire_.use(number);
    traffic_.bytes_sent += found->second.read_for(caller);
    traffic_.bytes_received += found->second.write_from(caller);
    found->second.pass_end(caller);
    if (!caller.is_done() || !caller.input.empty()) return;
    relays_.erase(found);
    wire_.hang_up(number);
  }

  EventLoop& loop_;
  Wire& wire_;
  uint16_t server_port_;
  AsCaller as_caller_;
  Fd listener_;
  pid_t pid_ = 0;
  std::optional<Instant> ended_;
  std::unordered_map<uint32_t, Relay> relays_;
};

}  // namespace

std::unique_ptr<Visitors> make_client(EventLoop& loop, Wire& wire, const std::string& command,
                                      uint16_t port, AsCaller as_caller) {
  return std::make_unique<Client>(loop, wire, command, port, std::move(as_caller));
}

}  // namespace understudy::check
