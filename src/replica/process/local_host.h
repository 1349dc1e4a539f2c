// The machine that a replica runs on: its room, its files and names, its clock and its journal.
#pragma once

#include <deque>

#include "base/process.h"
#include "base/worker.h"
#include "replica/process/host_watcher.h"
#include "replica/process/local_runtime.h"
#include "runtime/driver/name_lookups.h"

namespace understudy::replica {

class LocalHost final : public Host {
 public:
  // It does not touch `core` before the loop runs.
  LocalHost(EventLoop& loop, Core& core, const LocalRuntime& runtime, const Membership& membership,
            Path state);

  void turn();
  // It waits for the host, so that peers hear of an objection before the operator's next request.
  void look_at_new_folders();
  // Between the runtime's outcomes and the core's turn, which may start the server.
  void follow_served_folders();

  HostRoom host_room() const override { return watcher_.account().room(); }
  uint64_t granted_memory() const override { return watcher_.account().granted(); }
  uint64_t free_memory() const override;
  void ask_host(const runtime::HostRequest& request) override;
  bool waits_for_network(const runtime::HostRequest& request) const override;
  ServerSpec describe_server() override;
  std::string_view server_obstacle() const override { return server_obstacle_; }
  NewFolders new_folders() const override { return new_folders_; }
  Bytes installed_program() override { return runtime::installed_program().content(); }
  uint64_t random() override;
  Duration real_time() const override;
  Duration time_worked() const override { return thread_cpu_time(); }
  Duration time_waited() const override;
  void report(Severity severity, const std::string& message) override;

 private:
  struct Fetcher {
    Worker worker;
    size_t open_requests = 0;
  };

  Fetcher& least_busy();
  void look_for_server();

  EventLoop& loop_;
  Core& core_;
  const LocalRuntime& runtime_;
  const Membership& membership_;
  Path state_;
  HostWatcher watcher_;
  runtime::NameLookups lookups_{loop_};
  std::string server_obstacle_;
  std::optional<std::vector<std::string>> served_;  // As at the last look.
  NewFolders new_folders_{.are_unknown = true};
  Instant next_look_;
  // Each is started once those before it are all busy, so no file waits behind one that is slow.
  std::deque<Fetcher> fetchers_;
};

}  // namespace understudy::replica
