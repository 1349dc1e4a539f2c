#include "runtime/process/roles.h"

#include <sys/syscall.h>

#include <algorithm>

#include "runtime/kernel/kernel.h"
#include "runtime/net/client_socket.h"
#include "runtime/net/network.h"
#include "runtime/net/tcp_socket.h"

namespace understudy::runtime {
namespace {

bool holds(const Process& process, const auto& is_wanted) {
  for (int descriptor = 0; descriptor < process.descriptors.end(); ++descriptor) {
    if (is_wanted(process.descriptors.find(descriptor))) return true;
  }
  return false;
}

// On one of those ports, if any are given.
bool holds_listener(const Process& process, const std::set<uint16_t>* ports = nullptr) {
  return holds(process, [ports](const File* file) {
    const auto* socket = dynamic_cast<const TcpSocket*>(file);
    return socket && socket->is_published() && (!ports || ports->contains(socket->port()));
  });
}

// A fork inherits the listener whether it wants it or not. One that has stood by while another
// accepted does not, and one that has seen the last listener closed is only finishing its work.
// A latecomer that listens only where the server never did is what a client left running.
bool may_serve(const Process& process) {
  const bool is_new = process.started >= network.accepted_at;
  if (holds_listener(process)) {
    return !has_left_service(process) && (process.has_accepted || process.has_executed || is_new);
  }
  return process.started >= network.withdrawn_at && (is_new || network.published.empty());
}

bool only_waits_for_children(const Process& process) {
  return std::ranges::all_of(process.threads, [](const auto& entry) {
    const Thread& thread = *entry.second;
    const uint64_t call = thread.registers.general.rax;
    return thread.in_call && (call == SYS_wait4 || call == SYS_waitid);
  });
}

bool handles(const Process& process, int signal) {
  const auto handler = process.actions[signal].handler;
  if (handler != kDefault && handler != kIgnore) {
    // With a trap on its exit, a shell catches all that would end it, and then ends all the same.
    // Go has one handler for everything too, but also several threads.
    return handler != process.actions[SIGILL].handler || process.threads.size() > 1 ||
           holds_listener(process);
  }
  // One that has it blocked will take it with sigwait or signalfd, unless it is a mere wrapper.
  const auto blocks = [signal](const auto& entry) {
    return (entry.second->signal_mask & signal_bit(signal)) != 0;
  };
  return std::ranges::all_of(process.threads, blocks) && !only_waits_for_children(process);
}

}  // namespace

bool is_session(const Process& process) {
  return !process.has_accepted && holds(process, [](const File* file) {
    return dynamic_cast<const ClientSocket*>(file) != nullptr;
  });
}

bool has_left_service(const Process& process) {
  const Service& service = kernel.services[process.daemon];
  return service.came_before(process) && (service.is_unwrapped || process.has_served) &&
         !holds_listener(process, &service.ports);
}

Process* find_successor() {
  Process* best = nullptr;
  std::pair<bool, Duration> its_rank;
  for (const auto& [pid, orphan] : kernel.processes) {
    if (orphan->job != kServer || orphan->daemon || orphan->parent != kInitPid) continue;
    bool is_found = false, listens = false;
    descend(*orphan, [&](const Process& process) {
      if (listens || is_session(process)) return false;
      if (!may_serve(process)) return true;
      is_found = true;
      listens = holds_listener(process);
      return true;
    });
    const std::pair rank(!listens, orphan->started);
    if (!is_found || (best && rank >= its_rank)) continue;
    best = orphan.get();
    its_rank = rank;
  }
  return best;
}

std::vector<Process*> find_handlers(Process& first, int signal) {
  std::vector<Process*> found;
  descend(first, [&](Process& process) {
    if (handles(process, signal)) {
      found.push_back(&process);
      return false;
    }
    // A server that ignores it has not asked for its children to get it.
    return process.actions[signal].handler != kIgnore || !holds_listener(process);
  });
  return found;
}

}  // namespace understudy::runtime
