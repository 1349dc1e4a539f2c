#include "runtime/process/succession.h"

#include "runtime/fs/fs.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/open_file.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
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

// Without sessions, and whatever clients have started.
auto service_of(uint32_t lineage) {
  std::vector<Process*> members = members_of(lineage);
  std::erase_if(members, [](const Process* one) {
    return is_session(*one) || (one->follows_client && has_left_service(*one));
  });
  return members;
}

template <class Kind>
std::vector<Kind*> held_by(const Process& process) {
  std::vector<Kind*> files;
  for (int descriptor = 0; descriptor < process.descriptors.end(); ++descriptor) {
    if (auto* file = dynamic_cast<Kind*>(process.descriptors.find(descriptor)))
      files.push_back(file);
  }
  return files;
}

std::set<tcp::Port> ports_of(const std::vector<Process*>& processes) {
  std::set<tcp::Port> ports;
  for (const Process* process : processes) {
    for (const TcpSocket* socket : held_by<TcpSocket>(*process))
      ports.insert(socket->published().begin(), socket->published().end());
  }
  return ports;
}

// A server may listen on a port of its clients at other addresses too.
bool is_back_end(const Process& process, const std::set<tcp::Port>& ports) {
  return std::ranges::any_of(held_by<LocalSocket>(process), [&](const LocalSocket* socket) {
    const auto* tcp = dynamic_cast<const TcpSocket*>(socket);
    return socket->is_listening() &&
           (!tcp || std::ranges::count(ports, tcp->port(), &tcp::Port::number) == 0);
  });
}

// Only its own descendants can reach what has no name.
bool has_nameless_store(const Process& process) {
  const auto is_nameless = [](const fs::Node& node) {
    return node.is_regular() && node.attributes().links == 0;
  };
  const auto is_in_memory = [&](const auto& entry) {
    const auto* file = dynamic_cast<const fs::Mapping*>(entry.second.content.get());
    return entry.second.shared && entry.second.may_write && (!file || is_nameless(file->node()));
  };
  const auto is_in_file = [&](const fs::OpenFile* file) {
    return (file->flags() & O_ACCMODE) == O_RDWR && is_nameless(file->node());
  };
  return (process.memory && std::ranges::any_of(process.memory->regions().all(), is_in_memory)) ||
         std::ranges::any_of(held_by<fs::OpenFile>(process), is_in_file);
}

// Two servers that each keep their clients' data would contradict each other, and the old one's
// would be lost. So this takes evidence that only sessions do.
void check_that_it_may_begin() {
  if (!server_alive() || kernel.stop) throw Refusal{"the server is not running, or is stopping"};
  if (kernel.succession.stage == kTrying || kernel.succession.stage == kUndoing)
    throw Refusal{"another `restart --keep-sessions` is under way"};
  if (kernel.succession.other_has_read) {
    throw Refusal{
        "this server has no process for each session, so two of it cannot run side by side. Use "
        "`reload`, or a plain `restart`"};
  }
  if (kernel.succession.helper_has_answered) {
    throw Refusal{
        "this server's sessions get answers from a process that they share, and a second one would "
        "have its own data. Use a plain `restart`"};
  }
  if (!kernel.succession.session_has_read)
    throw Refusal{"the server has had no session since it started, so use a plain `restart`"};
}

// The command would start a second of whatever the sessions have in common, other than files.
void check_that_it_may_be_doubled(const Process& process, const std::set<tcp::Port>& ports) {
  if (is_back_end(process, ports)) {
    throw Refusal{fmt::format(
        "process {} ({}) listens for local connections, and a second one would have its own data. "
        "Use a plain `restart`. If it is a separate program, list it under `daemons`",
        process.pid, process.image.path)};
  }
  if (has_nameless_store(process)) {
    throw Refusal{fmt::format(
        "process {} ({}) shares memory or a nameless file with its sessions, which the new "
        "server's could not reach. Use a plain `restart`",
        process.pid, process.image.path)};
  }
}

uint32_t begin(Duration patience) {
  check_that_it_may_begin();
  const uint32_t old = find_process(kernel.first_process)->lineage;
  const std::vector<Process*> service = service_of(old);
  const std::set<tcp::Port> ports = ports_of(service);
  if (ports.empty()) throw Refusal{"the server does not listen"};
  for (const Process* process : service) check_that_it_may_be_doubled(*process, ports);

  Succession& succession = kernel.succession;
  const Duration now = host.clocks.monotonic();
  succession.old = old;
  succession.ports = ports;
  for (const Process* process : service) {
    for (TcpSocket* socket : held_by<TcpSocket>(*process)) {
      if (socket->is_listening()) socket->stand_by(true);
    }
  }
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

// A session may have inherited a listener, but serves nobody on it.
std::vector<Process*> new_listeners() {
  std::vector<Process*> members = members_of(kernel.succession.heir);
  std::erase_if(members, [](Process* one) {
    return is_session(*one) || (one->follows_client && !one->has_accepted) ||
           ports_of({one}).empty();
  });
  return members;
}

std::optional<uint16_t> missing_port() {
  const std::set<tcp::Port> taken = ports_of(new_listeners());
  for (const tcp::Port port : kernel.succession.ports) {
    if (!taken.contains(port)) return port.number;
  }
  return std::nullopt;
}

// Their sessions have inherited some of them, and may be all that holds one.
void for_each_old_listener(const auto& act) {
  for (const Process* process : members_of(kernel.succession.old)) {
    for (TcpSocket* listener : held_by<TcpSocket>(*process)) {
      if (listener->stands_by()) act(*listener);
    }
  }
}

void undo(std::string why) {
  kernel.succession.stage = kUndoing;
  kernel.succession.failure = std::move(why);
}

void undo_after_end() {
  const std::string output = fs::last_output();
  undo("the new one ended" +
       (output.empty() ? "; see its own log" : "; the last output was: " + output));
}

// It may have put itself in the background.
Pid new_first_process() {
  const Process* first = find_process(kernel.succession.first_process);
  if (first && first->lineage == kernel.succession.heir) return first->pid;
  first = std::ranges::min(new_listeners(), {}, &Process::started);
  while (first->parent != kInitPid) first = find_process(first->parent);
  return first->pid;
}

void take_over() {
  Succession& succession = kernel.succession;
  for_each_old_listener([](TcpSocket& listener) { listener.withdraw(); });
  kernel.first_process = new_first_process();
  for (const Process* process : members_of(succession.old)) {
    if (is_session(*process)) succession.old_sessions.insert(process->pid);
  }
  succession.stage = kDone;
}

void judge(Duration now) {
  Succession& succession = kernel.succession;
  if (kernel.stop) return undo("it was told to stop meanwhile");
  if (members_of(succession.heir).empty()) return undo_after_end();
  if (const std::optional<uint16_t> port = missing_port()) {
    succession.listens_since.reset();
    if (now >= succession.give_up_at)
      undo(fmt::format("the new one did not listen on port {} in time", *port));
    return;
  }
  if (!succession.listens_since) succession.listens_since = now;
  if (now - *succession.listens_since >= kProbation) take_over();
}

// What it leaves behind may hold its listeners. A start may end well, and leave the server in the
// background, but not once it has had a client.
void judge_end(const Process& process, int32_t status) {
  const Succession& succession = kernel.succession;
  if (succession.stage != kTrying || process.lineage != succession.heir || process.follows_client)
    return;
  const bool is_server =
      process.pid == succession.first_process ||
      (process.has_listened && (!process.is_worker || process.parent == kInitPid));
  if (process.has_accepted || (is_server && status != 0)) undo_after_end();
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

void note_end_for_succession(Process& process, int32_t status) {
  judge_end(process, status);
  std::set<Pid>& old_sessions = kernel.succession.old_sessions;
  if (!old_sessions.contains(process.pid)) return;
  // A session may go on in a child.
  descend(process, [&](const Process& each) {
    if (is_session(each)) old_sessions.insert(each.pid);
    return true;
  });
  old_sessions.erase(process.pid);
}

void look_at_successor_if_due() {
  const Duration now = host.clocks.monotonic();
  if (now < next_look_at_successor().value_or(Duration::max())) return;
  kernel.succession.look_at = now + kLookInterval;
  if (kernel.succession.stage == kTrying) judge(now);
  if (kernel.succession.stage == kUndoing) go_on_undoing();
}

}  // namespace understudy::runtime
