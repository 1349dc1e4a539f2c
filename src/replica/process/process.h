// Gives a replica's core its disk, its links and its runtime, and runs them all on one thread.
#pragma once

#include <memory>

#include "base/worker.h"
#include "log/disk/store.h"
#include "replica/process/admin.h"
#include "replica/process/checkpoint_fetcher.h"
#include "replica/process/checkpoint_source.h"
#include "replica/process/disk_share.h"
#include "replica/process/gateway_links.h"
#include "replica/process/host_watcher.h"
#include "replica/process/job_links.h"
#include "replica/process/peer_links.h"
#include "replica/process/stages.h"
#include "replica/process/state_folder.h"
#include "runtime/driver/launcher.h"
#include "service/metrics.h"
#include "service/service.h"

namespace understudy::replica {

// The log's disk has failed, or holds a damaged entry. A new Process recovers what it can.
class LogFailure : public Error {
 public:
  using Error::Error;
};

class Process final : private Links, private Storage, private Runtime, private Host {
 public:
  Process(Membership membership, const StateFolder& state);
  ~Process() override;

  // Returns after SIGTERM, once the replica has handed over if it could.
  void run();

  // Throws, and changes nothing, if the file is bad or the change needs a restart.
  void reread_configuration();

  Core& core() { return *core_; }
  EventLoop& loop() { return loop_; }
  const Membership& membership() const { return membership_; }
  const StateFolder& state() const { return state_; }
  const CheckpointFetcher& fetcher() const { return fetcher_; }
  const Scrubber& scrubber() const { return scrubber_; }
  const Stages& stages() const { return stages_; }
  uint64_t volume_room() const;
  HostRoom host_room() const override { return host_.room(); }
  runtime::ServerUse server_use() const override;
  runtime::Launcher* runtime() { return runtime_.get(); }

 private:
  Settings settings() const;
  uint64_t log_size() const;
  uint64_t log_room() const;
  void disk_measured(const DiskShare& share);
  void turn();
  bool may_exit(Instant now) const;
  void accept(const link::Hello& hello, link::Link link);
  void apply_membership();

  void send_to_peer(Slot peer, log::Channel channel, const PeerMessage& message) override;
  void send_grant(Route gateway, const link::Grant& grant) override;
  void send_outbound(Route gateway, const link::Outbound& outbound) override;
  size_t queued_for(Route gateway) const override;
  void pause_intake(bool paused) override;
  void send_to_caller(const runtime::FromJob& reply) override { jobs_.send(reply); }
  void ask_disk(log::DiskRequest request) override;
  uint64_t spare_log_room() const override {
    return membership_.group().log_may_grow ? disk_.spare_log_room() : 0;
  }
  std::optional<CheckpointNote> stored_checkpoint() override;
  void start_runtime(bool with_memory) override;
  void stop_runtime() override;
  bool runtime_lingers() const override { return killed_runtime_ != nullptr; }
  void command(const runtime::Command& command) override;
  void abandon(uint64_t after_calls) override;
  void set_work_per_rest(uint32_t ratio) override;
  uint64_t server_calls() const override;
  std::optional<std::pair<uint64_t, int32_t>> running_job() const override;
  void ask_host(const runtime::HostRequest& request) override;
  bool waits_for_network(const runtime::HostRequest& request) const override;
  void fetch_checkpoint(Slot peer, Index at_least) override;
  bool mend_checkpoint() override;
  std::optional<Index> checkpoint_being_copied() const override {
    return disk_.has_slack() ? source_.being_copied() : std::nullopt;
  }
  ServerSpec describe_server() override;
  uint64_t random() override;
  Duration real_time() const override;
  void report(Severity severity, const std::string& message) override;

  Membership membership_;
  const StateFolder& state_;
  DiskShare disk_;
  EventLoop loop_;
  service::ServiceSignals signals_;
  link::Hub hub_;
  log::Store store_;
  std::unique_ptr<runtime::Launcher> runtime_;
  std::unique_ptr<runtime::Launcher> killed_runtime_;
  uint64_t runtime_life_ = 0;
  HostWatcher host_;
  std::unique_ptr<Core> core_;
  PeerLinks peers_;
  GatewayLinks gateways_;
  JobLinks jobs_{*core_};
  Stages stages_{*core_, membership_};
  DiskWatcher disk_watcher_;
  Scrubber scrubber_;
  CheckpointSource source_;
  CheckpointFetcher fetcher_;
  Admin admin_;
  link::Listener listener_;
  std::optional<service::MetricsServer> metrics_;
  std::optional<Instant> stop_by_;
  Worker host_files_;
  std::array<Worker, 16> host_names_;
};

}  // namespace understudy::replica
