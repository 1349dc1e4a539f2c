// Joins a replica's core to its links, its storage, its runtime and its host, and runs them all on
// one thread.
#pragma once

#include "replica/process/absences.h"
#include "replica/process/admin.h"
#include "replica/process/history.h"
#include "replica/process/local_host.h"
#include "replica/process/mirrors.h"
#include "replica/process/replica_links.h"
#include "replica/process/stages.h"
#include "service/metrics_server.h"
#include "service/service.h"

namespace understudy::replica {

class Process {
 public:
  Process(Membership membership, const StateFolder& state);

  enum class End : uint8_t {
    kStopped,    // After SIGTERM, once the replica has handed over if it could.
    kFallsBack,  // LocalStorage::fall_back() is to follow, and then a new Process.
    kOusted,     // A new Process is to follow.
  };

  End run();
  // Throws unless the replica has no state, and no leader to give it one.
  void fall_back();

  // Throws, and changes nothing, if the file is bad or the change needs a restart.
  void reread_configuration();

  Core& core() { return core_; }
  EventLoop& loop() { return loop_; }
  const Membership& membership() const { return membership_; }
  const StateFolder& state() const { return state_; }
  const ReplicaLinks& links() const { return links_; }
  LocalStorage& storage() { return storage_; }
  LocalRuntime& runtime() { return runtime_; }
  const Host& host() const { return host_; }
  const History& history() const { return history_; }
  const Absences& absences() const { return absences_; }
  Mirrors& mirrors() { return mirrors_; }
  const Stages& stages() const { return stages_; }

 private:
  Settings settings() const;
  void apply_membership();
  void follow_gateways();
  void accept(const link::Hello& hello, link::Link link);
  void turn();
  void seal();
  bool may_exit(Instant now) const;

  Membership membership_;
  const StateFolder& state_;
  EventLoop loop_;
  Poller poller_;
  service::ServiceSignals signals_;
  link::Hub hub_;
  // These four come before the core, whose first and last acts reach them.
  ReplicaLinks links_;
  LocalStorage storage_;
  LocalRuntime runtime_;
  LocalHost host_;
  Core core_;
  Stages stages_{core_, membership_};
  History history_{state_.path(), membership_.name};
  Absences absences_{core_, membership_, history_, host_};
  Mirrors mirrors_{state_.path()};
  Admin admin_{*this};
  link::Listener listener_;
  std::optional<service::MetricsServer> metrics_;
  std::optional<Instant> stop_by_;
  bool falls_back_ = false;
};

}  // namespace understudy::replica
