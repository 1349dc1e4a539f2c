#include "runtime/process/succession.h"

#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/refusal.h"
#include "runtime/net/network.h"
#include "runtime/net/tcp_socket.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/roles.h"
#include "runtime/process/stopping.h"

namespace understudy::runtime {
namespace {

using enum Succession::Stage;

constexpr Duration kLookInterval = 100ms;
// A server may listen, and only then find that it cannot run. Until then the old one stands by.
constexpr Duration kProbation = 2s;

// The living ones, by their numbers.
auto members_of(uint32_t lineage) {
  std::vector<Process*> members;
  for (const auto& [pid, process] : kernel.processes) {
    if (process->lineage == lineage && !process->exit_status) members.push_back(process.get());
  }
  return members;
}

std::vector<TcpSocket*> listeners_of(const Process& process) {
  std::vector<TcpSocket*> listeners;
  for (int descriptor = 0; descriptor < process.descriptors.end(); ++descriptor) {
    auto* socket = dynamic_cast<TcpSocket*>(process.descriptors.find(descriptor));
    if (socket && socket->is_listening()) listeners.push_back(socket);
  }
  return listeners;
}

// Without those that a client has opened, as with a forwarded port.
std::vector<TcpSocket*> service_listeners(uint32_t lineage) {
  std::vector<TcpSocket*> all;
  for (const Process* process : members_of(lineage)) {
    if (is_session(*process) || has_left_service(*process)) continue;
    std::ranges::copy(listeners_of(*process), std::back_inserter(all));
  }
  return all;
}

// Two servers that each keep their clients' data would contradict each other, and the old one's
// would be lost. So this takes evidence that only sessions do.
void check_that_it_may_begin() {
  if (!server_alive() || kernel.stop) throw Refusal{"the server is not running, or is stopping"};
  if (kernel.succession.stage == kTrying || kernel.succession.stage == kUndoing)
    throw Refusal{"another `restart --keep-sessions` is under way"};
  if (kernel.succession.acceptor_has_read) {
    throw Refusal{
        "this server has no process for each session, so two of it cannot run side by side. Use "
        "`reload`, or a plain `restart`"};
  }
  if (!kernel.succession.session_has_read)
    throw Refusal{"the server has had no session since it started, so use a plain `restart`"};
}

uint32_t begin(Duration patience) {
  check_that_it_may_begin();
  Succession& succession = kernel.succession;
  const Duration now = host.clocks.monotonic();
  succession.old = find_process(kernel.first_process)->lineage;
  succession.ports.clear();
  for (TcpSocket* listener : service_listeners(succession.old)) {
    if (listener->is_published()) succession.ports.insert(listener->port());
  }
  if (succession.ports.empty()) throw Refusal{"the server does not listen"};
  for (TcpSocket* listener : service_listeners(succession.old)) listener->stand_by(true);
  fs::reload();
  const Process& first = start_command();
  succession.heir = first.lineage;
  succession.first_process = first.pid;
  succession.stage = kTrying;
  succession.look_at = now + kLookInterval;
  succession.give_up_at = now + patience;
  succession.listens_since.reset();
  return succession.heir;
}

std::optional<uint16_t> missing_port() {
  std::set<uint16_t> missing = kernel.succession.ports;
  for (const Process* process : members_of(kernel.succession.heir)) {
    for (const TcpSocket* listener : listeners_of(*process)) {
      if (listener->is_published()) missing.erase(listener->port());
    }
  }
  return missing.empty() ? std::nullopt : std::optional(*missing.begin());
}

// Their sessions have inherited some of them, and may be all that holds one.
void for_each_old_listener(const auto& act) {
  for (const Process* process : members_of(kernel.succession.old)) {
    for (TcpSocket* listener : listeners_of(*process)) {
      if (listener->stands_by()) act(*listener);
    }
  }
}

void undo(std::string why) {
  kernel.succession.stage = kUndoing;
  kernel.succession.failure = std::move(why);
}

void take_over() {
  Succession& succession = kernel.succession;
  for_each_old_listener([](TcpSocket& listener) { listener.withdraw(); });
  // It may have put itself in the background.
  const std::vector<Process*> members = members_of(succession.heir);
  const auto rank = [](const Process* one) {
    return std::pair(one->parent != kInitPid, one->started);
  };
  kernel.first_process = std::ranges::min(members, {}, rank)->pid;
  for (const Process* process : members_of(succession.old)) {
    if (is_session(*process)) succession.old_sessions.insert(process->pid);
  }
  succession.stage = kDone;
}

void judge(Duration now) {
  Succession& succession = kernel.succession;
  if (kernel.stop) return undo("it was told to stop meanwhile");
  if (members_of(succession.heir).empty()) {
    const std::string output = fs::last_output();
    return undo("the new one ended" +
                (output.empty() ? "; see its own log" : "; the last output was: " + output));
  }
  if (const std::optional<uint16_t> port = missing_port()) {
    succession.listens_since.reset();
    if (now >= succession.give_up_at)
      undo(fmt::format("the new one did not listen on port {} in time", *port));
    return;
  }
  if (!succession.listens_since) succession.listens_since = now;
  if (now - *succession.listens_since >= kProbation) take_over();
}

void go_on_undoing() {
  const std::vector<Process*> left = members_of(kernel.succession.heir);
  for (Process* process : left) send_from_init(*process, SIGKILL);
  if (!left.empty()) return;
  for_each_old_listener([](TcpSocket& listener) { listener.stand_by(false); });
  kernel.succession.stage = kFailed;
}

std::string describe(uint32_t heir) {
  const Succession& succession = kernel.succession;
  if (succession.heir != heir) throw Refusal{"the server has been restarted again meanwhile"};
  if (succession.stage == kFailed)
    throw Refusal{"the old server keeps its clients, since " + succession.failure};
  if (succession.stage == kDone) return "";
  return succession.listens_since ? "the new server has only just begun to listen"
                                  : "the new server does not listen yet";
}

}  // namespace

std::string run_succession_command(std::span<const std::string> words) {
  if (words.size() == 2 && words[0] == "begin")
    return std::to_string(begin(1s * number_in<uint32_t>(words[1])));
  if (words.size() == 2 && words[0] == "await") return describe(number_in<uint32_t>(words[1]));
  throw Refusal{"the group's runtime does not know this request"};
}

std::optional<Duration> next_look_at_successor() {
  const Succession& succession = kernel.succession;
  if (succession.stage != kTrying && succession.stage != kUndoing) return std::nullopt;
  return succession.look_at;
}

void look_at_successor_if_due() {
  const Duration now = host.clocks.monotonic();
  if (now < next_look_at_successor().value_or(Duration::max())) return;
  kernel.succession.look_at = now + kLookInterval;
  if (kernel.succession.stage == kTrying) judge(now);
  if (kernel.succession.stage == kUndoing) go_on_undoing();
}

}  // namespace understudy::runtime
