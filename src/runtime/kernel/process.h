// One of the server's processes.
#pragma once

#include <sys/resource.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/channel/job_protocol.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime {

class AddressSpace;

// As prlimit takes it.
struct Limit {
  uint64_t soft = RLIM_INFINITY;
  uint64_t hard = RLIM_INFINITY;
};

// Where exec put the arguments and the environment, which /proc shows.
struct ProgramImage {
  std::string path;
  Address arguments = 0;
  Address environment = 0;  // The arguments end here.
  Address environment_end = 0;
  Address stack = 0;
};

// Copied by fork, kept by exec, and reset at exit.
struct FileContext {
  Ref<Object> directory;  // Null until the first lookup, which enters `first_directory`.
  Ref<Object> root;       // Null unless chroot changed it.
  Ref<Object> program;    // For /proc/self/exe: set it to the Content that exec loaded.
  uint32_t umask = 022;
  std::string first_directory;
};

struct Process {
  // If that has ended, another stands in for it. A zombie has none.
  Thread& main_thread() const {
    const auto main = threads.find(pid);
    return *(main == threads.end() ? threads.begin() : main)->second;
  }
  // As on Linux, those of its main thread, even once that has ended.
  const Credentials& credentials() const {
    const auto main = threads.find(pid);
    return main == threads.end() ? last_credentials : main->second->credentials;
  }
  const Credentials::Ids& user() const { return credentials().uid; }
  bool takes_signals_from(uint32_t uid) const { return uid == user().real || uid == user().saved; }

  Pid pid = 0;
  Pid parent = 0;
  Pid parent_thread = 0;  // The one that forked it, or that took it over at that one's end.
  Pid group = 0;
  Pid session = 0;
  JobId job = kServer;
  std::optional<uint32_t> daemon;  // Which of the server's it is, or descends from.
  uint32_t lineage = 0;            // Shared by all that descend from one that the runtime started.
  Duration started{};              // Monotonic.
  uint64_t clients_before = 0;     // So many had been accepted by then.
  uint64_t client = 0;             // The number of the first that it has read from.
  Duration lead{};                 // Of a command's monotonic time over the server's.
  ProgramImage image;
  std::array<Limit, RLIM_NLIMITS> limits{};
  int32_t niceness = 0;
  bool dumpable = true;

  DescriptorTable descriptors;
  FileContext fs;
  std::shared_ptr<AddressSpace> memory;  // Shared with the parent between vfork and exec.
  Duration busy{};                       // Its part of Clocks::busy().
  std::map<Pid, std::unique_ptr<Thread>> threads;

  std::array<SignalAction, kLastSignal + 1> actions{};
  PendingSignals signals;
  WaitQueue signal_arrived;
  int32_t next_timer = 0;

  std::set<Pid> children;
  WaitQueue child_changed;
  int32_t exit_signal = SIGCHLD;
  int32_t parent_death_signal = 0;
  bool holds_parent = false;    // Between vfork and exec.
  bool has_executed = false;    // Since the fork.
  bool has_accepted = false;    // A client, since the fork.
  bool follows_client = false;  // It descends from one that had accepted or read from one.
  bool has_listened = false;    // It, or a process that it descends from.
  bool has_served = false;      // Likewise, on a port of its Service, even after the fork.
  bool is_worker =
      false;  // It was forked by one that had, and is not the first of the server or a daemon.
  bool stopped = false;
  int32_t fatal_signal = 0;  // It has been sent one, and ends when any of its threads is next due.
  Credentials last_credentials;
  std::optional<int32_t> unreported_change;  // Stopped or continued; as from wait(2).
  std::optional<int32_t> exit_status;        // Set in a zombie; as from wait(2).

  void fields(auto& archive) {
    archive(pid, parent, parent_thread, group, session, job, daemon, lineage, started,
            clients_before, client, lead, image, limits, niceness, dumpable, descriptors, fs, busy,
            actions, signals, signal_arrived, next_timer, children, child_changed, exit_signal,
            parent_death_signal, holds_parent, has_executed, has_accepted, follows_client,
            has_listened, has_served, is_worker, stopped, fatal_signal, last_credentials,
            unreported_change, exit_status);
  }
};

}  // namespace understudy::runtime
