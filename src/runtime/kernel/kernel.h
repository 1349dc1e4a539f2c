// The server as a whole: its processes and threads.
//
// Rules for all code in the runtime's program. Each of the server's processes is a host process,
// and they take turns at running the runtime. They share its globals, heap, stacks and descriptors,
// and its mutexes work across them. Anything else is shared only if it was set up before the
// first Start: so start no thread and map no memory after that, and do not use stdio or
// thread_local. An Error that escapes a handler ends the runtime with Failed.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>

#include "runtime/channel/entry.h"
#include "runtime/channel/server_report.h"
#include "runtime/kernel/process.h"
#include "tcp/port.h"

namespace understudy::runtime {

// The server is shown a machine with this many processors, though its threads run one at a time.
inline constexpr int kProcessors = 1;
inline constexpr Pid kInitPid = 1;  // Adopts and reaps orphans. There is no Process for it.

// From the stop signal until the server's last process has ended.
struct ServerStop {
  std::vector<uint64_t> requests;  // The latest of those that have begun or joined it.
  int32_t signal = 0;
  Duration signalled_at{};
  Duration deadline{};
  bool kills = false;             // At the deadline.
  std::optional<int32_t> status;  // Of the first process, once it has ended.
  bool reached_daemons = false;
};

// One of those that the `daemons` setting lists.
struct Daemon {
  DaemonReport report;
  Duration changed_at{};  // When it last started or ended.
  Duration pause{};       // Before the last start.
  Duration start_at{};    // While it is down.
};

// Where the server, or one of its daemons, has been serving since it was started.
struct Service {
  // If so, a client may have started it.
  bool came_before(const Process& process) const {
    return first_client && *first_client <= process.started;
  }

  std::optional<Duration> first_client;
  std::set<uint16_t> ports;   // On which its earlier processes have listened.
  bool is_unwrapped = false;  // One of those had no parent, as that of a start script has.
};

// See process/succession.h. It lasts until the server ends.
struct Succession {
  enum class Stage : uint8_t { kNone, kTrying, kDone, kUndoing, kFailed };

  // Whether a client has been read from by a process that was started for it, or by any other.
  bool session_has_read = false;
  bool other_has_read = false;
  bool helper_has_answered = false;  // See note_local_input().
  std::set<Pid> old_sessions;        // Of all the servers that have lost their ports.

  // Of the latest attempt, which is from one lineage to another.
  Stage stage = Stage::kNone;
  uint32_t old = 0;
  uint32_t heir = 0;
  Pid first_process = 0;
  std::set<tcp::Port> ports;
  Duration look_at{};
  Duration give_up_at{};
  std::optional<Duration> listens_since;
  std::string failure;
};

struct ProcessGroup {
  Pid session = 0;
  uint32_t members = 0;
};

struct Kernel {
  std::map<Pid, std::unique_ptr<Process>> processes;  // Zombies too.
  boost::unordered_flat_map<Pid, Thread*> threads;    // For look-up only.
  // These spare the calls a search through all processes.
  boost::unordered_flat_map<Pid, ProcessGroup> groups;
  boost::unordered_flat_map<Pid, uint32_t> session_sizes;
  std::set<Pid> stopped;     // Of those that live.
  std::set<Pid> unreported;  // Those of which wait(2) has something to tell.
  Pid first_process = 0;
  bool is_in_background = false;  // The command has ended, and that one stands for it.
  bool has_new_listener = false;
  Pid last_pid = kInitPid;
  uint32_t last_space = 0;
  uint32_t last_lineage = 0;
  uint64_t last_client = 0;  // They are numbered as they are accepted.
  CpuProfile cpu;
  std::optional<ServerStop> stop;
  Succession succession;
  std::vector<Daemon> daemons;
  std::map<std::optional<uint32_t>, Service> services;  // By Process::daemon.
  std::optional<int32_t> exit_status;                   // Of the server; the step takes it.
  std::vector<CountingPoint> counting_points;           // They outlast the server's restarts.
  uint64_t points_added = 0;
};

inline Kernel kernel;

// Null if there is none.
Process* find_process(Pid pid);
Thread* find_thread(Pid tid);

// It leaves the one that it was in, if any.
void join_group(Process& process, Pid group, Pid session);
// Takes a zombie out of the tables, and destroys it.
void forget_process(Process& process);

// For what comes through a pipe or a connected local socket. A session that hears from a process
// which no client has started may keep its data there.
void note_local_input(const Process& reader, Pid sender);

inline bool server_alive() {
  return kernel.first_process != 0;
}

// Visits `top` and the living processes below it, but none below one for which `visit` is false.
void descend(Process& top, const auto& visit) {
  for (std::vector<Process*> left{&top}; !left.empty();) {
    Process& process = *left.back();
    left.pop_back();
    if (process.exit_status || !visit(process)) continue;
    for (const Pid child : process.children) left.push_back(find_process(child));
  }
}

}  // namespace understudy::runtime
