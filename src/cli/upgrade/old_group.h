// The group as the old release runs it during an upgrade: cut off from gateways and from replicas
// that run in the ordinary way, and unable to start its server.
//
// It is driven only through that release's command line, so nothing here knows its log or links.
#pragma once

#include <csignal>
#include <functional>

#include "cli/cluster.h"
#include "cli/upgrade/runtime_gate.h"

namespace understudy::cli {

enum class Release { k02, k03, k04 };

struct OldProgram {
  Path path;  // Of `understudy`.
  Release release = Release::k04;
};

// The one that can run this state folder, or throws with where to get it. An empty `folder` stands
// for those that the package fills.
OldProgram find_old_program(Path folder, const Path& state);

class OldGroup {
 public:
  // `work` is a folder for its own files, and `signal` is what stops the server.
  OldGroup(OldProgram program, const config::Config& config, const config::Member& member,
           Path state, Path work, int signal, Duration longest_run);
  OldGroup(const OldGroup&) = delete;
  OldGroup& operator=(const OldGroup&) = delete;
  ~OldGroup();

  Release release() const { return program_.release; }

  // Unless it `may_kill`, a runtime that fails is not followed by another until a survey() that
  // began afterwards has shown its death, and the next has been asked for.
  void start_replica(bool may_kill);
  // Returns once its runtime has gone too.
  void stop_replica(int signal = SIGTERM);
  // Before giving up: the others must get to see why, and the primary's upgrade needs a majority
  // to leave the group in order.
  void outlast_primary(const std::function<void(const Json& primary)>& meanwhile) const;
  // The three "replicas" of `status --json`. Throws if the one that was started has ended.
  Json survey();

  // These only ask. survey() shows what came of it.

  // Release 0.2 signals the first process, from any machine. The others signal all, from the
  // primary's.
  void signal_server(bool is_stopping) const;
  // From 0.3 on, a first process that ends after its stop's time has ended by itself, and the
  // others are then signalled and killed. These move that time, and send nothing but SIGCONT.
  void prolong_stop() const;
  void let_stop_lapse() const;
  // After up to ten seconds, unless the copies differ and `force` settles for the primary's.
  void kill_server(bool force, std::optional<Index> may_lose_from = {}) const;
  void trust() const;
  void write_checkpoint() const;

 private:
  std::vector<std::string> command(const std::vector<std::string>& words) const;
  std::string run(const std::vector<std::string>& words) const;
  Path config_file() const { return work_ / "old.toml"; }
  Path replica_log() const { return work_ / "old-replica.log"; }
  Path stand_in() const { return work_ / "no-server"; }
  void allow_starts() const;
  void configure(int stop_signal, Duration stop_timeout) const;
  // Those that the old replica has taken, as primary.
  size_t count_stops() const;
  void request_stop(int signal, Duration timeout) const;
  Json ask_status() const;

  OldProgram program_;
  const config::Config& config_;
  config::Member member_;
  Path state_;
  Path work_;
  int signal_;
  Duration longest_run_;
  std::optional<RuntimeGate> gate_;  // While the replica runs.
  bool was_held_ = false;            // When the last survey began.
};

}  // namespace understudy::cli
