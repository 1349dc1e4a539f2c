// The group as the old release runs it during an upgrade: cut off from gateways and from replicas
// that run in the ordinary way, and unable to start its server.
//
// It is driven only through that release's command line, so nothing here knows its log or links.
#pragma once

#include "cli/cluster.h"

namespace understudy::cli {

// Returns the old `understudy`, or throws with where to get it. An empty `folder` stands for the
// one that the package fills.
Path find_old_program(Path folder);

class OldGroup {
 public:
  // `work` is a folder for its own files.
  OldGroup(Path program, const config::Config& config, const config::Member& member, Path state,
           Path work);
  OldGroup(const OldGroup&) = delete;
  OldGroup& operator=(const OldGroup&) = delete;
  ~OldGroup();

  void start_replica();
  // Returns once its runtime has gone too.
  void stop_replica();
  // The three "replicas" of `status --json`. Throws if the one that was started has ended.
  Json survey();

  // To its first process. False if no primary took the request.
  bool signal_server(int signal) const;

  // These only ask. survey() shows what came of it.

  // After ten seconds, unless the copies differ and `force` settles for the primary's.
  void kill_server(bool force) const;
  void trust() const;
  void write_checkpoint() const;

 private:
  std::vector<std::string> command(const std::vector<std::string>& words) const;
  std::string run(const std::vector<std::string>& words) const;
  Path config_file() const { return work_ / "old.toml"; }
  Path replica_log() const { return work_ / "old-replica.log"; }
  Path stand_in() const { return work_ / "no-server"; }
  void allow_starts() const;

  Path program_;
  config::Member member_;
  Path state_;
  Path work_;
  Fd replica_;
};

}  // namespace understudy::cli
